// Gives a program the room for thread-local storage that it would have had without an auditor.
//
// With an auditor, the loader sizes each thread's static block before it has seen the program's
// libraries, which must then fit into a small reserve. Only GLIBC_TUNABLES can enlarge that, and
// the block is taken from every thread's stack, so no one size suits all. So if the libraries need
// more, we start the program again with just enough. None of its code has run by then.
#pragma once

namespace sluice::redirect {

// Call it for each library that the program is loaded with. It returns if there is room, or if the
// program cannot be started again.
void make_room_for(const char* library, char** arguments, char** environment);

}  // namespace sluice::redirect
