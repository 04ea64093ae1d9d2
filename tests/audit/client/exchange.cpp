#include "exchange.h"

#include <cinttypes>

#include "record.h"
#include "world.h"

namespace audit {
namespace {

enum Kind { kAlltoall, kGather, kScatter, kAllgather, kKinds };

// On both sides of the thresholds in docs/collectives.md.
constexpr int kLengths[] = {1, 256, 257, 2 * kKiB, 2 * kKiB + 1, 9000, 70001, 140000};
constexpr int kMostBytesOfARank = 2 * kMiB;

}  // namespace

Exchange::Exchange(std::string name, MPI_Comm everyone, uint64_t dice)
    : name_(std::move(name)),
      dice_(dice),
      kind_(dice % kKinds),
      root_(dice / 8 % world.size),
      is_even_(dice / kKinds % 2) {
  lay_out();
  start(everyone);
}

bool Exchange::flows(int from, int to) const {
  return (kind_ != kGather || to == root_) && (kind_ != kScatter || from == root_);
}

int Exchange::length(int from, int to) const {
  const int most =
      std::min(kLengths[scramble(dice_) % std::size(kLengths)], kMostBytesOfARank / world.size);
  if (is_even_) return most;
  const uint64_t dice = scramble(dice_, from, kind_ == kAllgather ? 0 : to);
  return dice % 4 == 0 ? 0 : dice / 4 % (most + 1);
}

void Exchange::lay_out() {
  for (int peer = 0; peer < world.size; ++peer) {
    in_.offsets.push_back(in_.bytes.size());
    in_.lengths.push_back(flows(peer, world.rank) ? length(peer, world.rank) : 0);
    in_.bytes.resize(in_.bytes.size() + in_.lengths.back());
    out_.offsets.push_back(out_.bytes.size());
    out_.lengths.push_back(flows(world.rank, peer) ? length(world.rank, peer) : 0);
    if (!flows(world.rank, peer)) continue;
    const uint64_t seed = scramble(dice_, world.rank, kind_ == kAllgather ? 0 : peer);
    const Bytes block = make_payload(out_.lengths.back(), seed, seed);
    out_.bytes.insert(out_.bytes.end(), block.begin(), block.end());
    record("send %s %d %d -1 %zu %" PRIx64, name_.c_str(), peer, kind_, block.size(),
           digest(block));
  }
}

void Exchange::start(MPI_Comm everyone) {
  const void* out = out_.bytes.data();
  void* in = in_.bytes.data();
  const int sent = length(world.rank, root_);
  const int got = length(root_, world.rank);
  const MPI_Datatype type = MPI_BYTE;
  if (kind_ == kAlltoall && is_even_) {
    CHECKED(MPI_Ialltoall, out, sent, type, in, got, type, everyone, &request_);
  } else if (kind_ == kAlltoall) {
    CHECKED(MPI_Ialltoallv, out, out_.lengths.data(), out_.offsets.data(), type, in,
            in_.lengths.data(), in_.offsets.data(), type, everyone, &request_);
  } else if (kind_ == kGather && is_even_) {
    CHECKED(MPI_Igather, out, sent, type, in, got, type, root_, everyone, &request_);
  } else if (kind_ == kGather) {
    CHECKED(MPI_Igatherv, out, sent, type, in, in_.lengths.data(), in_.offsets.data(), type, root_,
            everyone, &request_);
  } else if (kind_ == kScatter && is_even_) {
    CHECKED(MPI_Iscatter, out, sent, type, in, got, type, root_, everyone, &request_);
  } else if (kind_ == kScatter) {
    CHECKED(MPI_Iscatterv, out, out_.lengths.data(), out_.offsets.data(), type, in, got, type,
            root_, everyone, &request_);
  } else if (is_even_) {
    CHECKED(MPI_Iallgather, out, sent, type, in, got, type, everyone, &request_);
  } else {
    CHECKED(MPI_Iallgatherv, out, sent, type, in, in_.lengths.data(), in_.offsets.data(), type,
            everyone, &request_);
  }
}

void Exchange::finish() {
  CHECKED(MPI_Wait, &request_, MPI_STATUS_IGNORE);
  for (int peer = 0; peer < world.size; ++peer) {
    if (!flows(peer, world.rank)) continue;
    const auto first = in_.bytes.begin() + in_.offsets[peer];
    const Bytes block(first, first + in_.lengths[peer]);
    record("block %s %d %d -1 %zu %" PRIx64, name_.c_str(), peer, kind_, block.size(),
           digest(block));
  }
}

}  // namespace audit
