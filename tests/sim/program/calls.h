// A program's point-to-point calls: each goes to the endpoint and into the ledger.
#pragma once

#include <list>
#include <memory>

#include "check/ledger.h"
#include "program/inbound.h"

namespace sluice::sim {

struct World;
class Rank;

class Calls {
 public:
  struct Send {
    MessageId id;
    UserMemory* memory;
    SendRequest request;
  };
  struct Receive {
    std::size_t entry;
    UserMemory* memory;
    bool is_doubtful = false;  // it may never match, and so must be cancelled
    bool was_claimed = false;
    ReceiveRequest request;
  };
  struct Claim {
    std::size_t entry;
    ClaimedMessage message;
  };

  Calls(World& world, Rank& rank, RankId self);

  Send& send(MessageId id);
  Receive& receive(const Pattern& pattern, std::uint64_t capacity);
  Receive& receive(const Claim& claim, std::uint64_t capacity);
  std::optional<Envelope> probe(const Pattern& pattern, WaitMode wait_mode);
  std::optional<Claim> claim(const Pattern& pattern, WaitMode wait_mode);
  void cancel(Send& send);
  void cancel(Receive& receive);

  // Records the requests that are done, and frees them as a program would.
  void collect();
  void check_no_late_writes() const;

  std::list<Send>& sends() { return sends_; }
  std::list<Receive>& receives() { return receives_; }
  Inbound& inbound() { return inbound_; }

 private:
  UserMemory& allocate(std::uint64_t bytes, bool guarded = false);
  std::size_t add_entry(const Pattern& pattern);
  Receive& add_receive(std::size_t entry, std::uint64_t capacity);
  void record(const Send& send);
  void record(const Receive& receive);
  void on_received(RankId receiver, const ReceiveRequest& receive, const ByteString& data);
  void end_call();

  World& world_;
  Rank& rank_;
  const RankId self_;
  Random random_;
  std::vector<ReceiveEntry>& entries_;
  std::list<UserMemory> memories_;
  std::list<Send> sends_;
  std::list<Receive> receives_;
  Inbound inbound_;
};

}  // namespace sluice::sim
