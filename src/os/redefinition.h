// The table in which the loader looks up a library's functions. By changing it we can stand in for
// a function in files that have yet to be loaded. For the others, see loaded_file.h.
#pragma once

namespace sluice::os {

// From now on, each name that `original` has in its library leads to `stand_in`, also for dlsym().
// The function itself is unchanged, and so are its library's own calls of it. Nothing happens if
// the system forbids the change.
void redefine(const void* original, const void* stand_in);

}  // namespace sluice::os
