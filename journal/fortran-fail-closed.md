# mpifort fails closed

**Problem.** The check looked for known spellings of danger in gfortran's listing and parse tree, and let everything else pass. Testers found six such gaps in an hour, each a lost message with exit code 0.
The new tests have 86 cases that fail at `960cbcf4`, so patching the six would have left most.

**Decision.** Each question now needs a proof of "harmless".

| Question | It was | It is |
|---|---|---|
| Is this argument a copy? | if it is spelled `atmp.N`, or in two known wrappers | if it leads, through any temporaries, to storage that the compiler has made. A result counts once it is freed |
| Is this call the compiler's own? | if its name is on a list, or begins with `omp_` | if the source also declares nothing of that name |
| Which procedure runs? | the one of that name, unless it looks like a pointer | any with as many arguments, unless the tree knows the name as a procedure's |
| Under which name is a procedure called? | as an external one, unless the tree says otherwise | as the tree says. If tree and listing disagree on the units, the source is refused |
| Does the tree have a component for this argument? | no, if the call is not found | then yes, if any call of the unit has one |
| Where does an address go? | to the first word of an expression | to each branch of a choice. As an integer or a result it is kept |
| Is this component a pointer? | if the tree says so | unless the tree says otherwise |
| The tree could not be made, or a call not divided | not noticed | the source is refused |

The tree is now always made, in the same run of the compiler as the listing. Before, most sources took a second run for it.

| Option | Result |
|---|---|
| refuse a copy for every procedure that `mpifort` has not compiled | it would refuse `a + 1` for BLAS, netCDF and HDF5; only thought through. A C function that starts a request stays unseen, and the manual says so |
| name procedures without their modules | no lookup can fail, but one `init` would stand in the way of all; only thought through |
| count scalar expressions like arrays | every `f(t + h, ...)` through a dummy procedure would meet any halo exchange with as many arguments. So behind a pointer or a binding they meet only procedures that can take a scalar of their type |
| leave copies on the heap to the library | [it lost data](bugs/fortran-send-of-a-heap-copy-is-lost.md) |

**Wrong guesses.** We took every procedure pointer to be declared in the listing; one of a `BLOCK` is not. A program's own `free` made the compiler's `free` of each copy a suspect, until the two were told apart by their numbers.
And the check of polymorphic arguments had always run one line late, on the previous line's calls, which showed only when it began to look at the line itself.
The worst guess was that 14 programs and a sweep of traps would show the false alarms. A tester found four in ten minutes, in modern Fortran without MPI, and that gfortran often crashes when it prints its tree.
gfortran's own tests are the better measure, as LLVM's test suite has them: of 3,416 that run or have directives, 27 were newly refused at first. Six still are: one that gfortran 12 gets wrong, four that take `LOC` of a copy, and one that passes a row for a polymorphic array. json-fortran and its 59 tests build too.

**The sweep.** `tests/languages/unit_sweep.py` crosses kinds of unit with traps, and has routes from an argument to its request. Each refused program must be right with a plain array. It found the undeclared pointer,
`TRANSFER` to an array, strings as results, and pointers that are handed on or belong to a host.

**The outside programs.** [All 14](fortran-kept-arguments.md#the-14-outside-programs) still compile and link, at the same commits, and all with gfortran 12. They were not run.
The notes grew by 0.1 MB each, to 0.6 MB in CaNS and 1.7 MB in SPECFEM3D.
