# mpifort failed builds that gfortran would have finished

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** No Fortran source compiled if `TMPDIR` named a missing folder. And `-Werror=implicit-interface` failed a call that `mpifort` itself had
deprived of its interface.

**Cause.** The script had no other place for its files, as the compiler has. It tried its edits with warnings off, and then compiled them with the user's options.

**Fix.** It falls back on `/tmp`, and then on the working folder. If the copy fails and the source itself passes, it shows the source's messages, and compiles
the copy without warnings.

**Test.** `a_folder_for_temporary_files_that_is_missing` and `only_the_sources_own_warnings_fail_it` in `languages.fortran.EditedSources`.

**Cost.** Such a source is compiled three times.

**What failed on the way.** Nothing.

**Review.** A tester built edited sources under three settings of `-std`, with `-pedantic` and `-Werror=all`, and about 200 small programs with both `mawk` and `gawk`. None newly failed, and the two agreed. The missing `TMPDIR` was tried only by its test.
