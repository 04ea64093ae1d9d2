// The colons in `-n 1 ./collect : -n 63 ./migrate`, as both `sluice run` and mpiexec read them.
#pragma once

#include <deque>
#include <string>
#include <vector>

namespace sluice::cli {

using Words = std::deque<std::string>;

// For the end of a refusal, since the user may have meant the colon as an argument.
inline constexpr const char* kColonHint = R"(to pass a colon to a program, write '\:')";

// Moves a program and its arguments from `words` to `command`, and removes the colon after them.
// Returns whether there was one, and so whether another program follows. An argument that is a
// colon behind backslashes loses one of those. Throws LaunchError if there is no program.
bool take_command(Words& words, std::vector<std::string>& command);

}  // namespace sluice::cli
