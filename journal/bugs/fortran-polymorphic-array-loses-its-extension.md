# A polymorphic array lost the components of its dynamic type

**Found by.** A tester who tried to break the fix of [fortran-right-sections-refused](fortran-right-sections-refused.md).

**How it showed.** `class(point), pointer :: p(:)` held elements of an extended type. Under `mpi_f08`, a call on `p` moved only the `point` of each element. Within
`select type`, any procedure with an array of explicit shape got a copy of just those parts, and read and wrote beyond it. That took no MPI call, and also struck
binaries that were built with MPICH. There was no error. `1c29f27` and MPICH give the right answers.

**Cause.** The library took every array whose span is above its element's size for a pointer to a component. But gfortran 12 gives a polymorphic array the size of its declared type
and the span of its dynamic one, and both stay in a pointer that is assigned from it.

**Fix.** Elements of a derived type fill their spans, as MPICH and gfortran's library assume. Where a call of MPI has a pointer of a derived type that is not polymorphic,
`mpifort` passes it through a function that marks its descriptor (`src/fortran/buffer_wrappers.cpp`), and a pointer to a component still delivers its data. A function's result, and a type with
bound procedures, go through one that takes `class(*)`. So does a dummy argument that is a polymorphic pointer, of whose elements the compiler would copy only the declared parts, as it does for MPICH.

**Still open** for such a dummy argument, and for a pointer to a component that is itself of a derived type, as after `places => shots%place`, wherever `mpifort` edits no call: in binaries that were built with MPICH, and in calls of the program's
own procedures. For the pointer the two descriptors are equal, so the library can serve only one, and it serves the one that works without Sluice. For the dummy argument it gets only the compiler's copy.

**Test.** In `languages.fortran.Sections`: `polymorphic_arrays`, `a_pointer_to_a_component_of_a_derived_type`, `such_a_pointer_as_a_functions_result`, `such_a_pointer_to_a_type_with_bound_procedures`,
`such_a_pointer_beside_another_call_or_buffer`, `a_dummy_argument_that_is_a_polymorphic_pointer` and `a_polymorphic_buffer_in_a_call_within_a_call`. `such_a_pointer_in_a_procedure_of_the_programs` is expected to fail.

**Cost.** In calls that are not edited, those pointers had been right for a time, and are now wrong as at `1c29f27`. More sources are edited. A program that gave such a dummy argument the datatype of its declared type,
and relied on the compiler's copy, now gets the standard's answer in place of that.

**What failed on the way.** At first `mpifort` told the library of the pointer in a call of its own, before the arguments were evaluated. If a function among them passed a polymorphic array to MPI, the library took that
for the pointer. Naming the array would not have been enough, since the two descriptors can be equal. `class(*)` of assumed rank loses the span, so the functions are declared once for each rank. An associate name for the dummy
argument is copied just as it is, and a local `class(*)` pointer to it crashes the compiler.

**Review.** This is of the earlier form, with a call of its own. A tester ran 27 kinds of buffer under each of the three interfaces, at `-O1` on one rank, against `1c29f27`. They included selected types, pointers assigned from them, their sections, `class(*)`,
components, dummy arguments and remapped pointers. None got worse, three got right, and a few compile in neither build. A further program showed the wrong answer for a call within a call. The result of a function, the
type with bound procedures and the polymorphic dummy argument are wrong at `1c29f27` too.

Another tester tried the present form on two ranks, at `-O0 -fcheck=all` and at `-O2`. The buffers were sections of pointers of derived types with and without bound procedures, pointers that were assigned within `select type`,
a function's pointer result, and arrays of `class(*)`, in blocking and nonblocking calls. All were right, and so were four threads that reduced sections of pointers at once.
