#include "protocol/agent/link/health/ping.h"

#include <sodium.h>

#include <algorithm>
#include <cstddef>

namespace sluice::link {

std::optional<Ping> Ping::parse(ConstBytes datagram) {
  Ping ping;
  if (datagram.size() < sizeof ping) return std::nullopt;
  std::memcpy(&ping, datagram.data(), sizeof ping);
  if (datagram.size() > sizeof ping && ping.kind != kWagon) return std::nullopt;
  constexpr std::array kKinds{kPing, kPong, kWagon, kRoom, kNoRoom, kCall, kTestimony};
  return std::ranges::find(kKinds, ping.kind) != kKinds.end() ? std::optional(ping) : std::nullopt;
}

// Keyed BLAKE2b. The incarnations are not on the wire, but with them in the tag a datagram is good
// in one direction of one link of one job, even if another job has the same key.
FrameTag Ping::tag_for(const Ends& ends) const {
  const std::array incarnations{ends.senders_incarnation, ends.receivers_incarnation};
  unsigned char message[offsetof(Ping, tag) + sizeof incarnations];
  std::memcpy(message, this, offsetof(Ping, tag));
  std::memcpy(message + offsetof(Ping, tag), &incarnations, sizeof incarnations);

  FrameTag made;
  crypto_generichash_blake2b(
      reinterpret_cast<unsigned char*>(made.data()), made.size(), message, sizeof message,
      reinterpret_cast<const unsigned char*>(ends.key.data()), ends.key.size());
  return made;
}

bool Ping::is_signed_by(const Ends& ends) const {
  return sodium_memcmp(tag_for(ends).data(), tag.data(), tag.size()) == 0;
}

}  // namespace sluice::link
