# gfortran 12 describes some wrong buffers exactly as it does right ones

**Found by.** A tester who tried to break the fix of [fortran-section-sends-wrong-elements](fortran-section-sends-wrong-elements.md).

**How it showed.** Without an error:

- After `view => points%y` in another procedure, `view(2:)` began at the wrong place. So did a section of an array of
  strings of deferred length.
- Without `mpi_f08`, an associate name for a strided section was passed as if it were contiguous.
- A tester of the clients later found the first two again in calls that got no edit: where a name had a `$`, where a procedure was among the arguments, and where `ierror` was an array.
  So it was too for a pointer whose name had `span` or `_size` in it, or that lay in a polymorphic array, an array pointer or an optional argument.
- A nonblocking send of a function's allocatable result read freed memory. The standard forbids such a call.

**Cause.** For `view(2:)`, the compiler finds the first element by the size of a component, and not of a point. For the strings it
uses a length of 0, or the one that a local variable had when its procedure began. It takes every associate name for contiguous. A
result is freed when the call returns, but has the lower bound that its function gave it, and not the 0 of other temporaries.

**Fix.** The library cannot see the first three, so `src/fortran/compiling` looks for them in the compiler's intermediate code.

- A call on an associate name, or on a section of one, is put into a `BLOCK` that gives it an interface with descriptors. It then
  gets the right elements, whatever the strides are when it runs.
- An associate name that can get no descriptor is given a stride of 1 that is no constant. The compiler then copies its elements in and out if they are not contiguous. That serves
  arguments that are no buffers, such as counts and requests, types with bound procedures, and calls that end a labelled loop. Where the name's first stride is a constant, such a call is refused.
- A call on a section of a pointer that may skip elements, as even `p(1:n)` does if `p` begins lower, shows the pointer to the library, which [corrects the start](fortran-right-sections-refused.md).
  Neither the compiler nor the library could do that alone. If naming the pointer twice might call a function twice, as in `shots(next())%p(2:)`, the element that holds it gets an associate name.
- A labelled loop that such a call ends gets an `END DO`. A line that only OpenMP compiles is read as the compiler reads it, and text beyond the margin stays there.
- A call on such a section of strings is refused, or fails if it turns out to skip any. Where the compiler copies the section, it is made to do so in line, which is right.
- Strings in an array of `class(*)` are taken to have one character each, and the library is given their length.
- A result that is freed while its request is pending [ends the job](fortran-implicit-interface-loses-section.md).

**Still open** where the argument goes to a procedure of the program's, and in binaries that were built with MPICH. Those are faults of
the compiler with no MPI involved. In a program without MPI, a subroutine printed `-1 2` for a `view(2:3)` that holds `2 3`, and `1 2`
for an associate name that holds `1 3`. Another printed the first two strings for `names(2:3)`. The library gets the same bytes from a
wrong call as from a right one:

| The wrong call | A right call with the same bytes |
|---|---|
| `view(2:)`, after `view => points%x` for five points | `view(1:)`, after `view => points(1:4)%y`. All eight words of the descriptor are equal |
| `row`, in `associate (row => rows(1,:))` | `rows`. Each is the same bare address |
| `names(2:3)` | `names(1:2)` |

The same fault also reaches an associate name for a pointer to a component, as in `associate (r => view)`, unless the compiler has seen the pointer's assignment. It then even reads `r(2)` from the wrong place, in a program without MPI,
and `mpifort` neither mends nor refuses a call on `r`. The gaps are lost for a dummy argument of assumed shape or of `class(*)`. Only a pointer of the very type keeps them, which no function of the library's can declare for every type.

It still reaches two kinds of direct call of MPI too. Refusing them would strike calls that are right, which the intermediate code cannot tell from them:

- A call that [cannot be edited](../../docs/fortran.md#gfortrans-traps). Loops, long lines and OpenMP's lines were mended. No fix has been tried for a renamed call, for `%VAL` and its kin, or for an argument of the wrong type or rank.
- `shots(order(k))%p(2:)` where `shots` is a polymorphic pointer. With an associate name for that element, the compiler copies the section before the library's function sees it, and would copy nothing back. So that edit is dropped.
  The element is not moved either if its subscripts contain a string, since the script reads no strings.

**Test.** In `languages.fortran.Sections`: `associate_names_for_any_section`, `associate_names_for_counts_and_requests`, `an_associate_name_in_a_call_that_ends_a_loop`,
`a_section_of_a_pointer_to_a_component`,
`a_section_of_a_pointer_in_a_call_within_a_call`, `a_section_of_a_pointer_whose_indices_begin_below_one`, `strings_in_an_array_of_any_class`,
`such_a_section_of_an_array_that_begins_below_one`, `such_a_section_in_awkward_calls`, `such_a_section_in_awkward_calls_of_fixed_form`,
`such_a_section_of_a_pointer_whose_name_has_subscripts_within_subscripts`, `a_section_of_such_strings_is_sent_rightly_or_refused` and `nonblocking_send_of_an_allocatable_result`.
`such_a_section_in_a_program_of_mpichs`, `an_associate_name_for_a_pointer_to_a_component`, `such_a_section_in_a_call_with_a_vendors_extension`,
`such_a_section_in_a_renamed_call`, `such_a_section_beside_an_argument_of_the_wrong_type`, `such_a_section_beside_an_argument_of_the_wrong_rank`,
`such_a_section_with_a_string_in_the_subscripts_of_its_holder` and
`such_a_section_with_subscripts_within_those_of_a_polymorphic_pointer` are expected to fail.

**Cost.** A source with such a call, which any `p(1:n)` of a pointer is, is read a third time. One of 100 such calls took 1.8 s to compile at `-O1`, in place of 0.6 s. If one edit does not compile, the set of edits is halved until it is found. With 40 other calls that took 4.6 s, where trying each edit took 19 s. A section of strings is
[sometimes refused although its first index is the array's](fortran-harmless-calls-refused.md).

**What failed on the way.** An interface with `NO_ARG_CHECK` gets the same bare address for an associate name as none does. The pointer was first shown to the library
in a call of its own, which a call among the arguments wiped out. It now goes with the buffer, through a function that keeps no state.

**Review.** Of the fix for the result: its test passes. A tester ran legal programs against the others, and against the two earlier builds. The edited copy
[got variables of its own](fortran-edited-call-gets-its-own-variables.md), [found other files](fortran-edited-copy-finds-other-files.md) and
[failed builds](fortran-edited-copy-fails-the-build.md), and [right sections were refused](fortran-right-sections-refused.md). That tester fixed those four.

Another tester tried the later fixes, for `p(1:n)` and for associate names that get no descriptor, with about 400 builds of some 45 programs on two ranks. Each failure was compared with `fa38f542`.
They had all three interfaces, both source forms, the preprocessor, OpenMP, nonblocking and persistent calls, collectives and files, and about 30 sets of options. A project with a submodule was built with make, and with CMake for Ninja and for make.
One program got worse: a receive with a derived datatype [was measured against its count](fortran-unused-section-is-measured.md). MPICH's Fortran tests still pass 89 of 105, 102 of 120 and 115 of 136.

A third tester tried the edits for labelled loops, long and conditional lines and held pointers. About 540 random programs in both source forms were compared with plain gfortran's output. They had shared loop ends, `GO TO`,
continuation lines, sequence numbers, tabs, OpenMP and the preprocessor. That found one fault, which also [harmed a right program](fortran-zero-in-column-six-ends-a-loop.md), and which that tester fixed.
Another 96 programs held an ordinary pointer in 16 ways, for blocking, nonblocking and collective calls under each interface, and all were right. MPICH's Fortran tests gave the same counts, once two slow ones were given more time.
