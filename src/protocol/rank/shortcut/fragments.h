// Carries a datagram that is longer than its path's MTU as a train of short ones, its *fragments*.
//
// With an MTU of 1,500 bytes hardly any halo or result would otherwise fit a shortcut. IP's own
// fragments are no answer, since many networks drop them or pass them slowly. Each of ours is an
// ordinary UDP datagram, and Linux sends and receives a whole train of them in one system call.
//
// Fragments have no tags of their own. The datagram that they make up is checked like any other, so
// a fragment that is lost, late, altered or forged only makes that datagram a lost one.
#pragma once

#include <optional>
#include <vector>

#include "protocol/common/datagram.h"
#include "protocol/rank/shortcut/shortcut_wire.h"

namespace sluice {

struct FragmentHeader {
  std::uint64_t zero = 0;  // where a whole datagram has its serial, which never is
  RankId source = 0;
  std::uint16_t offset = 0;
  std::uint16_t datagram_bytes = 0;
};
static_assert(std::has_unique_object_representations_v<FragmentHeader>);

// With its header. Every IPv6 path carries this much, and so do the usual tunnels.
inline constexpr std::size_t kFragmentBytes = 1232;
inline constexpr std::size_t kLongestDatagram =
    kEmptyDatagramBytes + sizeof(PacketHeader) + ShortcutLimits{}.longest_payload;

// Puts the fragments into `train`, back to back. All but the last are kFragmentBytes long.
void cut_into_fragments(RankId source, ConstBytes datagram, std::vector<std::byte>& train);

// Joins the fragments that a rank receives. Those of different sources may be interleaved.
class FragmentJoiner {
 public:
  // No more peers than this send at a time. Beyond it, the oldest unfinished datagram is dropped.
  static constexpr std::size_t kMostUnfinished = ShortcutLimits{}.most_active;

  // Takes anything that the socket has received. Returns a whole datagram as it is, and for a
  // fragment the datagram that it completes, which is valid until the next call.
  std::optional<ConstBytes> take(ConstBytes received);

 private:
  struct Unfinished {
    RankId source = 0;
    std::size_t datagram_bytes = 0;
    std::vector<std::byte> bytes;
  };

  std::vector<Unfinished> unfinished_;  // the oldest first
  std::vector<std::byte> finished_;
};

}  // namespace sluice
