#include "os/time_namespace.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <string>

namespace sluice::os {

std::optional<Duration> time_namespace_offset() {
  const bool kernel_has_none = access("/proc/self/ns/mnt", F_OK) == 0 &&
                               access("/proc/self/ns/time", F_OK) != 0 && errno == ENOENT;
  if (kernel_has_none) return Duration{};
  // The file describes the namespace that our children would get, which need not be ours.
  struct stat own {};
  struct stat childrens {};
  if (stat("/proc/self/ns/time", &own) != 0 ||
      stat("/proc/self/ns/time_for_children", &childrens) != 0 || own.st_ino != childrens.st_ino) {
    return std::nullopt;
  }
  std::ifstream offsets("/proc/self/timens_offsets");
  offsets.imbue(std::locale::classic());  // and not the program's
  std::string clock;
  for (std::int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "monotonic") return std::chrono::seconds(seconds) + Duration(nanoseconds);
  }
  return std::nullopt;
}

}  // namespace sluice::os
