# A source that mpifort edited was compiled with other headers

**Found by.** A tester who tried to break the fix of [fortran-compiler-hides-the-fault](fortran-compiler-hides-the-fault.md).

**How it showed.** `#include <config.h>` took a header beside the source in place of the one in the build's folder, and the program printed another
value. Under `-fpreprocessed`, an `INCLUDE` line took the wrong file too. And two builds of one source differed.

**Cause.** The copy lay in a temporary folder. To make up for that, the source's folder was put first in the search path, which is not how the compiler searches.

**Fix.** The copy is made from the text that the preprocessor has given to the compiler, and is compiled with `-fpreprocessed` under the source's name. So no
path is changed, and the list of dependencies needs no repair. An included file with calls to edit is copied in. Calls in macros are now edited too.

**Test.** `the_same_headers_are_found`, `the_same_files_are_found_for_a_preprocessed_source` and `two_builds_are_equal` in `languages.fortran.EditedSources`.

**Cost.** An edited source shows no warnings of the preprocessor. If it compiles only once it is edited, as with a buffer that has bound procedures, its list of
dependencies may lack modules.

**What failed on the way.** Under `-fpreprocessed`, gfortran loses the first character of the second line unless that line is a marker too.

**Review.** A tester built a source whose edited call is in an included file with CMake's Ninja and Makefile generators, with Meson, and with `-MD`, `-MMD -MP`, `-pipe` and `-save-temps`. Answers and dependencies were right, but its module file got a new date each time.
Of 26 odd forms of source, one [changed its answer](fortran-edited-line-outgrows-its-margin.md). The objects of over 250 of ScaLAPACK's sources equalled those of `1c29f27`. FindMPI [failed under a path with spaces](findmpi-fails-under-a-path-with-spaces.md).
