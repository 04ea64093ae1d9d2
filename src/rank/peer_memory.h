// Reads a large message straight from the memory of a rank on this machine, with process_vm_readv.
// LocalRendezvous calls this, under the engine's mutex.
#pragma once

#include "rank/attachment.h"

namespace sluice {

class PeerMemory {
 public:
  // Lets the machine's other ranks read this one.
  explicit PeerMemory(const Attachment& attachment);
  PeerMemory(const PeerMemory&) = delete;

  // False if the kernel forbids it, or the job has failed; the buffer may then hold anything.
  bool read(const shm::RankBoard& owner, std::uint64_t address, Bytes out);

 private:
  const Attachment& attachment_;
  std::uint64_t cookie_ = 0;
  bool is_allowed_ = true;
};

}  // namespace sluice
