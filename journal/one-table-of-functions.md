# One table of functions

**Problem.** PETSc, DOLFINx and netCDF4 from conda-forge did not load: we lacked 77 `MPI_` and 46 `MPIX_` names of MPICH 5.0, and about 800 spellings of its Fortran
library. A function was listed in three places: a C header, the Fortran table and the manual.

**Decision.** The Fortran table, which already knew each argument's kind, became `src/mpi/interface/functions.txt`. C's prototypes follow from it for all but about
twenty rows and the tool interface, which give their own. A compiler compared the result with the old header, and tests compare it with the headers of MPICH 4.0 and 5.0.

| Question | Choice | Why |
|---|---|---|
| Commit the generated header, or make it? | make it when CMake configures | a committed one would be a thousand lines to keep fresh. The price is Python 3.9 for a build without Fortran |
| Declare refused extensions? | no, only export them | builds test for `MPIX_Stream_create` and the like, and would then use them |
| Say that the version is 4.1? | no | programs would then import 4.1's names, and no longer run on MPICH 4.0 with `--library system` |
| A `libmpicxx` of our own? | no | a binary that needs it has MPICH's beside it. That calls `MPIX_Op_create_x` and two more for every operation and handler, so those had to work, and not only load |
| `MPI_BUFFER_AUTOMATIC`: refuse it, to keep memory bounded? | implement it | the program asks for that memory. It reuses the path for messages that do not fit in one piece |
| `MPI_Buffer_iflush`: done when the buffer is empty? | no, when the earlier messages have left | a later message that is received only after the wait would deadlock it. This costs 8 bytes for each buffered message |

Seventeen names that MPICH's Fortran library uses only inside itself, such as those of its module `mpi_c_interface_glue`, are not exported.
