// The messages that matched probes have taken, whose data is still with their senders, and whose
// receives have not begun.
//
// A sender may cancel such a message. That fails, but its wait must not depend on the receiver's
// program, so it moves the data into a copy. No path can read a copy, and the program may use its
// buffer again, so the receiver must then pull the message in chunks.
#pragma once

#include <map>
#include <utility>

#include "base/check.h"
#include "protocol/common/envelope.h"

namespace sluice {

class Claims {
 public:
  // After this, the next add() needs no memory.
  void reserve() {
    if (!reserved_) reserved_ = was_cancelled_.extract(was_cancelled_.emplace());
  }
  void add(RankId source, std::uint32_t id) {
    reserve();
    reserved_.key() = {source, id};
    was_cancelled_.insert(std::exchange(reserved_, {}));
  }
  // False if there is no such claim.
  bool note_cancel(RankId source, std::uint32_t id) {
    const auto found = was_cancelled_.find({source, id});
    if (found == was_cancelled_.end()) return false;
    return found->second = true;
  }
  // Its receive begins. Returns whether the sender has cancelled it meanwhile.
  bool remove(RankId source, std::uint32_t id) {
    const Map::node_type claim = was_cancelled_.extract({source, id});
    SLUICE_CHECK(claim);
    return claim.mapped();
  }

 private:
  // Only a peer that breaks the protocol gives two messages one id.
  using Map = std::multimap<std::pair<RankId, std::uint32_t>, bool>;

  Map was_cancelled_;
  Map::node_type reserved_;
};

}  // namespace sluice
