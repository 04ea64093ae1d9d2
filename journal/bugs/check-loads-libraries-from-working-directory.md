# `sluice check` ran libraries from the working directory

**How it showed.** A `libstdc++.so.6` that lay in the working directory was loaded by the build's `path_check`.

**Cause.** CMake padded that program's RUNPATH with a colon, to make room for the installed one. The loader takes an
empty element for the working directory.

**Fix.** The build uses the installed RUNPATH, which is relative to the program.

**Test.** `test_nothing_looks_for_libraries_in_the_working_directory` in `tests/packaging/test_packaging.py` checks
every program and library, built and installed.

**Cost.** None.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. `readelf` shows no
empty element in any RUNPATH of the build's `bin`, `lib` and `libexec`.
