// Finds out whether a path has room for a long packet, without sending one.
//
// A full queue that counts bytes drops long packets and passes short ones, just as a path with too
// small an MTU does. But only the queue also drops the tail of a *train*: short datagrams, sent
// back to back, that are together as long. The peer counts them, and reports whether enough came.
#pragma once

#include <algorithm>
#include <bitset>
#include <optional>

#include "protocol/agent/link/timers.h"

namespace sluice::link {

// One datagram of a train.
struct Wagon {
  std::uint16_t place;
  std::uint16_t needed;  // so many of its train must arrive
};

struct TrainReport {
  Time train_sent;  // on its sender's clock
  bool had_room;
};

inline constexpr std::size_t kMostWagons = 160;

// A train has a third more wagons than it needs, so that chance losses do not pass for a full
// queue.
constexpr std::size_t train_length(std::size_t needed) {
  return needed + std::max<std::size_t>(needed / 3, 4);
}

// How many wagons take as much room in a queue as a packet of TCP that carries so many bytes.
constexpr std::uint16_t wagons_as_long_as(std::size_t packet_bytes) {
  constexpr std::size_t kTcpHeaders = 66, kWagonWithHeaders = 82;
  return static_cast<std::uint16_t>((packet_bytes + kTcpHeaders) / kWagonWithHeaders + 1);
}

// The receiving end. Only the latest train counts, and it is reported once.
class TrainCounter {
 public:
  void on_wagon(Time train_sent, Wagon wagon, Time now) {
    if (train_sent < train_sent_ || wagon.place >= kMostWagons) return;
    if (train_sent > train_sent_) {
      train_sent_ = train_sent;
      arrived_.reset();
      report_due_ = now + kLongestTrain;
    }
    arrived_.set(wagon.place);
    needed_ = wagon.needed;
    if (had_room() && report_due_ != kNever) report_due_ = now;
  }

  Time report_due() const { return report_due_; }
  std::optional<TrainReport> take_report(Time now) {
    if (now < report_due_) return std::nullopt;
    report_due_ = kNever;
    const bool has_tail = (arrived_ >> needed_).any();
    if (!had_room() && has_tail) return std::nullopt;  // it has only met with loss
    return TrainReport{train_sent_, had_room()};
  }

 private:
  bool had_room() const { return arrived_.count() >= needed_; }

  Time train_sent_ = Time::min();
  std::bitset<kMostWagons> arrived_;
  std::size_t needed_ = 0;
  Time report_due_ = kNever;
};

}  // namespace sluice::link
