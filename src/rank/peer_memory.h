// Reads a large message straight from the memory of a rank on this machine, with process_vm_readv.
// LocalRendezvous calls this, under the engine's mutex.
#pragma once

#include "rank/attachment.h"
#include "rank/inbox_copier.h"

namespace sluice {

class PeerMemory {
 public:
  // Lets the machine's other ranks read this one.
  explicit PeerMemory(const Attachment& attachment);
  PeerMemory(const PeerMemory&) = delete;

  // False if the kernel forbids it, or the job has failed; the buffer may then hold anything.
  // `index` is the owner's number within the machine.
  bool read(std::int32_t index, std::uint64_t address, Bytes out);
  // The same, for a buffer that has probably left the caches. The kernel's stores would first fetch
  // each of its lines from memory, which on some processors costs more than a second copy that goes
  // past the caches. So this times both ways. See journal/halos-against-the-floor.md.
  bool read_into_cold_buffer(std::int32_t index, std::uint64_t address, Bytes out);

 private:
  bool read_past_caches(std::int32_t index, std::uint64_t address, Bytes out);

  const Attachment& attachment_;
  std::uint64_t cookie_ = 0;
  bool is_allowed_ = true;
  std::vector<CopyChoice> choices_;  // by index
  os::Mapping staging_;
};

}  // namespace sluice
