// Runs one collective call on one rank.
#pragma once

#include <coroutine>
#include <utility>

#include "protocol/rank/collective/memory/block_pool.h"
#include "protocol/rank/collective/memory/blocks.h"
#include "protocol/rank/collective/memory/view.h"
#include "protocol/rank/collective/team.h"
#include "protocol/rank/endpoint.h"
#include "protocol/rank/root_registry.h"

namespace sluice::collective {

class CardSwap;
class Meeting;
class Operation;
class Transfers;

// An algorithm or a part of one: a coroutine whose first parameter is its Operation. It does
// nothing until it is awaited, or given to Operation::start.
class [[nodiscard]] Step {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct promise_type {
    promise_type(Operation& owner, const auto&...) : operation(owner) {}
    [[gnu::always_inline]] static void* operator new(std::size_t bytes, Operation& owner,
                                                     const auto&...) {
      return allocate_frame(bytes, owner);
    }
    static void operator delete(void* frame, std::size_t bytes);

    Step get_return_object() { return Step(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    std::suspend_always final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception();

    Operation& operation;
    Handle caller;
  };

  Step() = default;
  Step(Step&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Step& operator=(Step&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Step() {
    if (handle_) handle_.destroy();
  }

  // A default-constructed step has nothing to do.
  bool await_ready() const { return !handle_; }
  void await_suspend(Handle caller) const;
  void await_resume() const {}

 private:
  friend class Operation;
  explicit Step(Handle handle) : handle_(handle) {}
  static void* allocate_frame(std::size_t bytes, Operation& owner);

  Handle handle_;
};

// What the ranks' arguments disagreed about. The operation still runs to its end.
enum class Mismatch : std::uint8_t {
  kNone,
  kTooLong,     // more data came than this rank has room for
  kTooShort,    // less came than it expected, or a rank that forwards data met a mismatch
  kOtherStamp,  // a message had the right size, but its sender other lengths or calls
};

// A collective is many rounds of messages, and a nonblocking one must go on between MPI calls. So
// each algorithm is a coroutine, which stops wherever it waits for messages. An Operation holds one
// such coroutine, and resumes it.
//
// The MPI layer makes one for each collective call, and every member of a team must make its
// operations in the same order. The owner calls start() once. It then calls advance() whenever the
// endpoint has made progress, until done() is true. The operation calls the endpoint, so it may run
// only on a thread that may do that, which can be the progress thread.
//
// The team, the endpoint, the pool and the program's buffers are borrowed, and must outlive it. Its
// requests and scratch memory are its own, and the endpoint points into them. So an operation that
// has been advanced may be destroyed only when it is done, or when its endpoint will never be used
// again.
class Operation {
 public:
  // The listener hears of each send and receive that completes. Nothing else makes it ready.
  // A blocking operation has none, and is done before its rank makes the team's next.
  Operation(Team& team, Endpoint& endpoint, BlockPool& pool, CompletionListener* listener = nullptr)
      : Operation(team, team.next_operation(), endpoint, pool, listener) {
    if (team.seat()) join_line(*team.seat());
  }
  // For one of a series. Those run in any order, so they never meet.
  Operation(Team& team, Serial serial, Endpoint& endpoint, BlockPool& pool,
            CompletionListener* listener)
      : team_(&team), endpoint_(endpoint), pool_(pool), listener_(listener), serial_(serial) {}
  Operation(const Operation&) = delete;
  Operation& operator=(const Operation&) = delete;
  ~Operation() {
    if (visitor_.hook.linked) seat_->forget(visitor_);
  }

  // Takes one of the algorithms in collectives.h. Nothing is sent before advance().
  void start(Step algorithm);
  // For a length that all ranks must have in common, before the algorithm runs. Ranks with other
  // lengths cut and bundle their data otherwise, so a message of the expected size can still be the
  // wrong one. Each message therefore bears a stamp of these lengths, and its receiver compares it.
  void stamp_with(std::uint64_t bytes);
  void stamp_with(const Partition& blocks, int ranks);
  // For the root of a broadcast or scatter, before the first advance(). The algorithm then waits
  // for its claim, and has a mismatch if another rank is the root too.
  void claim_root();
  // Whether advance() would get anywhere.
  bool is_ready();
  // How many pending receives must complete before it is.
  int receives_missing() const;
  // Goes on until it has to wait. True if it got anywhere; the endpoint then needs a pump.
  // Throws std::bad_alloc, after which the operation may only be destroyed. If it has begun, that
  // frees requests which the endpoint still holds, so the endpoint may not be used again either.
  bool advance();
  // Whether it has started a send or a receive.
  bool has_begun() const { return has_begun_; }
  bool done() const { return !running_; }
  Mismatch mismatch() const { return mismatch_; }

  // For the algorithms.
  const Team& team() const { return *team_; }
  const Tuning& tuning() const { return team_->tuning(); }
  int self() const { return team_->self(); }
  int size() const { return team_->size(); }
  std::uint32_t number() const { return serial_.number; }
  bool is_blocking() const { return listener_ == nullptr; }
  BlockPool& pool() const { return pool_; }
  Bulletins& bulletins() const { return endpoint_.bulletins(); }
  PostOffice& post_office() const { return endpoint_.post_office(); }
  // Whether it may hold a Meeting of the whole team. That must be the first thing that it does, and
  // only once. The team's later meetings wait until it has done so, or has declined.
  bool can_meet() const { return can_meet_; }
  void decline_to_meet() {
    if (std::exchange(can_meet_, false)) seat_->leave_line(visitor_);
  }
  // Goes on among some of the members, under the same tag.
  void use_team(const Team& team) { team_ = &team; }
  // For two parts of an algorithm that run at once. It holds for transfers that start from now on.
  bool has_second_tag() const { return !Team::is_of_a_series(serial_.tag); }
  void switch_tags() {
    if (has_second_tag()) serial_.tag ^= static_cast<Tag>(Team::kSecondTags);
  }
  // For lengths that only the ranks of one part of the algorithm know. No transfer may be pending.
  Stamp stamp() const { return stamp_; }
  void restore_stamp(Stamp earlier) { stamp_ = earlier; }
  bool is_sound() const { return mismatch_ == Mismatch::kNone; }
  // The first mismatch is the one that counts, unless a later one tells which rank has more.
  void note(Mismatch mismatch) {
    const bool tells_more = mismatch_ == Mismatch::kOtherStamp && mismatch == Mismatch::kTooLong;
    if (is_sound() || tells_more) mismatch_ = mismatch;
  }
  void check_length(std::uint64_t bytes, std::uint64_t expected, bool may_be_short = false);
  // A rank's message to itself.
  void copy_own(const View& from, const View& to, bool may_be_short = false);

 private:
  friend class CardSwap;
  friend class Meeting;
  friend class Step;
  friend class Transfers;

  void join_line(Seat& seat);
  Seat& begin_meeting();
  Seat& begin_meeting(Seat& seat) {
    join_line(seat);
    return begin_meeting();
  }
  Tag tag() const { return serial_.tag; }
  // An empty message holds nothing that other lengths could misplace.
  Stamp stamp_for(std::uint64_t bytes) const { return bytes > 0 ? stamp_ : serial_.history; }

  const Team* team_;
  Endpoint& endpoint_;
  BlockPool& pool_;
  CompletionListener* listener_;
  Serial serial_;
  Stamp stamp_ = serial_.history;
  Mismatch mismatch_ = Mismatch::kNone;
  bool has_begun_ = false;
  bool can_meet_ = false;
  Seat* seat_ = nullptr;
  Seat::Visitor visitor_;
  std::optional<RootClaim> claim_;
  Step algorithm_;
  Step::Handle running_;          // the innermost step
  Transfers* awaited_ = nullptr;  // what it waits for
  const Mailbox* awaited_cards_ = nullptr;
};

inline void Step::await_suspend(Handle caller) const {
  handle_.promise().caller = caller;
  handle_.promise().operation.running_ = handle_;
}

}  // namespace sluice::collective
