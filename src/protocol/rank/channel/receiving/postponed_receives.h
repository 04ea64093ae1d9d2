// The receives that have been started, but cannot be posted yet.
//
// A receive that is to get a probed message must name its sender. But an earlier receive may yet
// take that message, and only the sender's answer tells. MPI_Irecv may not wait for that, so the
// receive waits here. To keep MPI's order, so does each later one that could match the same message
// as a postponed one. None needs help from any program to get out.
#pragma once

#include "protocol/rank/base/requests.h"
#include "protocol/rank/channel/receiving/sightings.h"

namespace sluice {

class PostponedReceives {
 public:
  explicit PostponedReceives(const Sightings& sightings) : sightings_(sightings) {}

  bool empty() const { return receives_.empty(); }
  // Whether one of them might take what this pattern fits.
  bool overlap(const Pattern& pattern) const { return overlap_before(nullptr, pattern); }
  bool must_wait(const Pattern& pattern) const { return must_wait_at(nullptr, pattern); }

  void add(ReceiveRequest& receive) {
    receives_.push_back(receive);
    receive.is_postponed = true;
  }
  // False if it was not postponed.
  bool remove(ReceiveRequest& receive) {
    if (!std::exchange(receive.is_postponed, false)) return false;
    receives_.erase(receive);
    none_ready_at_.reset();
    return true;
  }
  // Removes the earliest that need not wait any more.
  ReceiveRequest* take_ready() {
    if (none_ready_at_ == sightings_.revision()) return nullptr;
    ReceiveRequest* const ready = receives_.find(
        [&](const ReceiveRequest& each) { return !must_wait_at(&each, each.pattern); });
    if (ready) remove(*ready);
    if (!ready) none_ready_at_ = sightings_.revision();
    return ready;
  }

 private:
  using List = IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling>;

  // A null place is the end. The search goes backwards, since neighbours are likeliest to overlap.
  bool overlap_before(const ReceiveRequest* place, const Pattern& pattern) const {
    const ReceiveRequest* earlier = place ? place->pulling.previous : receives_.back();
    while (earlier && !earlier->pattern.overlaps(pattern)) earlier = earlier->pulling.previous;
    return earlier != nullptr;
  }
  bool must_wait_at(const ReceiveRequest* place, const Pattern& pattern) const {
    return overlap_before(place, pattern) || sightings_.is_contested(pattern);
  }

  const Sightings& sightings_;
  List receives_;                               // in the order in which they were started
  std::optional<std::uint64_t> none_ready_at_;  // spares each pump a walk through them all
};

}  // namespace sluice
