// The wire format of a shortcut: a header, perhaps one packet, and a tag.
#pragma once

#include "protocol/common/crypto/one_time_tags.h"
#include "protocol/common/job_settings.h"

namespace sluice {

struct DatagramHeader {
  std::uint64_t serial = 0;  // counts the sender's datagrams to this receiver, from 1
  RankId source = 0;
  std::uint32_t recovery_phase = 0;

  // The place of its packet among all that the source has sent to the receiver, and how many of
  // the earlier ones were given to the agents. These and `accepted` must never wrap around: a
  // stranger could keep a datagram that was lost, and send it again hours later.
  std::uint64_t number = 0;
  std::uint64_t carried = 0;

  // What the source has seen of the opposite direction.
  std::uint64_t accepted = 0;  // the number of the next packet that it expects
  std::uint64_t heard = 0;     // the highest serial
  std::uint32_t missed = 0;    // how many below that it has not seen

  std::uint32_t wants_answer = 0;
};
static_assert(std::has_unique_object_representations_v<DatagramHeader>);

inline constexpr std::size_t kEmptyDatagramBytes = sizeof(DatagramHeader) + link::kTagBytes;

// The agent gives its ranks this key, from which they cannot work out those of the links.
link::Key shortcut_key(const JobKey& key);

// Tags the datagrams from one rank to another, each under a key that its serial selects.
class DatagramMac {
 public:
  DatagramMac(const link::Key& shortcut_key, RankId source, RankId destination);

  // Both take a whole datagram. No serial may be sealed twice.
  void seal(Bytes datagram) const;
  bool verify(ConstBytes datagram) const;

 private:
  link::Key one_time_key(ConstBytes datagram) const;

  link::Key key_;
};

}  // namespace sluice
