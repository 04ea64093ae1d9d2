// GCC signs each object, and the linker gathers the signatures in the section ".comment".
#pragma once

namespace sluice::fortran {

// The major version of the oldest GCC that compiled a part of that program or library, or 0 if the
// file does not say.
int oldest_gcc_in(const char* path);

}  // namespace sluice::fortran
