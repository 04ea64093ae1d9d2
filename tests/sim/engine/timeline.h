// True time, which no simulated machine can see, and the events that are waiting for it.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <string_view>
#include <vector>

#include "base/types.h"
#include "engine/random.h"

#define SIM_TRACE(timeline, ...) \
  ((timeline).is_tracing() ? (timeline).print(fmt::format(__VA_ARGS__)) : void())

namespace sluice::sim {

using namespace std::chrono_literals;

using Instant = Duration;  // since the run began
inline constexpr Duration kForever = 1000h;

inline double in_ms(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }

class Timeline {
 public:
  explicit Timeline(bool tracing) : tracing_(tracing) {}

  Instant now() const { return now_; }
  // Events at one instant run in the order in which they were added.
  void at(Instant when, std::function<void()> action);
  void after(Duration delay, std::function<void()> action) { at(now_ + delay, std::move(action)); }
  void run_next();
  std::uint64_t events_run() const { return events_run_; }

  // Sums up when each event ran and all that was noted, to show that a replay is exact.
  std::uint64_t digest() const { return digest_; }
  void note(std::uint64_t value) { digest_ = mix(digest_ + value); }

  bool is_tracing() const { return tracing_; }
  void print(std::string_view line) const;

 private:
  struct Event {
    Instant when;
    std::uint64_t number;
    std::size_t action;  // its place in actions_, so that the heap moves only plain numbers

    bool operator>(const Event& other) const {
      return when != other.when ? when > other.when : number > other.number;
    }
  };

  bool tracing_;
  Instant now_{};
  std::vector<Event> heap_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> free_places_;
  std::uint64_t events_added_ = 0;
  std::uint64_t events_run_ = 0;
  std::uint64_t digest_ = 0;
};

}  // namespace sluice::sim
