# Without an interface, the compiler's copy of a section is all that MPI sees

**How it showed.** In a binary that was built with MPICH's `mpif.h` or `mpi` module, `MPI_Irecv(cube(2,:,:), ...)` followed by
`MPI_Wait` left the face as it was. So did `MPI_Irecv(points%x, ...)` with our `mpif.h`. The standard forbids both calls. In
such a binary, a blocking call also got wrong elements from a pointer to a component, if the pointer was assigned in another
procedure. Open MPI does too.

**Cause.** For a call without an interface, gfortran passes the address of a contiguous copy, and discards the copy on return.
gfortran 12 fills that copy wrongly from such a pointer, for any subroutine and not only for MPI's.

**Fix.** It has three parts.

- A binary that calls MPI from Fortran [gets our packing when it is loaded](fortran-link-without-our-packing.md), whoever built
  it. That mends the pointer.
- Its calls of `free` come to us in the same way. If it frees the buffer of a pending request before its thread has made any
  call other than for more requests, the job ends with an error that names the call and says to rebuild. That finds the copies
  on the heap, which are those whose size is large or not a constant. Buffers that a call ignores on this rank, and empty ones,
  are not watched.
- Our `mpifort` reads the compiler's intermediate code, and refuses to compile a request whose buffer is always a copy on the
  stack.

**Still open** for a copy on the stack in optimised code that our `mpifort` did not compile itself, and for a strided section in
[a file that copies strings](fortran-library-packing-of-deferred-strings.md) or is read from a pipe other than standard input. It
is also open for a component or an expression that is passed to a procedure of the program's, which makes the request. gfortran puts a copy there if its size is a
constant of up to 64 KiB, and at any size under `-Ofast`. The copy is then a local array like any other. Its address is all that
we get, and no function is called to make, read or discard it. A legal program that receives into a local array makes the same
call.

The pointer also stays wrong in two kinds of binary that were not linked with our libraries. One has `libgfortran` linked
statically, and so has no import to change. The other does not say, in its section `.comment`, that GCC 11 or later made all of
it. Our packing trusts a field of the descriptor that gfortran's own never reads, and a stray value there would break a right
program. gfortran 11 passed the comparison of 49 programs that 12 did. No older one was at hand.

**Test.** In `languages.fortran.Sections`: `copies_on_the_heap_are_seen_whoever_built_the_program`, which also frees buffers in
ways that must stay harmless, `pointer_to_a_component_under_mpichs_mpi_module` and
`nonblocking_receive_into_a_component_under_mpif_h`. Four are expected to fail: `a_component_that_is_passed_to_a_procedure`, `nonblocking_under_mpichs_mpif_h`,
`nonblocking_under_mpichs_mpi_module` and `nonblocking_under_mpif_h_without_our_wrapper`.

**Cost.** A Fortran call that makes a request takes the runtime's lock once more. A receive, a send and their wait took about
0.61 microseconds instead of 0.52, on a busy host. A program that sends an expression such as `[i, j]` with a nonblocking call
under `mpif.h` no longer compiles, although it worked as long as its messages were copied at once.

**What failed on the way.** We tried three ways to get the copies off the stack by options and headers alone, which would serve
FindMPI too.

- An interface in `mpif.h` with `NO_ARG_CHECK` has the library make the copies for just those calls. But legal programs that
  include `mpif.h` in a module then no longer compiled if they declared `external mpi_irecv`, or defined a profiling wrapper of
  that name. An interface with descriptors also fails under `-std=f2008`.
- `-fmax-stack-var-size=0` makes the program's local arrays static, which breaks threads.
- `-fcheck=array-temps` reports through a function that prints warnings in all code that is linked without us.

A plugin for GCC could see all of these copies, but loads only into the very build of the compiler that it was made for. It was
not tried.

**Review.** A tester compiled 61 kinds of buffer in each interface. `mpifort` refused only real copies on the stack, though among
them are a named constant of a derived type and `points(1:1)%x`. It also refuses a call of the program's own procedure with an MPI
name. With 27 sets of options, among them `-MD`, `-J`, `-S`, `-flto`, `-fopenmp` and `-fcoarray`, it left as many lines of output
as `gfortran` did, apart from `-save-temps` and `-time`. A program that frees and reallocates buffers around requests was not
ended: with threads, jemalloc, ASan, `-pg`, `-no-pie`, `-z now` or lld, built with either wrapper, or loaded with `dlopen`. Five
of ScaLAPACK's test programs and a parallel write with HDF5's Fortran interface passed. Found were [sources that escape the
inspection](fortran-sources-escape-inspection.md) and [a crash with two allocators](fortran-free-goes-to-another-allocator.md).
The argument that nothing can be done holds for binaries with a copy on the stack. For FindMPI it shows only that three attempts
failed. The pointer in a binary with a static `libgfortran` or no `.comment` was not tried.
