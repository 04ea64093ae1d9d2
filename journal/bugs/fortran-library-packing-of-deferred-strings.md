# Our mpifort exposed a fault of gfortran 12 in strings of deferred length

**Found by.** A tester who tried to break the fix of [fortran-packed-copies](fortran-packed-copies.md).

**How it showed.** `call check(shots%names(2:4:2))` passed other elements, for `character(:), allocatable :: names(:)` and a dummy argument of fixed shape.
The call need have nothing to do with MPI. Plain `gfortran` gets it right when it optimises, and wrong at `-O0`.

**Cause.** The compiler [begins such a section at the wrong place](fortran-compiler-hides-the-fault.md) whenever it makes a descriptor for it. It
makes none when it copies in line, and `mpifort` turned that off in every file.

**Fix.** `-fno-inline-arg-packing` is no longer among the options that `mpifort` always adds, or shows to build systems. It
first has the compiler print its intermediate code (`src/fortran/compiling`). It adds the option only if the sources
have the library copy sections, and none of them may be of strings of deferred length. All other code is compiled as `gfortran`
would. Copies on the heap are [seen without the option](fortran-implicit-interface-loses-section.md).

**Test.** `languages.fortran.Sections.a_strided_section_of_strings_of_deferred_length`. By hand, 49 programs that pass
components, results, associate names, polymorphic arrays and strings, each with a nonblocking call in its file, printed the same
with `gfortran -O2` and `mpifort -O2`.

**Cost.** `mpifort` reads each source twice. The largest generated test took 7.8 s to compile at `-O0` instead of 4.7, on a busy
host. Where the option is now missing, an optimised nonblocking call under `mpif.h` on a small section of constant size again
loses its data without an error. That is so in files that copy such strings, if the section reaches MPI through a procedure of the
program's. The standard forbids that call, whereas the programs that the option broke were legal.

**What failed on the way.** Our packing cannot mend the section: the descriptor has the wrong address and nothing else to tell
it by.

**Review.** The 70 programs of gfortran's own test suite that call its packing were built at `-O2`, with `gfortran` and with
`mpifort` beside a nonblocking call. Each ended with the same exit code in both, apart from one that neither built. But the fix
[lost sections whose request is made in another file](fortran-section-lost-through-another-file.md).
