// The handle of a nonblocking send or receive whose peer is MPI_PROC_NULL. Such a request is done
// from the start, so one word says all that there is to know, and it needs no lock.
#pragma once

#include <optional>

#include "mpi/objects/request/transfer.h"

namespace sluice::mpi {

class NullPeerHandle {
 public:
  // Nothing if the program holds too many, so that this one must be an ordinary request.
  static std::optional<MPI_Request> make(MPI_Comm comm, bool is_receive) {
    const std::uint32_t index = next_.load(std::memory_order_relaxed);
    next_.store((index + 1) % kWords, std::memory_order_relaxed);
    const std::uint64_t word = (is_receive ? kIsReceive : 0) | static_cast<std::uint32_t>(comm);
    std::uint64_t unused = 0;
    if (!words_[index].compare_exchange_strong(unused, word)) return std::nullopt;
    return kKind | index;
  }
  static bool is_one(MPI_Request handle) {
    return (handle ^ kKind) < kWords && word_of(handle) != 0;
  }
  // Does nothing for any other handle.
  static void release(MPI_Request handle) {
    if (is_one(handle)) words_[handle ^ kKind].store(0, std::memory_order_relaxed);
  }

  static bool is_receive(MPI_Request handle) { return (word_of(handle) & kIsReceive) != 0; }
  static MPI_Comm communicator(MPI_Request handle) {
    return static_cast<MPI_Comm>(word_of(handle));
  }
  static void report(MPI_Request handle, MPI_Status* status) {
    fill(status, is_receive(handle) ? MPI_PROC_NULL : MPI_ANY_SOURCE, MPI_ANY_TAG, 0);
  }

 private:
  static constexpr std::uint32_t kWords = 256;
  // Other requests have both top bits set; see handle_table.h.
  static constexpr std::uint32_t kKind = 1U << 31 | MPI_REQUEST_NULL;
  static constexpr std::uint64_t kIsReceive = std::uint64_t{1} << 32;

  static std::uint64_t word_of(MPI_Request handle) {
    return words_[handle ^ kKind].load(std::memory_order_relaxed);
  }

  static inline constinit std::array<std::atomic<std::uint64_t>, kWords> words_{};
  static inline constinit std::atomic<std::uint32_t> next_ = 0;
};

}  // namespace sluice::mpi
