// What a rank was started with, as far as Sluice can see it. Each piece of a checkpoint records
// that, and a rerun resumes only if it was started with the same.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace sluice::checkpoint {

struct Input {
  static constexpr std::uint64_t kOutput = 0;  // the job has changed this file itself
  static constexpr std::uint64_t kUnread = 1;  // it is too large

  std::string name;  // as the user is told, such as "the arguments" or "the file a.sgy"
  std::uint64_t digest = kOutput;
  std::uint64_t dated = 0;  // of a large file's size, date and samples
  bool was_read = false;    // by the job, which left it alone until its first commit

  bool operator==(const Input&) const = default;
};

using Inputs = std::vector<Input>;

// The names of those that differ or are gone. A file that was not there at first is no input.
std::vector<std::string> differences(const Inputs& recorded, const Inputs& present);

}  // namespace sluice::checkpoint
