// A rank's paths for large messages, in the order in which they are tried.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "protocol/rank/bulk/bulk_path.h"

namespace sluice {

class BulkPaths {
 public:
  void add(std::unique_ptr<BulkPath> path) { paths_.push_back(std::move(path)); }

  void expose(SendRequest& send) const {
    for (const std::unique_ptr<BulkPath>& path : paths_) {
      if (const std::optional<std::uint64_t> key = path->expose(send)) {
        send.exposed_on = path.get();
        send.bulk_key = *key;
        return;
      }
    }
  }
  static void conceal(SendRequest& send) {
    if (BulkPath* path = std::exchange(send.exposed_on, nullptr)) path->conceal(send);
  }

  bool fetch(ReceiveRequest& receive, std::uint64_t key) const {
    return std::ranges::any_of(paths_, [&](const auto& path) { return path->fetch(receive, key); });
  }

  bool advance() const {
    bool progressed = false;
    for (const std::unique_ptr<BulkPath>& path : paths_) progressed |= path->advance();
    return progressed;
  }
  Time deadline() const {
    Time earliest = kNever;
    for (const std::unique_ptr<BulkPath>& path : paths_)
      earliest = std::min(earliest, path->deadline());
    return earliest;
  }

 private:
  std::vector<std::unique_ptr<BulkPath>> paths_;
};

}  // namespace sluice
