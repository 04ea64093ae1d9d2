#include "protocol/rank/collective/moving/empty_blocks.h"

#include "protocol/rank/collective/collectives.h"
#include "protocol/rank/collective/stamp.h"

namespace sluice::collective {
namespace {

using Fingerprint = std::uint64_t;

Fingerprint fingerprint_of(int source, int destination) {
  return scrambled(static_cast<Fingerprint>(source) << 32 | static_cast<Fingerprint>(destination));
}

}  // namespace

Step agree_on_empty_blocks(Operation& op, const Blocks& input, const Blocks& output, bool& agree) {
  Fingerprint unmatched = 0;
  for (int peer = 0; peer < op.size(); ++peer) {
    if (peer == op.self()) continue;
    if (input.partition().bytes(peer) > 0) unmatched += fingerprint_of(op.self(), peer);
    if (output.partition().bytes(peer) > 0) unmatched -= fingerprint_of(peer, op.self());
  }
  const View view(reinterpret_cast<std::byte*>(&unmatched), sizeof unmatched);
  AddingWords adding;
  co_await allreduce(op, view, view, adding);
  agree = unmatched == 0;
}

}  // namespace sluice::collective
