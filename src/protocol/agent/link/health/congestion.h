// Whether the network around this machine is congested.
//
// One link cannot tell. Where hundreds of connections share a queue, TCP starves some of them for
// half a minute while short packets pass, just as if their path could carry no data. But others
// crawl meanwhile, which they never do on such a path. So a machine notes when a frame crawls in on
// any of its links, and says so to the peers that ask it.
#pragma once

#include "protocol/agent/link/timers.h"

namespace sluice::link {

class Congestion {
 public:
  void on_crawl(Time now) { last_crawl_ = last_sign_ = now; }
  void on_peers_report(Time now) { last_sign_ = now; }

  // Only what it has seen itself, or two machines would keep a report alive for ever.
  bool is_to_be_reported(Time now) const { return now < last_crawl_ + kCongestionLasts; }
  bool is_present(Time now) const { return now < last_sign_ + kCongestionLasts; }
  Time last_sign() const { return last_sign_; }

 private:
  Time last_crawl_ = Time::min();
  Time last_sign_ = Time::min();
};

}  // namespace sluice::link
