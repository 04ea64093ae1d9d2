// Finds out whether a path has room for a long packet, without sending one.
//
// A full queue that counts bytes drops long packets and passes short ones, just as a path with too
// small an MTU does. But only the queue also drops the tail of a *train*: short datagrams, sent
// back to back, that are together as long. The peer counts them, and reports whether enough came.
#pragma once

#include <algorithm>
#include <bitset>
#include <optional>
#include <utility>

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

// The sending end. A firewall that counts datagrams cuts a train short too, but lets it pass in
// fewer and longer wagons, for which a full queue has no more room. So each length is tried in
// turn.
class TrainMaker {
  static constexpr std::size_t kTcpHeaders = 66, kUdpHeaders = 42, kShortestWagon = 82;

 public:
  static constexpr std::size_t kLongestWagon = 16 * kShortestWagon;  // both with their headers

  struct Train {
    std::size_t datagram_bytes;
    std::uint16_t needed;
    std::size_t wagons;
  };
  // One that takes as much room in a queue as a packet of TCP that carries so many bytes.
  Train make(std::size_t packet_bytes) {
    const std::size_t room = packet_bytes + kTcpHeaders;
    wagon_bytes_ = next_wagon_bytes_;
    if (wagon_bytes_ > std::min(kLongestWagon, room / 2)) wagon_bytes_ = kShortestWagon;
    // No report comes if the wagons are too long for the path, or have left no allowance for it.
    wagon_bytes_ == kShortestWagon ? keep_length() : try_longer_wagons();
    const std::size_t needed = room / wagon_bytes_ + 1;
    // A third more, so that chance losses do not pass for a full queue.
    const std::size_t spare =
        std::max({needed / 3, 4 * kShortestWagon / wagon_bytes_, std::size_t{1}});
    return {wagon_bytes_ - kUdpHeaders, static_cast<std::uint16_t>(needed), needed + spare};
  }
  void keep_length() { next_wagon_bytes_ = wagon_bytes_; }
  void try_longer_wagons() { next_wagon_bytes_ = 2 * wagon_bytes_; }

 private:
  std::size_t wagon_bytes_ = kShortestWagon;
  std::size_t next_wagon_bytes_ = kShortestWagon;
};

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
