// What a program or library says of itself in the sections that are not loaded.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace sluice::fortran {

// The major version of the oldest GCC that compiled a part of it, or 0 if the file does not say.
// GCC signs each object, and the linker gathers the signatures in the section ".comment".
int oldest_gcc_in(const char* path);

// Where its variables lie from its base, even those that -flto has made local. A stripped file does
// not say.
std::map<std::string, std::uint64_t> variables_in(const char* path);

}  // namespace sluice::fortran
