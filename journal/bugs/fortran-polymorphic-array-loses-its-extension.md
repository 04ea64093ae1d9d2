# A polymorphic array lost the components of its dynamic type

**Found by.** A tester who tried to break the fix of [fortran-right-sections-refused](fortran-right-sections-refused.md).

**How it showed.** `class(point), pointer :: p(:)` held elements of an extended type. Under `mpi_f08`, a call on `p` moved only the `point` of each element. Within
`select type`, any procedure with an array of explicit shape got a copy of just those parts, and read and wrote beyond it. That took no MPI call, and also struck
binaries that were built with MPICH. There was no error. `1c29f27` and MPICH give the right answers.

**Cause.** The library took every array whose span is above its element's size for a pointer to a component. But gfortran 12 gives a polymorphic array the size of its declared type
and the span of its dynamic one, and both stay in a pointer that is assigned from it.

**Fix.** Elements of a derived type fill their spans, as MPICH and gfortran's library assume. Where a call of MPI has a pointer of a derived type that is not polymorphic,
`mpifort` tells the library so, and a pointer to a component still delivers its data.

**Still open** for a pointer to a component that is itself of a derived type, as after `places => shots%place`, wherever `mpifort` edits no call: in binaries that were built with MPICH, in calls of the program's
own procedures, as a function's result, and if the type has bound procedures. The two descriptors are equal, so the library can serve only one, and it serves the one that works without Sluice.
Also, the compiler itself copies only the declared parts of a dummy argument that is a polymorphic pointer, as it does for MPICH.

The fix brought one new wrong answer. What `mpifort` tells the library is said before the call's arguments are evaluated, and does not name the array. If a function among them passes a polymorphic
array to MPI, the library takes that for the pointer, and moves only its declared parts. That is right at `1c29f27`.

These fixes are left to try, and none has been tried:

- For the call within a call, give `sluice_typed` the pointer, and let the notice hold only for a buffer within it. The notices must also [outlast the inner call](fortran-compiler-hides-the-fault.md).
- For a function's result, find the returned descriptor in `inspect.awk`, and ask for the same edit as for a variable.
- For a type with bound procedures, which cannot be given to `type(*)`, tell the library's packing of the pointer in place of the call.
- For the polymorphic dummy argument, give the call an interface with `class(*)` for which the compiler makes no copy, or else refuse it.

**Test.** `polymorphic_arrays` and `a_pointer_to_a_component_of_a_derived_type` in `languages.fortran.Sections`. Five are expected to fail:
`such_a_pointer_in_a_procedure_of_the_programs`, `such_a_pointer_as_a_functions_result`, `such_a_pointer_to_a_type_with_bound_procedures`,
`a_dummy_argument_that_is_a_polymorphic_pointer` and `a_polymorphic_buffer_in_a_call_within_a_call`.

**Cost.** Those pointers had been right for a time, and are now wrong as at `1c29f27`. More sources are edited.

**What failed on the way.** Nothing.

**Review.** A tester ran 27 kinds of buffer under each of the three interfaces, at `-O1` on one rank, against `1c29f27`. They included selected types, pointers assigned from them, their sections, `class(*)`,
components, dummy arguments and remapped pointers. None got worse, three got right, and a few compile in neither build. A further program showed the new wrong answer above, for a call within a call. The result of a function, the
type with bound procedures and the polymorphic dummy argument are wrong at `1c29f27` too.
