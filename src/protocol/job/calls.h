// Which doors a keeper of a `--join` calls at, to stay in touch with the lowest keeper in reach.
//
// With S spares, keepers 0 to S have doors. No call waits for another, so lost doors cost no time,
// however many they are. See journal/one-controller.md.
#pragma once

#include <optional>
#include <vector>

#include "protocol/job/roster.h"

namespace sluice {

class Calls {
 public:
  class Port {
   public:
    virtual ~Port() = default;
    virtual bool dial(KeeperId door) = 0;  // false if that is not possible just now
    virtual void hang_up(KeeperId door) = 0;
  };

  Calls(KeeperId self, std::int32_t spares, Port& port);

  // `reaches` is the lowest keeper that the one at this door hears.
  void on_answer(KeeperId door, KeeperId reaches, Time now);
  void on_closed(KeeperId door, Time now);
  // A running job may congest the network, and a new call would then put the lease at risk.
  void advance(bool is_job_running, Time now);

 private:
  struct Door {
    bool is_called = false;
    std::optional<KeeperId> reaches;  // once this call has been answered
    Time stirred_at{};                // when it was dialled, or last answered
    Time not_before{};
  };

  void dial(KeeperId door, Time now);
  void hang_up(KeeperId door);

  Port& port_;
  std::vector<Door> doors_;   // those below our own
  std::int32_t breadth_ = 1;  // of the next wave of calls
  Time next_wave_{};
};

}  // namespace sluice
