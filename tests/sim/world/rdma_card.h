// A model of a rank's RDMA device, and of the fabric behind it. It is as unkind as rdma::Device
// allows: reads fail, come late, never end, bring wrong bytes, or land after they were dropped.
#pragma once

#include <deque>

#include "engine/random.h"
#include "program/user_memory.h"
#include "protocol/rank/bulk/rdma/device.h"

namespace sluice::sim {

struct World;

class RdmaCard final : public rdma::Device {
 public:
  RdmaCard(World& world, RankId self);

  Bytes room_at(std::size_t place) override;
  std::optional<rdma::Region> expose(std::size_t place, RankId, ConstBytes piece) override;
  void conceal(std::size_t place) override;
  void conceal_all() override;
  ConstBytes landing_slot(std::size_t slot) const override { return slots_.at(slot).bytes; }
  Start read(std::size_t slot, RankId peer, const rdma::Region& region, std::size_t bytes) override;
  std::optional<EndedRead> take_ended_read() override;
  void drop_reads() override;
  void serve() override {}
  bool must_await_resume() override;
  void expect(const Outlook& outlook) override { outlook_ = outlook; }

  bool can_go_on() const { return outlook_.can_go_on; }
  // The program is about to get this buffer back.
  void expect_out_of_reach(const Buffer& buffer) const;
  void expect_no_read_of(const Buffer& buffer) const;

 private:
  struct Place {
    std::uint64_t key = 0;  // 0: free
    ConstBytes piece;

    bool is_in(const Buffer& buffer) const {
      return piece.data() >= buffer.base && piece.data() < buffer.base + buffer.bytes;
    }
  };
  struct Slot {
    ByteString bytes;
    bool is_busy = false;
  };
  struct Read {
    std::size_t slot = 0;
    RankId peer = 0;
    std::uint64_t key = 0;
    std::uint64_t reading_endpoint = 0;
    std::optional<ByteString> data;  // once its sender has begun to answer
  };

  void begin(Read read);
  void end(Read read);
  void land(const Read& read);
  Duration draw_delay();
  bool has_mishap();

  World& world_;
  RankId self_;
  Random random_;
  std::vector<Place> places_;
  std::vector<ByteString> rooms_{places_.size()};
  std::vector<Place> being_read_;  // concealed since, or not
  std::uint64_t last_key_ = 0;
  std::vector<Slot> slots_;
  std::deque<EndedRead> ended_;
  std::uint64_t reading_endpoint_ = 0;  // counts the times that it was closed
  Outlook outlook_;
};

}  // namespace sluice::sim
