// The side of one-sided communication that asks: it turns operations into batches of commands.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "protocol/rank/endpoint.h"
#include "protocol/rank/onesided/wire.h"

namespace sluice::onesided {

// What an origin knows of one window. The atomics may be read without the endpoint's lock.
struct Account {
  WindowId window = 0;
  std::atomic<int> batches = 0;           // open or unanswered
  std::atomic<bool> has_refusal = false;  // of an operation with no Completion; the owner clears it
};

// Follows an operation until its buffers are the caller's again.
struct Completion {
  CompletionListener* listener = nullptr;
  std::size_t loans = 0;  // it is complete when all of it has been issued and this is 0
  Verdict verdict = Verdict::kDone;
};

struct Operation {
  RankId target = 0;
  Verb verb = Verb::kAccess;  // the origin itself chooses kTransfer
  LockKind lock = LockKind::kShared;
  Action action = {};
  bool is_atomic = false;
  bool is_local = false;  // the target is on this machine
  std::uint64_t start = 0;
  std::uint64_t bytes = 0;                 // more than 0 in an access
  const Scattering* scattering = nullptr;  // null: contiguous
  // These may be in use until the operation is complete.
  Buffer operand = {};
  Buffer result = {};
  std::shared_ptr<const void> layouts = nullptr;  // keeps theirs alive
  Completion* completion = nullptr;

  std::uint64_t issued = 0;  // the origin's own
};

// A message for each small operation would be slow, and would have no bound. So operations are
// copied into a fixed number of batches, each for one window and target, and each answered by one
// reply. A batch leaves at once if none is on its way to that target. Otherwise it fills until that
// one is answered, or until it is full or somebody waits for it.
//
// Operations on the same bytes take effect in the order in which they were issued. The standard
// asks that only of accumulates, but programs rely on it for puts and gets too.
//
// Use it under the same lock as the endpoint, and pump that afterwards. Nothing here blocks, or
// allocates once the channel to the target exists. Call advance() after the listener has been told.
class Origin {
 public:
  Origin(Endpoint& endpoint, const Limits& limits, CompletionListener* listener);

  // False if it has to wait. Then call it again, with the same object, once may_go_on().
  [[nodiscard]] bool issue(Account& account, Operation& operation);
  bool may_go_on(const Account& account, const Operation& operation) const;
  // Whether the target will accept or refuse it as a whole.
  bool is_one_command(const Operation& operation) const;

  // Stands for the operations that were issued before it.
  struct Mark {
    const Account* account;
    RankId target;  // or kAnySource, for all
    std::uint64_t serial;
  };
  enum class Milestone : std::uint8_t {
    kOrdered,   // no later command can take effect before them
    kReturned,  // their buffers are the caller's again
    kDone,      // they have taken effect
  };
  // Sends the open batches.
  Mark send_all(const Account& account, RankId target);
  bool has_reached(const Mark& mark, Milestone milestone) const;

  // One with an operation that has not been answered, if there is any.
  const Account* busy_account() { return in_use_.empty() ? nullptr : in_use_.front()->account; }

  // Handles the replies. True if there were any. Throws ProtocolViolation.
  bool advance();

 private:
  // A command whose caller awaits its verdict.
  struct Loan {
    std::size_t verdict_at;  // in the reply
    Buffer result;
    std::uint64_t offset;  // in the result
    std::uint64_t bytes;
    std::shared_ptr<const void> layouts;
    Completion* completion;
  };
  struct Batch {
    ListHook<Batch> hook;
    std::uint32_t number = 0;
    std::unique_ptr<std::byte[]> memory;  // for the commands, and then the reply
    Account* account = nullptr;
    RankId target = 0;
    std::uint64_t serial = 0;
    bool is_open = false;
    Cursor commands;
    Cursor reply_room;
    std::vector<Loan> loans;
    SendRequest send;
    ReceiveRequest reply;
    SendRequest put;
    ReceiveRequest get;
    const bool* transfer_is_done = nullptr;  // of one of those two, if it has a transfer
    std::uint64_t transfer_start = 0;        // in the window
    std::uint64_t transfer_end = 0;

    bool is_for(const Account* window, RankId rank) const {
      return account == window && (rank == kAnySource || rank == target);
    }
  };
  using Batches = IntrusiveList<Batch, &Batch::hook>;

  std::size_t least_transfer(const Operation& operation) const {
    return operation.is_local ? limits_.least_local_transfer : limits_.least_transfer;
  }
  bool is_transfer(const Operation& operation) const;
  bool would_overtake(const Operation& operation, const Batch& earlier) const;
  Batch& open_batch(Account& account, RankId target, bool is_local);
  Batch* oldest(const Account* account, RankId target) const;
  bool add_command(Batch& batch, Operation& operation);
  std::uint64_t bytes_that_fit(const Batch& batch, const Operation& operation) const;
  void start_transfer(Batch& batch, const Operation& operation);
  void send(Batch& batch);
  void settle(Batch& batch);

  Endpoint& endpoint_;
  const Limits limits_;
  CompletionListener* const listener_;
  std::vector<Batch> batches_;
  Batches free_;
  Batches in_use_;  // oldest first
  std::uint64_t serial_ = 0;
};

}  // namespace sluice::onesided
