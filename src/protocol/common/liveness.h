// The time limits behind the failure promise: by default 9.5 s of silence is delay, 11.5 s is
// fatal.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace sluice {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(250);

// `--silence-limit`: how long a process may be stopped or cut off before the job fails.
struct SilenceLimit {
  // "off" is a limit that no job lives to see, so that no timer needs a special case.
  static constexpr Duration kOff = std::chrono::years(10);

  // "off", or a time no lower than the default, for which the links' other timers are made.
  static std::optional<SilenceLimit> parse(std::string_view text);
  std::string text() const;  // "10 s" or "off"

  // A pause looks up to one heartbeat longer than it was, and a healed link needs a moment to be
  // dialled again. This leaves room for both.
  constexpr Duration with_slack() const { return chosen + std::chrono::milliseconds(900); }
  // A silence that has not ended is fatal after this long. Two faults of 9.5 s fit into it, and if
  // a third keeps the news back, that still arrives within 30 s.
  constexpr Duration deadline() const { return chosen + std::chrono::seconds(10); }
  bool operator==(const SilenceLimit&) const = default;

  Duration chosen = std::chrono::seconds(10);
};

// For waits that do not grow with the user's limit.
inline constexpr Duration kDefaultSilenceLimit = SilenceLimit{}.with_slack();

}  // namespace sluice
