#include "mpi/objects/request/attached_buffer.h"

#include <algorithm>

#include "mpi/objects/request/message_balance.h"

namespace sluice::mpi {
namespace {

static_assert(alignof(OutgoingMessage) - 1 + sizeof(OutgoingMessage) <= MPI_BSEND_OVERHEAD);

OutgoingMessage* head_of(std::byte* parcel) {
  const std::size_t padding = -reinterpret_cast<std::uintptr_t>(parcel) % alignof(OutgoingMessage);
  return reinterpret_cast<OutgoingMessage*>(parcel + padding);
}

}  // namespace

const std::shared_ptr<AttachedBuffer>& process_buffer() {
  static auto& instance = *new std::shared_ptr(std::make_shared<AttachedBuffer>());
  return instance;
}

AttachedBuffer& buffer_for(Call& /*call*/, const Communicator& communicator) {
  const auto& own = communicator.attached_buffer;
  return own && own->is_attached() ? *own : *process_buffer();
}

void AttachedBuffer::attach(Call& /*call*/, Bytes memory) {
  if (memory_) fail(MPI_ERR_BUFFER, "a buffer is attached already");
  memory_ = memory;
  is_freed_ = false;
}

bool AttachedBuffer::do_without(Call& /*call*/, const void* memory) {
  if (!memory_ || memory_->data() != memory) return true;
  forget_oldest_that_left();
  is_freed_ = parcels_.empty();
  return is_freed_;
}

Bytes AttachedBuffer::detach(Call& call) {
  call.wait([&] {
    forget_oldest_that_left();
    return parcels_.empty() && overflows_.empty();
  });
  return std::exchange(memory_, std::nullopt).value_or(Bytes());
}

bool AttachedBuffer::have_left(std::uint64_t first_messages) {
  forget_oldest_that_left();
  const auto is_awaited = [&](const Parcel& parcel) {
    return parcel.number < first_messages && !has_left(parcel);
  };
  return std::ranges::none_of(parcels_, is_awaited) &&
         std::ranges::none_of(overflows_, is_awaited, &Overflow::parcel);
}

void AttachedBuffer::forget_oldest_that_left() {
  while (!parcels_.empty() && forget_if_left(parcels_.front())) parcels_.pop_front();
  while (!overflows_.empty() && forget_if_left(overflows_.front().parcel)) overflows_.pop_front();
}

std::shared_ptr<SendRequest> AttachedBuffer::send(Call& call, const SendRequest& original) {
  if (original.destination == MPI_PROC_NULL) return nullptr;
  if (!memory_) fail(MPI_ERR_BUFFER, "no buffer is attached");
  const std::size_t bytes = original.data.bytes;
  const std::size_t size = bytes + MPI_BSEND_OVERHEAD;
  if (!make_room(call, size)) {
    fail(MPI_ERR_BUFFER, "the attached buffer has no room for {} more bytes", size);
  }

  // Whatever may find no memory comes before the start, and leaves no parcel in use.
  auto send = std::make_shared<SendRequest>(original);
  call.endpoint().prepare(*send);
  std::byte* begin = is_automatic() ? nullptr : find_gap(size);
  std::unique_ptr<std::byte[]> overflow;
  if (!begin) {
    overflow = std::make_unique_for_overwrite<std::byte[]>(size);
    begin = overflow.get();
  }
  new (head_of(begin)) OutgoingMessage{.place = OutgoingMessage::Place::kFinished};
  Parcel* parcel = nullptr;
  const Parcel unused{begin, original.destination, MPI_BSEND_OVERHEAD, messages_++};
  if (overflow) {
    parcel = &overflows_.emplace_back(Overflow{unused, std::move(overflow)}).parcel;
  } else {
    parcel = &parcels_.emplace_back(unused);
    next_ = begin + size;
  }

  if (bytes <= kMaxPayload) {
    parcel->eager_size = size;
    send->room_for_copy = head_of(begin);
  } else {
    long_sends_.emplace(begin, send);
    parcel->eager_size = 0;
    original.data.read(0, {begin, bytes});
    send->data = {begin, bytes};
    send->is_buffered = true;
  }
  call.endpoint().start(*send);
  MessageBalance::on_started(*send);
  return send;
}

// Word that a message has been received may be slower than the program's own, for example after a
// recovery. So before it gives up, this has all the receivers tell what they know.
bool AttachedBuffer::make_room(Call& call, std::size_t size) {
  if (is_automatic()) {
    // Sweeping only when the list has doubled keeps the cost for each message constant.
    forget_oldest_that_left();
    if (overflows_.size() < next_sweep_) return true;
    forget_overflows_that_left();
    next_sweep_ = 2 * overflows_.size();
    return true;
  }
  const auto has_room = [&] {
    return memory_ && (find_gap(size) || bytes_in_use() + size <= memory_->size());
  };
  if (size > memory_->size()) return false;
  if (has_room()) return true;
  std::map<RankId, std::uint32_t> flushes;
  const auto flush = [&](const Parcel& parcel) {
    const auto [entry, is_new] = flushes.try_emplace(parcel.destination);
    if (is_new) entry->second = call.endpoint().flush(parcel.destination);
  };
  for (const Parcel& parcel : parcels_) flush(parcel);
  for (const Overflow& overflow : overflows_) flush(overflow.parcel);
  call.wait([&] {
    for (; !flushes.empty(); flushes.erase(flushes.begin())) {
      const auto [destination, number] = *flushes.begin();
      if (!call.endpoint().is_flushed(destination, number)) break;
    }
    // One receiver's answer may be enough, so a frozen one must not hold up the rest.
    return flushes.empty() || (memory_ && find_gap(size));
  });
  return has_room();
}

// Behind the newest message, or else at the start, as in the standard's model. Where the model
// would give up, this goes on round the buffer.
std::byte* AttachedBuffer::find_gap(std::size_t size) {
  if (is_freed_) return nullptr;
  std::byte* const start = memory_->data();
  std::byte* const end = start + memory_->size();
  for (std::size_t steps = parcels_.size() + 2; steps > 0; --steps) {
    while (!parcels_.empty() && forget_if_left(parcels_.front())) parcels_.pop_front();
    if (parcels_.empty()) return size <= memory_->size() ? next_ = start : nullptr;
    const Parcel ahead = parcels_.front();
    const bool is_past_all = ahead.begin < next_;
    // A generous buffer would otherwise be walked from end to end, and never be in the cache.
    const bool has_drifted =
        is_past_all && std::cmp_greater(ahead.begin - start, 2 * (next_ - ahead.begin + size));
    if (has_drifted) return next_ = start;
    if (std::cmp_less_equal(size, (is_past_all ? end : ahead.begin) - next_)) return next_;
    if (is_past_all) {
      next_ = start;
    } else {
      parcels_.push_back(ahead);
      parcels_.pop_front();
      next_ = ahead.begin + size_of(ahead);
    }
  }
  return nullptr;
}

void AttachedBuffer::forget_overflows_that_left() {
  std::erase_if(overflows_, [&](const Overflow& each) { return forget_if_left(each.parcel); });
}

std::size_t AttachedBuffer::bytes_in_use() {
  forget_overflows_that_left();
  std::size_t bytes = 0;
  for (const Parcel& parcel : parcels_) bytes += has_left(parcel) ? 0 : size_of(parcel);
  for (const Overflow& overflow : overflows_) bytes += size_of(overflow.parcel);
  return bytes;
}

std::size_t AttachedBuffer::size_of(const Parcel& parcel) const {
  if (parcel.eager_size != 0) return parcel.eager_size;
  return long_sends_.at(parcel.begin)->data.bytes + MPI_BSEND_OVERHEAD;
}

bool AttachedBuffer::has_left(const Parcel& parcel) const {
  if (parcel.eager_size == 0) return long_sends_.at(parcel.begin)->done;
  return head_of(parcel.begin)->place == OutgoingMessage::Place::kFinished;
}

// If this is true, the caller must drop the parcel.
bool AttachedBuffer::forget_if_left(const Parcel& parcel) {
  if (!has_left(parcel)) return false;
  if (parcel.eager_size == 0) long_sends_.erase(parcel.begin);
  return true;
}

}  // namespace sluice::mpi
