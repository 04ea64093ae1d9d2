#include "mpi/objects/request/attached_buffer.h"

namespace sluice::mpi {

AttachedBuffer& attached_buffer() {
  static auto& instance = *new AttachedBuffer;
  return instance;
}

void AttachedBuffer::attach(Call& /*call*/, Bytes memory) {
  if (memory_) fail(MPI_ERR_BUFFER, "a buffer is attached already");
  memory_ = memory;
}

Bytes AttachedBuffer::detach(Call& call) {
  call.wait([&] {
    while (!parcels_.empty() && parcels_.front().send->done) parcels_.pop_front();
    return parcels_.empty();
  });
  return std::exchange(memory_, std::nullopt).value_or(Bytes());
}

std::shared_ptr<SendRequest> AttachedBuffer::send(Call& call, const SendRequest& original) {
  if (original.destination == MPI_PROC_NULL) return nullptr;
  if (!memory_) fail(MPI_ERR_BUFFER, "no buffer is attached");
  const std::size_t bytes = original.data.bytes;
  const std::size_t needed = bytes + MPI_BSEND_OVERHEAD;
  Parcel* parcel = place_last(needed);
  if (!parcel) parcel = place_in_first_gap(needed);
  if (!parcel) {
    call.test([] { return false; });  // acknowledgements may be waiting to be read
    if (memory_) parcel = place_in_first_gap(needed);
  }
  if (!parcel) fail(MPI_ERR_BUFFER, "the attached buffer has no room for {} more bytes", needed);

  const Bytes copy = memory_->subspan(parcel->begin, bytes);
  original.data.read(0, copy);
  *parcel->send = {original.destination, original.context, original.tag, {copy.data(), bytes}};
  call.endpoint().start(*parcel->send);
  return parcel->send;
}

// The usual case, in constant time.
AttachedBuffer::Parcel* AttachedBuffer::place_last(std::size_t bytes) {
  while (!parcels_.empty() && parcels_.front().send->done) parcels_.pop_front();
  while (!parcels_.empty() && parcels_.back().send->done) parcels_.pop_back();
  const std::size_t begin = parcels_.empty() ? 0 : parcels_.back().end;
  if (bytes > memory_->size() - begin) return nullptr;
  return &parcels_.emplace_back(Parcel{begin, begin + bytes});
}

AttachedBuffer::Parcel* AttachedBuffer::place_in_first_gap(std::size_t bytes) {
  parcels_.remove_if([](const Parcel& parcel) { return parcel.send->done; });
  std::size_t begin = 0;
  for (auto next = parcels_.begin(); next != parcels_.end(); ++next) {
    if (bytes <= next->begin - begin) return &*parcels_.insert(next, {begin, begin + bytes});
    begin = next->end;
  }
  return place_last(bytes);
}

}  // namespace sluice::mpi
