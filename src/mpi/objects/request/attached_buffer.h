// The memory that a program lends for buffered sends. The runtime's lock guards it.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <utility>

#include "mpi/objects/process.h"

namespace sluice::mpi {

class AttachedBuffer {
 public:
  void attach(Call& call, Bytes memory);
  // Waits until every message has left it. Empty if none was attached.
  Bytes detach(Call& call);

  // Copies the message and starts to send the copy, or fails if there is no room.
  // The result is for cancelling it, and null if there is nobody to send to.
  std::shared_ptr<SendRequest> send(Call& call, const SendRequest& original);

 private:
  // Each takes MPI_BSEND_OVERHEAD more than its message, which bounds how many there can be.
  struct Parcel {
    std::size_t begin;
    std::size_t end;
    std::shared_ptr<SendRequest> send = std::make_shared<SendRequest>();
  };

  Parcel* place_last(std::size_t bytes);
  Parcel* place_in_first_gap(std::size_t bytes);

  std::optional<Bytes> memory_;
  std::list<Parcel> parcels_;  // in order of address
};

AttachedBuffer& attached_buffer();

}  // namespace sluice::mpi
