# An associate name for a section of an ASYNCHRONOUS or VOLATILE array moved other elements

**Found by.** A tester of the clients, on the running system.

**How it showed.** Under `mpif.h` or `use mpi`, a receive into `ghost`, in `associate (ghost => u(1,:))`, overwrote the first column of `u` without an error if `u` had
one of those attributes. `1c29f27` does so with or without them.

**Cause.** The compiler's intermediate code then has `volatile` before the name's type, so `mpifort` did not know it for [an associate name](fortran-compiler-hides-the-fault.md).

**Fix.** `inspect.awk` drops that word from every line before any rule reads it.

**Test.** `languages.fortran.Sections.associate_names_for_asynchronous_and_volatile_arrays`.

**Cost.** None.

**What failed on the way.** Nothing.

**Review.** A tester reran the reproduction, which is now right. A halo exchange on sections of pointers with either attribute was right too, under all three interfaces.
