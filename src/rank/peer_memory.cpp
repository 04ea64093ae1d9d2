#include "rank/peer_memory.h"

#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/uio.h>

namespace sluice {

PeerMemory::PeerMemory(const Attachment& attachment) : attachment_(attachment) {
  os::checked(getrandom(&cookie_, sizeof cookie_, 0), "getrandom");
  attachment.board().cookie = cookie_;
  attachment.board().cookie_address = reinterpret_cast<std::uint64_t>(&cookie_);
  // Where Yama restricts tracing, this admits the machine's other ranks.
  if (attachment.has_agent()) prctl(PR_SET_PTRACER, attachment.common_ancestor(), 0, 0, 0);
}

bool PeerMemory::read(const shm::RankBoard& owner, std::uint64_t address, Bytes out) {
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

}  // namespace sluice
