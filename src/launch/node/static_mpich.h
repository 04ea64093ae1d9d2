// Tells whether a process's program has MPICH or Open MPI linked into it, by a name that each has
// for its error messages, and that stripping leaves alone.
#pragma once

#include <sys/types.h>

#include <future>
#include <map>
#include <optional>
#include <string>

#include "os/clock.h"

namespace sluice::launch {

// Each program is read once, by another thread, since it may be large and on a slow file server.
class StaticMpichFinder {
 public:
  struct Search {
    std::shared_future<bool> result;
    Time due;

    bool has_found_it() const;  // by now
    bool finds_it() const;      // waits for a few seconds from the search's start
  };

  // The path of the process's program. Empty while it starts another, or exits.
  static std::string program_of(pid_t process);

  // Nothing if that is no longer the process's program, or cannot be read.
  std::optional<Search> search(pid_t process, const std::string& program);

 private:
  std::map<std::string, Search> searches_;
};

}  // namespace sluice::launch
