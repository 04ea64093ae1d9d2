#include "world/rdma_card.h"

#include "base/mark.h"
#include "engine/violation.h"
#include "world/world.h"

namespace sluice::sim {

RdmaCard::RdmaCard(World& world, RankId self)
    : world_(world),
      self_(self),
      random_(mix(world.seed) + self),
      places_(world.scenario.rdma.limits.exposed_pieces),
      slots_(world.scenario.rdma.limits.landing_slots) {}

bool RdmaCard::has_mishap() { return random_.percent(world_.scenario.rdma.mishap_percent); }

Duration RdmaCard::draw_delay() {
  if (!has_mishap()) return world_.scenario.network.draw(random_);
  const Duration timeout = world_.scenario.bulk.timeout;
  world_.outcome.on_delay(3 * timeout);
  return random_.up_to(3 * timeout);
}

Bytes RdmaCard::room_at(std::size_t place) {
  rooms_.at(place).resize(world_.scenario.rdma.limits.piece_bytes);
  return rooms_[place];
}

std::optional<rdma::Region> RdmaCard::expose(std::size_t place, RankId, ConstBytes piece) {
  SIM_EXPECT(places_.at(place).key == 0, "rank {} exposed two pieces in one place", self_);
  if (has_mishap()) return std::nullopt;
  places_[place] = {++last_key_, piece};
  return rdma::Region{.key = last_key_};
}

void RdmaCard::conceal(std::size_t place) {
  SIM_EXPECT(places_.at(place).key != 0, "rank {} concealed a free place", self_);
  places_[place] = {};
}

void RdmaCard::conceal_all() {
  std::ranges::fill(places_, Place{});
  being_read_.clear();
}

void RdmaCard::expect_no_read_of(const Buffer& buffer) const {
  SIM_EXPECT(std::ranges::none_of(being_read_, [&](const Place& one) { return one.is_in(buffer); }),
             "P7: the fabric can read a buffer of rank {} whose message has been received", self_);
}

void RdmaCard::expect_out_of_reach(const Buffer& buffer) const {
  const auto is_in_buffer = [&](const Place& place) { return place.is_in(buffer); };
  SIM_EXPECT(std::ranges::none_of(places_, is_in_buffer) &&
                 std::ranges::none_of(being_read_, is_in_buffer),
             "P7: the fabric can read a buffer that rank {} has got back", self_);
}

rdma::Device::Start RdmaCard::read(std::size_t slot, RankId peer, const rdma::Region& region,
                                   std::size_t bytes) {
  SIM_EXPECT(!world_.hosts[world_.scenario.job.shape.node_of(self_)].is_stopped(),
             "P3: rank {} started a read during a stop", self_);
  SIM_EXPECT(!slots_.at(slot).is_busy, "P1: rank {} started two reads into one slot", self_);
  SIM_EXPECT(bytes <= world_.scenario.rdma.limits.piece_bytes, "a read is larger than its slot");
  if (has_mishap()) return Start::kFailed;
  if (has_mishap()) {
    world_.timeline.after(draw_delay(), [this] { world_.ranks[self_].demand_attention(); });
    return Start::kNotYet;
  }
  SIM_TRACE(world_.timeline, "rank {} reads key {} of rank {}", self_, region.key, peer);
  slots_[slot].is_busy = true;
  slots_[slot].bytes.resize(world_.scenario.rdma.limits.piece_bytes);
  const Read read{slot, peer, region.key, reading_endpoint_};
  world_.timeline.after(draw_delay(), [this, read] { begin(read); });
  return Start::kStarted;
}

// The request has reached the sender. From now on, closing the region no longer stops it.
void RdmaCard::begin(Read read) {
  RdmaCard& sender = world_.ranks[read.peer].rdma();
  const auto place = std::ranges::find(sender.places_, read.key, &Place::key);
  if (place != sender.places_.end() && world_.ranks[read.peer].state() < Rank::State::kFailed) {
    sender.being_read_.push_back(*place);
    read.data.emplace(place->piece.begin(), place->piece.end());
  }
  if (has_mishap()) return world_.outcome.on_delay(world_.scenario.bulk.timeout);  // never ends
  world_.timeline.after(draw_delay(), [this, read] { end(read); });
}

// After an error that only the receiver sees, the sender goes on copying.
void RdmaCard::end(Read read) {
  std::vector<Place>& running = world_.ranks[read.peer].rdma().being_read_;
  const auto is_this_read = [&](const Place& place) { return place.key == read.key; };
  const bool has_succeeded = read.data && !has_mishap() && std::erase_if(running, is_this_read) > 0;
  if (has_succeeded && has_mishap()) (*read.data)[random_.below(read.data->size())] ^= std::byte{1};
  if (has_succeeded) land(read);
  if (read.reading_endpoint != reading_endpoint_) {
    if (has_succeeded) SLUICE_MARK("sim: a read landed after it had been dropped");
    return;
  }
  ended_.push_back({read.slot, has_succeeded});
  world_.outcome.on_activity();
  if (outlook_.is_waiting) world_.ranks[self_].demand_attention();
}

void RdmaCard::land(const Read& read) {
  std::ranges::copy(*read.data, slots_[read.slot].bytes.begin());
}

std::optional<rdma::Device::EndedRead> RdmaCard::take_ended_read() {
  if (ended_.empty()) return std::nullopt;
  const EndedRead ended = ended_.front();
  ended_.pop_front();
  slots_[ended.slot].is_busy = false;
  return ended;
}

void RdmaCard::drop_reads() {
  ++reading_endpoint_;
  ended_.clear();
  for (Slot& slot : slots_) slot.is_busy = false;
}

bool RdmaCard::must_await_resume() {
  if (!world_.ranks[self_].connections().job_is_stopped()) return false;
  world_.ranks[self_].await(Rank::kStop);
  return true;
}

}  // namespace sluice::sim
