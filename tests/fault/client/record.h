// One rank's record of what it sent, received and was told. ../record.py reads it.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace sluice_test {

enum class Call : std::uint8_t {
  kNone,
  kSend,
  kSsend,
  kIsend,
  kRecv,
  kIrecv,
  kWait,
  kTest,
  kProbe,
  kIprobe,
  kBarrier,
  kAllreduce,
  kFinalize,
  // Those of RecordedCollectives.
  kInterAlltoall,
  kInterAllreduce,
  kNeighborAlltoall,
  kPersistentAlltoall,
  kLargeCountAlltoall,
  kFileCollective,
  kNonblockingFileCollective,
  kFileClose,
};

enum class Kind : std::uint8_t {
  kSent,            // written before the call, so that nothing can arrive unrecorded
  kReceived,        // in the order in which the receives were posted
  kReceivedAnyTag,  // likewise
  kContributed,     // a double, written before the reduction
  kReduced,         // a double
  kFailed,          // tag: the call; value: the error class
  kSucceeded,       // tag: the call. Only for MPI_Finalize, and for calls made after a failure
};

struct Event {
  std::uint32_t time_ms;  // since the header's start, on the monotonic clock
  Kind kind;
  std::uint8_t tag;
  std::uint16_t peer;
  std::uint64_t value;  // of a message: its size above, its fingerprint in the lower 32 bits
};
static_assert(sizeof(Event) == 16);

// Each event goes to the kernel at once, so that the record outlives SIGKILL.
class Record {
 public:
  Record(const std::string& folder, int rank, int size);
  Record(const Record&) = delete;
  ~Record();

  void Add(Kind kind, int tag, int peer, std::uint64_t value);
  // Kept in the header, to name the call in which a rank hangs.
  void SetPending(Call call);

 private:
  void Write(const void* bytes, std::size_t size, off_t offset);

  int file_;
  off_t end_;
  std::chrono::steady_clock::time_point start_ = std::chrono::steady_clock::now();
};

}  // namespace sluice_test
