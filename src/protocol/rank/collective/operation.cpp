#include "protocol/rank/collective/operation.h"

#include <exception>
#include <new>

#include "protocol/rank/collective/stamp.h"
#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/postcard/mailbox.h"

namespace sluice::collective {

// A frame is followed by the address of its pool.
void* Step::allocate_frame(std::size_t bytes, Operation& owner) {
  BlockPool* const pool = &owner.pool();
  std::byte* const frame = pool->take(bytes + sizeof(BlockPool*));
  std::memcpy(frame + bytes, &pool, sizeof(BlockPool*));
  return frame;
}

void Step::promise_type::operator delete(void* frame, std::size_t bytes) {
  BlockPool* pool = nullptr;
  std::memcpy(&pool, static_cast<std::byte*>(frame) + bytes, sizeof(BlockPool*));
  pool->give_back(static_cast<std::byte*>(frame), bytes + sizeof(BlockPool*));
}

void Step::promise_type::unhandled_exception() {
  try {
    throw;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    std::terminate();  // nobody is ready for any other, such as one from a user's operation
  }
}

void Operation::start(Step algorithm) {
  SLUICE_CHECK(done());
  algorithm_ = std::move(algorithm);
  running_ = algorithm_.handle_;
}

void Operation::stamp_with(std::uint64_t bytes) { stamp_ = stamped(stamp_, bytes); }

void Operation::stamp_with(const Partition& blocks, int ranks) {
  for (int rank = 0; rank < (blocks.is_uniform() ? 1 : ranks); ++rank) {
    stamp_with(blocks.bytes(rank));
  }
}

void Operation::join_line(Seat& seat) {
  const std::uint32_t limit = tuning().run_ahead;
  visitor_ = {listener_, number(), number() % limit == limit - 1};
  seat_ = &seat;
  seat.join_line(visitor_);
  can_meet_ = true;
}

Seat& Operation::begin_meeting() {
  SLUICE_CHECK(can_meet_);
  can_meet_ = false;
  endpoint_.on_meeting();
  return *seat_;
}

void Operation::claim_root() {
  claim_ = {team_->job_rank(0), team_->context(), tag(), number(), serial_.history, listener_};
}

bool Operation::is_ready() {
  if (claim_ && has_begun_) return claim_->done;
  // A note is seen before any message that follows it, which then finds its receive posted.
  if (visitor_.is_waiting) return seat_->is_waiting_for(visitor_) && seat_->look(false);
  if (awaited_cards_) return !awaited_cards_->is_waiting();
  return running_ && (!awaited_ || awaited_->wait_is_over());
}

int Operation::receives_missing() const {
  if (awaited_cards_) return awaited_cards_->cards_missing();
  return awaited_ ? awaited_->receives_missing() : 0;
}

bool Operation::advance() {
  if (claim_ && !has_begun_) {
    endpoint_.start(*claim_);
    has_begun_ = !claim_->done;
    if (has_begun_) return true;
  }
  if (!is_ready()) return false;
  if (claim_ && std::exchange(claim_, std::nullopt)->is_refused) note(Mismatch::kOtherStamp);
  do {
    awaited_ = nullptr;
    awaited_cards_ = nullptr;
    const Step::Handle step = running_;
    step.resume();
    if (step.done()) running_ = step.promise().caller;
  } while (is_ready());
  decline_to_meet();
  if (done()) algorithm_ = Step();
  return true;
}

void Operation::copy_own(const View& from, const View& to, bool may_be_short) {
  check_length(from.bytes(), to.bytes(), may_be_short);
  const std::uint64_t bytes = std::min(from.bytes(), to.bytes());
  copy(from.part(0, bytes), to.part(0, bytes));
}

void Operation::check_length(std::uint64_t bytes, std::uint64_t expected, bool may_be_short) {
  if (bytes > expected) note(Mismatch::kTooLong);
  if (bytes < expected && !may_be_short) note(Mismatch::kTooShort);
}

}  // namespace sluice::collective
