// Which of some files this very process has changed. fanotify tells an ordinary user that much from
// Linux 5.13 on, and on most local file systems. Elsewhere no write is known to be our own.
#pragma once

#include <map>
#include <set>

#include "checkpoint/store/files.h"
#include "os/kept_descriptor.h"

namespace sluice::checkpoint {

class OwnWrites {
 public:
  void watch(const Path& path, std::uint64_t key);
  void stop_watching(std::uint64_t key);
  const std::set<std::uint64_t>& catch_up();  // all keys so far

 private:
  os::KeptDescriptor queue_;
  std::multimap<std::string, std::uint64_t> keys_;  // by the file's handle
  std::set<std::uint64_t> written_;
};

}  // namespace sluice::checkpoint
