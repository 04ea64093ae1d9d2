// The memory that a program lends for buffered sends. The runtime's lock guards it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "mpi/objects/process.h"

namespace sluice::mpi {

// A send is refused only if it and the messages that have not been received would exceed the
// buffer, counting MPI_BSEND_OVERHEAD for each. That is at least what the standard's model holds.
class AttachedBuffer {
 public:
  void attach(Call& call, Bytes memory);
  // Waits until every message has left it. Empty if none was attached.
  Bytes detach(Call& call);

  // Copies the message and starts to send the copy, or fails if there is no room.
  // The result is for cancelling it, and null if there is nobody to send to.
  std::shared_ptr<SendRequest> send(Call& call, const SendRequest& original);

 private:
  // The room of one message. The endpoint keeps an eager message there, state and all. For a long
  // one it holds only the data, and long_sends_ has the request.
  struct Parcel {
    std::byte* begin;
    RankId destination;
    std::uint32_t eager_size;  // with the overhead; 0 for a long message
  };
  // One for which there was room enough, but not in one piece.
  struct Overflow {
    Parcel parcel;
    std::unique_ptr<std::byte[]> memory;
  };

  std::size_t size_of(const Parcel& parcel) const;
  bool has_left(const Parcel& parcel) const;
  bool forget_if_left(const Parcel& parcel);
  std::byte* find_gap(std::size_t size);
  std::size_t bytes_in_use();
  bool make_room(Call& call, std::size_t size);

  std::optional<Bytes> memory_;
  // In the order in which one meets them when going round the buffer from next_.
  std::deque<Parcel> parcels_;
  std::byte* next_ = nullptr;
  std::deque<Overflow> overflows_;
  std::map<const std::byte*, std::shared_ptr<SendRequest>> long_sends_;
};

AttachedBuffer& attached_buffer();

}  // namespace sluice::mpi
