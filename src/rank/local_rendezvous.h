// Who copies a large message between two ranks of a machine, and when either is woken for it.
//
// The receiver can read the sender's memory with a system call. That needs nothing of the sender,
// but it pins each page, and readers of one process contend for that. Two plain copies through the
// inbox are up to four times as fast, provided that the sender is at hand to make the first. So a
// sender shows on its board whether it expects to be, and the receiver chooses by that.
//
// Neither side's packet wakes a peer that is between two calls, since the progress thread would
// take the core from a program that is about to call anyway. A rank *hurries* such a peer once it
// has waited for a while. See journal/copies-in-a-machine.md and journal/halos.md.
#pragma once

#include <vector>

#include "os/clock.h"
#include "protocol/rank/base/window_traffic.h"
#include "rank/absences.h"
#include "rank/inbox_copier.h"
#include "rank/peer_memory.h"

namespace sluice {

// All of it needs the engine's mutex. An `index` is a rank's number within the machine.
class LocalRendezvous {
 public:
  explicit LocalRendezvous(const Attachment& attachment);

  // Whether this packet may go with normal urgency. If it does, call on_unhurried() with its place.
  bool can_wait_to_be_hurried(const PacketHeader& header) const {
    const bool is_request =
        header.kind == PacketKind::kMessage &&
        (header.has(kRendezvous) || is_for_window_server(header.context, header.tag)) &&
        (header.flags & ~(kRendezvous | kCollectiveLane)) == 0;
    return header.urgency == Urgency::kUrgent &&
           (is_request || header.kind == PacketKind::kClearToSend) &&
           unhurried_.size() < kMostUnhurried;
  }
  void on_unhurried(std::int32_t index, const PacketHeader& header, shm::PacketRing::Place place);
  // When hurry() is next due. Without it, a peer that computes looks at its watchdog's next tick.
  Time deadline() const;
  bool has_unhurried() const { return !unhurried_.empty(); }
  bool is_busy() const { return has_unhurried() || announced_bytes_ > 0; }
  // Wakes the peers that are due by then, and have not read their packets.
  void hurry(Time due_by);

  // The program enters and leaves a call, begins to spin, and has got what it waited or polled for.
  void on_enter() {
    if (absences_.is_away()) [[unlikely]]
      absences_.on_return(os::now());
  }
  void on_leave() {
    if (announced_bytes_ > 0) [[unlikely]]
      return absences_.on_leave(os::now());
    is_too_much_ = false;
  }
  void on_idle() {
    if (announced_bytes_ > 0) volunteer();
  }
  void on_completion() {
    if (announced_bytes_ > 0) end_spell();
  }

  InboxCopier& copier() { return copier_; }
  // False if the message is better pulled through the inbox, or is out of reach.
  bool read(std::int32_t index, std::uint64_t address, Bytes out);

 private:
  static constexpr std::size_t kMostUnhurried = 32;
  struct Unhurried {
    std::int32_t index;
    shm::PacketRing::Place place;  // of the newest packet
    Time due;
  };

  void volunteer();
  void end_spell();
  void show(bool is_at_hand, std::int32_t copies_for) const;
  bool accepts_help_from(std::int32_t sender, std::size_t bytes) const;

  const Attachment& attachment_;
  PeerMemory peer_memory_;
  InboxCopier copier_;
  std::vector<Unhurried> unhurried_;
  std::uint64_t announced_bytes_ = 0;  // since the program last completed a wait
  std::int32_t only_receiver_ = 0;     // of those, as RankBoard::copies_for has it
  bool is_too_much_ = false;           // to copy; that holds for the rest of a collective
  bool program_is_sending_ = false;    // not just the window server, which no wait follows
  Duration extra_patience_{};
  Absences absences_;
};

}  // namespace sluice
