// Names the calls on other processes' stacks.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace sluice::launch {

class Unwinder {
 public:
  // The calls of the process's first thread, the innermost first, down from any MPI function.
  // Throws std::runtime_error with a line for the user.
  std::vector<std::string> stack_of(pid_t process);

 private:
  // By file and offset. Ranks mostly stand at the same places, and a search takes milliseconds.
  std::map<std::pair<std::string, std::uint64_t>, std::pair<std::string, std::string>> places_;
};

}  // namespace sluice::launch
