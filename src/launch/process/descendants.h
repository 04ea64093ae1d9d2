// Sees to it that nothing started from this process outlives it.
#pragma once

#include <sys/types.h>

#include <set>

namespace sluice::launch {

// Orphans further down become children of this process, however they detach themselves.
class Descendants {
 public:
  // Children that exist already are not the job's, and are left alone.
  Descendants();
  ~Descendants() { kill_all(); }

  bool any_left() const;
  // Returns when they are gone, stopped ones too.
  void kill_all();

 private:
  std::set<pid_t> spared_;
};

}  // namespace sluice::launch
