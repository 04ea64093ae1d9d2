// A large message is read in pieces. These are the payloads of the packets that arrange each read;
// docs/rdma.md shows the exchange.
#pragma once

#include <cstring>

#include "protocol/common/crypto/one_time_tags.h"
#include "protocol/rank/bulk/rdma/device.h"

namespace sluice::rdma {

// Of a kExpose packet. With no bytes, it asks for the filler of a trial transfer (path_health.h).
struct PieceRequest {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

// Of a kExposed packet. It crosses the authenticated links, so the receiver can trust the tag to be
// that of the piece which it asked for.
struct ExposedPiece {
  Region region;
  std::uint64_t tag_number = 0;  // how many tags the sender had made before
  link::FrameTag tag{};
};
static_assert(std::has_unique_object_representations_v<ExposedPiece>, "padding would leak memory");

// The links are not encrypted, so no key may cross them. All ranks of a job therefore share one,
// and the sender's rank and count make each nonce unique.
inline link::FrameTag tag_of_piece(const link::Key& key, RankId sender, std::uint64_t tag_number,
                                   ConstBytes piece) {
  link::Nonce nonce;
  static_assert(sizeof nonce == sizeof sender + sizeof tag_number);
  std::memcpy(nonce.data(), &sender, sizeof sender);
  std::memcpy(nonce.data() + sizeof sender, &tag_number, sizeof tag_number);
  return link::gmac(key, piece, nonce);
}

}  // namespace sluice::rdma
