// The Port through which a real rank's Endpoint sends. A packet for a rank on this machine goes
// straight into that rank's inbox, and any other is left to the RemotePath.
//
// The Endpoint and the Engine call it, always under the engine's mutex. Each successful reserve()
// must be followed by commit() before the next one, and the room that it returns lies in the shared
// memory.
#pragma once

#include "protocol/common/pins.h"
#include "protocol/rank/base/port.h"
#include "rank/local_rendezvous.h"
#include "rank/remote_path.h"

namespace sluice {

class SharedPort final : public Port {
 public:
  explicit SharedPort(const Attachment& attachment)
      : attachment_(attachment),
        segment_(attachment.segment()),
        rendezvous_(attachment),
        remote_(attachment),
        pins_(segment_.landing_area(), attachment.board().pinned) {}

  void expect_packet(RankId destination, std::size_t payload_bytes) override;
  std::optional<Bytes> reserve(RankId destination, std::size_t payload_bytes) override;
  void commit(const PacketHeader& header) override;
  void fill(RankId destination, ConstBytes data, Bytes payload) override;
  void flush() override { remote_.flush(); }
  bool pin(ConstBytes payload) override {
    constexpr std::size_t kLeastBytesWorthAPin = kKiB;
    return payload.size() >= kLeastBytesWorthAPin && pins_.pin(payload);
  }
  void unpin(ConstBytes payload) override { pins_.unpin(payload); }
  bool has_unread_packet() const override { return attachment_.inbox().has_packet(); }
  bool is_local(RankId rank) const override { return local_index(rank).has_value(); }
  bool is_closed(RankId destination) const override;
  void set_closed(bool closed) override;
  void show_walk(Walk walk) override {
    attachment_.board().walk.store(walk, std::memory_order_relaxed);
  }
  void raise_alert(Time rejected_at) override;
  bool read_memory(RankId owner, std::uint64_t address, Bytes out) override;
  Time now() const override;

  RemotePath& remote() { return remote_; }
  const RemotePath& remote() const { return remote_; }
  LocalRendezvous& rendezvous() { return rendezvous_; }
  bool last_packet_was_local() const { return last_packet_was_local_; }

  // Call it after reading the inbox. It wakes some of the writers that had found it full.
  void wake_inbox_waiters();
  // Writers that hold back ask for no attention, so call this after any other reading.
  void on_inbox_read() {
    // How full it is stands in the writers' cache line.
    constexpr unsigned kReadsPerLook = 8;
    if (!attachment_.board().inbox_has_waiters.load()) return;
    const shm::PacketRing& inbox = attachment_.inbox();
    if ((++reads_ % kReadsPerLook == 0 || !inbox.has_packet()) && inbox.is_half_empty())
      wake_inbox_waiters();
  }
  void renew_hints();

 private:
  std::optional<std::int32_t> local_index(RankId rank) const {
    const std::int32_t index = rank - segment_.first_rank();
    return index >= 0 && index < segment_.rank_count() ? std::optional(index) : std::nullopt;
  }
  void commit_to_inbox(std::int32_t index, const PacketHeader& header);
  void wake_waiters_at(std::int32_t inbox, int most);

  const Attachment& attachment_;
  const shm::Segment& segment_;
  const bool shares_core_ = segment_.facts().cores == shm::CoreSupply::kShort;
  LocalRendezvous rendezvous_;
  RemotePath remote_;
  Pins pins_;
  shm::PacketRing::Reservation reserved_;
  shm::PacketRing::TinyPayload tiny_payload_{};
  const void* last_cell_ = nullptr;
  std::uint32_t last_ack_ = 0;
  bool last_packet_was_local_ = false;
  bool is_closed_ = false;
  Time last_alert_{};
  std::int32_t last_woken_ = attachment_.index();
  unsigned reads_ = 0;
};

}  // namespace sluice
