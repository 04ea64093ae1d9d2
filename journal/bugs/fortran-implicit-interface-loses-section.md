# Without an interface, the compiler's copy of a section is all that MPI sees

**How it showed.** In a binary that was built with MPICH's `mpif.h` or `mpi` module, `MPI_Irecv(cube(2,:,:), ...)` followed by
`MPI_Wait` left the face as it was. So did `MPI_Irecv(points%x, ...)` with our `mpif.h`. The standard forbids both calls. In
such a binary, a blocking call also got wrong elements from a pointer to a component, if the pointer was assigned in another
procedure. Open MPI does too.

**Cause.** For a call without an interface, gfortran passes the address of a contiguous copy, and discards the copy on return.
gfortran 12 fills that copy wrongly from such a pointer, for any subroutine and not only for MPI's.

**Fix.** It has five parts.

- A binary that calls MPI from Fortran [gets our packing when it is loaded](fortran-link-without-our-packing.md), whoever built
  it. That mends the pointer.
- Its calls of `free` come to us in the same way. If it frees the buffer of a pending request before its thread has made any
  call other than for more requests, the job ends with an error that names the call and says to rebuild. That finds the copies
  on the heap, which are those whose size is large or not a constant. Buffers that a call ignores on this rank, and empty ones,
  are not watched.
- A nonblocking call that sends up to 64 KiB from the stack sends a copy. That serves any binary, and any procedure that passes its
  argument on. It holds for messages, collectives and files.
- [A script before the compiler](../../docs/fortran.md#gfortrans-traps) refuses any other request whose buffer is always a copy
  on the stack, and moves other copies to the heap. For a component of constant size that takes `-fmax-stack-var-size`, which the script
  uses only if a second reading shows that no local variable becomes static.
- The script is chosen by an option, so builds that take only our options get it too. FindMPI keeps no option but those that begin with
  `-f`. So in its answer to `-showme:compile`, `mpifort` joins ours to such a one with a semicolon, which CMake takes for a list.

**Still open** for a copy on the stack that is received into, given to a persistent call, or longer than 64 KiB, in two cases. The
standard forbids all of these calls.

- The code was compiled without our options, as a binary of MPICH's was. The copy is then a local array like any other, and no
  function is called to make, read or discard it. A legal program that receives into a local array, and copies that into the section after
  its wait, makes the same MPI calls with the same arguments. So the library cannot tell them apart.
- A component or an expression of constant size goes to a procedure of the program's, which makes the request. A component is seen unless
  the file has a local array that is as large, outside its main program and its recursive procedures, or is built with `-fopenmp`,
  `-frecursive` or a limit of its own. A strided section is seen unless its file also copies sections of strings of deferred length.

The pointer also stays wrong in two kinds of binary that were not linked with our libraries. One has `libgfortran` linked
statically, and so has no import to change. The other does not say, in its section `.comment`, that GCC 11 or later made all of
it. Our packing trusts a field of the descriptor that gfortran's own never reads, and a stray value there would break a right
program. gfortran 11 passed the comparison of 49 programs that 12 did. No older one was at hand. No fix has been tried for a static `libgfortran`; it would mean
rewriting the program's machine code while it runs.

**Test.** In `languages.fortran.Sections`: `copies_on_the_heap_are_seen_whoever_built_the_program`, which also frees buffers in
ways that must stay harmless, `pointer_to_a_component_under_mpichs_mpi_module` and
`nonblocking_receive_into_a_component_under_mpif_h`. Also `sends_of_copies_on_the_stack`, `a_project_that_uses_findmpi`,
`nonblocking_under_mpif_h_without_our_wrapper` and `a_component_that_is_passed_to_a_procedure`. Three are expected to fail:
`such_a_component_beside_a_larger_local_array`, `nonblocking_under_mpichs_mpif_h` and `nonblocking_under_mpichs_mpi_module`.

**Cost.** A Fortran call that makes a request takes the runtime's lock once more. A receive, a send and their wait took about
0.61 microseconds instead of 0.52, on a busy host. From a local array, the three took 0.85 microseconds instead of 0.72 for 1 KiB, and 7.8
instead of 5.0 for 64,000 bytes. Such a copy lasts as long as its request, and the send limit does not count it. Under `-Ofast`, a file that
passes an array expression or a component to any procedure now has its automatic arrays on the heap, as under `-O3`. `-fstack-arrays` undoes that.

**What failed on the way.** We tried to get all copies off the stack by options and headers alone.

- An interface in `mpif.h` with `NO_ARG_CHECK` has the library make the copies for just those calls. But legal programs that
  include `mpif.h` in a module then no longer compiled if they declared `external mpi_irecv`, or defined a profiling wrapper of
  that name. An interface with descriptors also fails under `-std=f2008`.
- `-fmax-stack-var-size=0` makes the program's local arrays static, which breaks threads. `-frecursive` cancels any such limit, and
  with `-fopenmp` the limit wins and the compiler warns of it.
- `-fcheck=array-temps` reports through a function that prints warnings in all code that is linked without us.

An `associate` around the call hides the array's constant size, and so moved the copy of `points%x` to the heap, but not that of
`points(1:2)%x`. We left it out, since it would lead calls that have nothing to do with MPI through
[the compiler's faults with such names](fortran-compiler-hides-the-fault.md).

A plugin for GCC could see all of these copies, and was not tried. It loads only into the very build of the compiler that it was made for, and only if
it declares a licence that suits the GPL, which Sluice has not chosen.

**Review.** A later tester sent from the stack with cancels, freed requests, small pools and small send limits, and reduced `real(16)` with an
operation of the program's. The data was right, but [the copies could take gigabytes](fortran-copies-of-the-stack-fill-memory.md). FindMPI got the script with Ninja and with
Make. The limit on the stack was only read. What follows is of the first two parts and the refusal. A tester compiled 61 kinds of buffer in each interface. `mpifort` refused only real copies on the stack, though among
them are a named constant of a derived type and `points(1:1)%x`. It also refuses a call of the program's own procedure with an MPI
name. With 27 sets of options, among them `-MD`, `-J`, `-S`, `-flto`, `-fopenmp` and `-fcoarray`, it left as many lines of output
as `gfortran` did, apart from `-save-temps` and `-time`. A program that frees and reallocates buffers around requests was not
ended: with threads, jemalloc, ASan, `-pg`, `-no-pie`, `-z now` or lld, built with either wrapper, or loaded with `dlopen`. Five
of ScaLAPACK's test programs and a parallel write with HDF5's Fortran interface passed. Found were [sources that escape the
inspection](fortran-sources-escape-inspection.md) and [a crash with two allocators](fortran-free-goes-to-another-allocator.md).
The argument that nothing can be done holds for binaries with a copy on the stack. For FindMPI it shows only that three attempts
failed. The pointer in a binary with a static `libgfortran` or no `.comment` was not tried.
