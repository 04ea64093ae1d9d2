// Two ranks of one machine pass a ball back and forth, which they cannot do while it is stopped.
//
// A long gap between two balls does not prove a stop, since either rank may have been waiting for
// the core. So the ranks poll, and log every turn. If the sender has had a turn since it sent the
// ball, and the receiver then polls in vain, the library was holding the ball back during that turn
// of the sender's. Such turns are the proof.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "stopwatch/clock.h"

namespace bench {

// A ball that was slow, or was held back.
struct Gap {
  Span whole;  // from before it was sent until after it was received
  // The machine had stopped by `begin`, and did not resume before `end`. After a single turn of
  // proof `end` is a little before `begin`.
  std::optional<Span> proven;
};

// One round's rally, as one of its two ranks plays it.
class Rally {
 public:
  Rally(const Group& pair, double turn_ms);

  // Polls once, returns the ball if it has come, and rests for `turn_ms`. The rally is over
  // when a ball has been sent with `is_last`, which only the first rank may set.
  void take_turn(bool is_last);
  [[nodiscard]] bool is_over() const { return is_over_; }

  // Collective. Only the first rank gets the gaps.
  std::vector<Gap> finish();

 private:
  struct Turn {
    Span time;
    std::int64_t last_sent;  // the first rank sends the even balls, and the second the odd ones
  };
  struct Ball {
    std::int64_t number;
    std::int64_t is_last;
  };

  void hit(bool is_last);
  void add_gaps(const std::vector<Turn>& sender, const std::vector<Turn>& receiver,
                std::vector<Gap>& gaps) const;

  Group pair_;
  double turn_ms_;
  Ball in_{};
  Ball out_;
  MPI_Request receive_ = MPI_REQUEST_NULL;
  MPI_Request send_ = MPI_REQUEST_NULL;
  bool is_over_ = false;
  std::vector<Turn> turns_;
};

}  // namespace bench
