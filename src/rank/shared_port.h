// The Port through which a real rank's Endpoint sends. A packet for a rank on this machine goes
// straight into that rank's inbox, and any other is left to the RemotePath.
//
// The Endpoint and the Engine call it, always under the engine's mutex. Each successful reserve()
// must be followed by commit() before the next one, and the room that it returns lies in the shared
// memory, or in a shortcut's buffer.
#pragma once

#include <vector>

#include "protocol/rank/base/port.h"
#include "rank/peer_memory.h"
#include "rank/remote_path.h"

namespace sluice {

class SharedPort final : public Port {
 public:
  explicit SharedPort(const Attachment& attachment)
      : attachment_(attachment),
        segment_(attachment.segment()),
        peer_memory_(attachment),
        remote_(attachment) {
    unhurried_.reserve(kMostUnhurried);  // a packet that is being committed cannot fail
  }

  std::optional<Bytes> reserve(RankId destination, std::size_t payload_bytes) override;
  void commit(const PacketHeader& header) override;
  bool is_local(RankId rank) const override { return local_index(rank).has_value(); }
  bool has_shortcut_for(RankId destination, std::size_t bytes) const override {
    return remote_.shortcuts().would_take(destination, bytes);
  }
  bool is_closed(RankId destination) const override;
  void set_closed(bool closed) override;
  void raise_alert(Time rejected_at) override;
  bool read_memory(RankId owner, std::uint64_t address, Bytes out) override;
  Time now() const override;

  RemotePath& remote() { return remote_; }

  // A request-to-send within the machine does not wake a receiver that computes. Call this before
  // this rank waits, when it does need those receivers. Otherwise they look in their next wait, or
  // at their watchdog's next tick.
  void hurry_receivers();
  // A rank that waits on a core of its own, having sent large messages to one rank alone,
  // volunteers to copy them into that rank's inbox. Two cores that copy once each are faster than
  // one system call.
  void volunteer_to_copy();
  void stop_volunteering() { attachment_.board().copies_for.store(0, std::memory_order_relaxed); }
  // Call it after reading the inbox. It wakes some of the writers that had found it full.
  void wake_inbox_waiters();
  void renew_hints();

 private:
  static constexpr std::size_t kMostUnhurried = 32;

  std::optional<std::int32_t> local_index(RankId rank) const {
    const std::int32_t index = rank - segment_.first_rank();
    return index >= 0 && index < segment_.rank_count() ? std::optional(index) : std::nullopt;
  }
  bool can_wait_for_its_sender(const PacketHeader& header) const;
  bool accepts_help_from(std::int32_t sender) const;

  const Attachment& attachment_;
  const shm::Segment& segment_;
  PeerMemory peer_memory_;
  RemotePath remote_;
  shm::PacketRing::Reservation reserved_;
  std::vector<std::int32_t> unhurried_;  // the receivers that hurry_receivers() has yet to wake
  bool is_closed_ = false;
  Time last_alert_{};
  std::size_t next_waiter_word_ = 0;
};

}  // namespace sluice
