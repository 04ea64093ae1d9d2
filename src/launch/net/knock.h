// Finds out whether a TCP port is open without completing a call, so that its owner sees nothing.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "agent/cards/own_cards.h"
#include "base/types.h"
#include "os/file_descriptor.h"
#include "os/socket_address.h"

namespace sluice::launch {

// The kernel repeats it for as long as the object lives. An answer causes no event, so ask for it
// at next_look(). Whoever is 200 ms late gets the right answer too, but the port has an empty call.
class Knock {
 public:
  enum class Answer : std::uint8_t { kNone, kOpen, kRefused };

  explicit Knock(const os::SocketAddress& address) : Knock(Ways{{.to = address}}) {}
  // It is open if it is so by any of them.
  explicit Knock(const Ways& ways);
  Knock(Knock&&) = default;
  ~Knock();

  Answer answer();
  Time next_look() const;

 private:
  void hang_up();

  std::vector<os::FileDescriptor> calls_;  // that have had no answer
  Answer answer_ = Answer::kNone;
};

// A keeper's part in one round of a Survey.
class Knocks {
 public:
  using Targets = std::map<std::int32_t, Ways>;  // by keeper
  Knocks(std::int64_t round, const Targets& targets);

  std::int64_t round() const { return round_; }
  // The keepers whose ports have not been found open, once all have been or the time is up.
  std::optional<std::vector<std::int32_t>> missed();
  static Time next_look();

 private:
  std::int64_t round_;
  std::map<std::int32_t, Knock> awaited_;
  Time ends_at_;
};

}  // namespace sluice::launch
