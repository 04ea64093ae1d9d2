#include "launch/output/repeatable_output.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "launch/process/inherited_inputs.h"
#include "launch/run_options.h"

namespace sluice::launch {
namespace {

bool could_hold_results(int fd) {
  struct stat file {};
  if (fstat(fd, &file) != 0 || (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) return false;
  // /dev/null and its like keep nothing. Other devices do, such as a tape.
  const bool discards = S_ISCHR(file.st_mode) && major(file.st_rdev) == MEM_MAJOR;
  return !discards && isatty(fd) == 0;
}

[[noreturn]] void refuse(std::string_view what, std::string_view other_cure) {
  refuse_usage(
      fmt::format("with --restarts {} gets the lines of every attempt, so results there could come "
                  "twice; have the program write them to a file that it opens itself, and then "
                  "{}give --output-is-log",
                  what, other_cure));
}

}  // namespace

void refuse_output_that_could_hold_results() {
  if (could_hold_results(STDOUT_FILENO)) refuse("the standard output", "");
  for (const int fd : inheritable_descriptors()) {
    if (could_hold_results(fd))
      refuse(fmt::format("descriptor {}", fd), fmt::format("close it with {}>&- or ", fd));
  }
}

}  // namespace sluice::launch
