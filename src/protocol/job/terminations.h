// What a controller knows of the requests to stop one attempt, and whose stop that makes it.
#pragma once

#include <vector>

#include "protocol/common/stop_requests.h"

namespace sluice {

class Terminations {
 public:
  explicit Terminations(std::int32_t machines) : machines_(machines) {}

  void on_keeper_signalled(NodeId machine, bool is_on_purpose, bool had_ranks, Time now);
  void on_spare_signalled(Time now) { spares_signalled_at_.push_back(now); }
  // What the machine's agent has seen. It knows better than its keeper whether ranks still ran.
  void on_agents_account(NodeId machine, const StopRequests& account);
  // It counts until there is such an account. False if it is no news.
  bool on_hearsay(NodeId machine);

  // Without the controller's own signal and clock.
  StopRequests requests() const;
  // How many hosts must have had SIGTERM for the stop to be the user's.
  std::uint32_t all_hosts(std::int32_t unsignalled_spares, bool do_all_share_a_host) const;

  bool is_any_machine_signalled() const { return first_signalled_at_ != kNever; }

 private:
  struct Machine {
    bool is_signalled = false;
    bool is_on_purpose = false;
    bool was_spoken_of = false;
    bool was_cut_short = false;
    bool has_account = false;
  };

  std::uint32_t signalled_spares() const;

  std::vector<Machine> machines_;
  Time first_signalled_at_ = kNever;  // of the machines
  std::vector<Time> spares_signalled_at_;
  StopRequests orders_;  // that the agents have had
};

}  // namespace sluice
