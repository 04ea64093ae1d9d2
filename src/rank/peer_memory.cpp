#include "rank/peer_memory.h"

#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/uio.h>

#include "os/clock.h"

namespace sluice {
namespace {

constexpr std::size_t kStagingBytes = 64 * kKiB;  // so that it stays in the core's own cache
constexpr float kLeastGain = 1.1F;

}  // namespace

PeerMemory::PeerMemory(const Attachment& attachment)
    : attachment_(attachment),
      choices_(attachment.segment().rank_count(), CopyChoice(kLeastGain)),
      staging_(os::Mapping::private_memory(kStagingBytes)) {
  os::checked(getrandom(&cookie_, sizeof cookie_, 0), "getrandom");
  attachment.board().cookie = cookie_;
  attachment.board().cookie_address = reinterpret_cast<std::uint64_t>(&cookie_);
  // Where Yama restricts tracing, this admits the machine's other ranks.
  if (attachment.has_agent()) prctl(PR_SET_PTRACER, attachment.common_ancestor(), 0, 0, 0);
}

bool PeerMemory::read(std::int32_t index, std::uint64_t address, Bytes out) {
  const shm::RankBoard& owner = attachment_.segment().board(index);
  constexpr std::size_t kMostBytesAtOnce = 1024 * kMiB;  // the kernel stops short of 2 GiB
  while (is_allowed_ && !out.empty()) {
    const std::size_t bytes = std::min(out.size(), kMostBytesAtOnce);
    std::uint64_t cookie = 0;
    const std::array local{iovec{out.data(), bytes}, iovec{&cookie, sizeof cookie}};
    const std::array remote{iovec{reinterpret_cast<void*>(address), bytes},
                            iovec{reinterpret_cast<void*>(owner.cookie_address), sizeof cookie}};
    const ssize_t copied = process_vm_readv(owner.pid.load(), local.data(), 2, remote.data(), 2, 0);
    if (copied < 0 && (errno == EPERM || errno == ENOSYS)) is_allowed_ = false;
    if (copied != static_cast<ssize_t>(bytes + sizeof cookie) || cookie != owner.cookie)
      return false;
    out = out.subspan(bytes);
    address += bytes;
  }
  // Once the job has failed, the sender's call may have returned and its buffer have changed.
  return out.empty() && !attachment_.machine().has_failed();
}

bool PeerMemory::read_into_cold_buffer(std::int32_t index, std::uint64_t address, Bytes out) {
  CopyChoice& choice = choices_[index];
  const Time began = os::now();
  const bool has_read = choice.next() == CopyChoice::kPastCaches
                            ? read_past_caches(index, address, out)
                            : read(index, address, out);
  if (has_read) choice.on_copied(out.size(), os::now() - began);
  return has_read;
}

bool PeerMemory::read_past_caches(std::int32_t index, std::uint64_t address, Bytes out) {
  while (!out.empty()) {
    // Pieces end where the owner's pages do, so that none is pinned twice.
    const Bytes room = staging_.bytes().subspan(address % kStagingBytes);
    const Bytes piece = room.first(std::min(room.size(), out.size()));
    if (!read(index, address, piece)) return false;
    copy_past_caches(piece, out);
    out = out.subspan(piece.size());
    address += piece.size();
  }
  return true;
}

}  // namespace sluice
