#include "program/calls.h"

#include "base/mark.h"
#include "engine/violation.h"
#include "program/program.h"
#include "world/world.h"

namespace sluice::sim {
namespace {

std::string describe(const Pattern& pattern) {
  return fmt::format("source {} context {} tag {}", pattern.source, pattern.context, pattern.tag);
}

std::string describe(const Envelope& envelope) {
  return fmt::format("{} with {} bytes", describe(exactly(envelope)), envelope.bytes);
}

}  // namespace

Calls::Calls(World& world, Rank& rank, RankId self)
    : world_(world),
      rank_(rank),
      self_(self),
      random_(world.random.fork()),
      entries_(world.ledger.receives[self]) {}

UserMemory& Calls::allocate(std::uint64_t bytes, bool guarded) {
  return memories_.emplace_back(bytes, random_.percent(world_.plan.scattered_percent), random_,
                                guarded);
}

// Now and then several requests are started in one call, as by MPI_Startall.
void Calls::end_call() {
  if (random_.percent(80)) rank_.end_call();
}

Calls::Send& Calls::send(MessageId id) {
  const PlannedMessage& message = world_.plan.messages[id];
  const Envelope& envelope = message.envelope;
  SIM_TRACE(world_.timeline, "rank {} starts message {} to {} in mode {}: {}", self_, id,
            message.destination, static_cast<int>(message.mode), describe(envelope));
  // A short blocking send may be copied at any time, since its call has yet to return. Guarding
  // takes system calls, so only some runs guard the other short ones.
  const bool is_short = envelope.bytes <= world_.scenario.max_payload;
  const bool guarded =
      !is_short || (message.mode != SendMode::kBlocking && mix(world_.seed) % 8 == 0);
  UserMemory& memory = allocate(envelope.bytes, guarded);
  memory.buffer().write(0, content_of(id, envelope.bytes));
  Send& send = sends_.emplace_back(
      Send{id,
           &memory,
           {message.destination, envelope.context, envelope.tag, memory.buffer(), message.mode}});
  world_.ledger.sends[id].started = world_.ledger.tick();
  rank_.endpoint().start(send.request);
  world_.ledger.sends[id].serial = send.request.message.serial;
  end_call();
  return send;
}

std::size_t Calls::add_entry(const Pattern& pattern) {
  entries_.push_back({.pattern = pattern, .posted = world_.ledger.tick()});
  return entries_.size() - 1;
}

Calls::Receive& Calls::add_receive(std::size_t entry, std::uint64_t capacity) {
  const Pattern& pattern = entries_[entry].pattern;
  SIM_TRACE(world_.timeline, "rank {} starts receive {} of up to {} bytes: {}", self_, entry,
            capacity, describe(pattern));
  entries_[entry].capacity = capacity;
  UserMemory& memory = allocate(capacity);
  return receives_.emplace_back(
      Receive{.entry = entry, .memory = &memory, .request = {pattern, memory.buffer()}});
}

Calls::Receive& Calls::receive(const Pattern& pattern, std::uint64_t capacity) {
  Receive& receive = add_receive(add_entry(pattern), capacity);
  inbound_.on_posted(pattern);
  rank_.endpoint().start(receive.request);
  end_call();
  return receive;
}

Calls::Receive& Calls::receive(const Claim& claim, std::uint64_t capacity) {
  Receive& receive = add_receive(claim.entry, capacity);
  receive.was_claimed = true;
  rank_.endpoint().start(receive.request, claim.message);
  end_call();
  return receive;
}

std::optional<Envelope> Calls::probe(const Pattern& pattern, WaitMode wait_mode) {
  const std::optional<Envelope> found = rank_.endpoint().probe(pattern, wait_mode);
  SIM_TRACE(world_.timeline, "rank {} probes {}: {}", self_, describe(pattern),
            found ? describe(*found) : "nothing");
  if (found) world_.ledger.probes[self_].push_back({pattern, world_.ledger.tick(), *found});
  return found;
}

std::optional<Calls::Claim> Calls::claim(const Pattern& pattern, WaitMode wait_mode) {
  const std::optional<ClaimedMessage> found = rank_.endpoint().claim(pattern, wait_mode);
  SIM_TRACE(world_.timeline, "rank {} claims {}: {}", self_, describe(pattern),
            found ? describe(found->envelope) : "nothing");
  if (!found) return std::nullopt;
  const std::size_t entry = add_entry(pattern);
  entries_[entry].envelope = found->envelope;
  inbound_.on_received(found->envelope);
  return Claim{entry, *found};
}

void Calls::cancel(Send& send) {
  SIM_TRACE(world_.timeline, "rank {} cancels message {}", self_, send.id);
  world_.ledger.sends[send.id].cancel_called = true;
  rank_.endpoint().cancel(send.request);
  end_call();
}

void Calls::cancel(Receive& receive) {
  SIM_TRACE(world_.timeline, "rank {} cancels receive {}", self_, receive.entry);
  receive.is_doubtful = false;
  entries_[receive.entry].cancel_called = world_.ledger.tick();
  if (!receive.request.done) rank_.endpoint().cancel(receive.request);
  end_call();
}

void Calls::collect() {
  const auto record_if_done = [this](const auto& call) {
    if (!call.request.done) return false;
    record(call);
    world_.outcome.on_step();
    SIM_EXPECT(call.memory->is_blank(), "P1: rank {} had memory outside a message written", self_);
    return true;
  };
  // A program may cancel a send that is done without its knowing, as a copied one is.
  sends_.remove_if([&](const Send& send) {
    const bool looks =
        world_.ledger.sends[send.id].cancel_called || !world_.plan.messages[send.id].cancels;
    return looks && record_if_done(send);
  });
  receives_.remove_if(record_if_done);
}

void Calls::record(const Send& send) {
  const SendRequest& request = send.request;
  SIM_TRACE(world_.timeline, "rank {} sees message {} {}", self_, send.id,
            request.cancelled ? "cancelled" : "done");
  SIM_EXPECT(!request.cancelled || world_.plan.messages[send.id].cancels,
             "P1: message {} was cancelled unasked", send.id);
  if (request.cancelled) SLUICE_MARK("sim: a send was cancelled");
  SendEntry& entry = world_.ledger.sends[send.id];
  entry.done = world_.ledger.tick();
  entry.cancelled = request.cancelled;
  rank_.rdma().expect_out_of_reach(request.data);
  if (GuardedPages* const pages = send.memory->pages()) {
    pages->open();
    SIM_EXPECT(!pages->was_touched_while_closed(),
               "P1: the buffer of message {} was read after it had been received", send.id);
  }
  send.memory->reclaim(request.data.bytes);
}

// A program may free a send's request, and unmap the buffer once it hears that the message has been
// received. That news may come by any way, so the buffer is closed at once.
void Calls::on_received(RankId receiver, const ReceiveRequest& receive, const ByteString& data) {
  constexpr std::size_t kTellingBytes = 8;
  for (const Send& send : sends_) {
    const SendRequest& request = send.request;
    if (request.done || request.destination != receiver || !send.memory->pages() ||
        request.data.bytes != receive.matched.bytes || request.tag != receive.matched.tag) {
      continue;
    }
    if (world_.ledger.sends[send.id].serial == 0) continue;  // it is frozen in the starting call
    const bool is_it =
        data.size() >= kTellingBytes
            ? data == content_of(send.id, data.size())
            : request.message.rendezvous && receive.id != 0 && receive.id == request.message.id;
    if (!is_it) continue;
    SLUICE_MARK("sim: a buffer was closed before its send was done");
    rank_.rdma().expect_no_read_of(request.data);
    return send.memory->pages()->close();
  }
}

void Calls::record(const Receive& receive) {
  const ReceiveRequest& request = receive.request;
  SIM_TRACE(world_.timeline, "rank {} sees receive {} done: {}", self_, receive.entry,
            request.cancelled ? "cancelled" : describe(request.matched));
  ReceiveEntry& entry = entries_[receive.entry];
  SIM_EXPECT(!request.cancelled || entry.cancel_called != kNotYet,
             "P1: receive {} of rank {} was cancelled unasked", receive.entry, self_);
  SIM_EXPECT(!receive.was_claimed || (exactly(entry.envelope) == exactly(request.matched) &&
                                      entry.envelope.bytes == request.matched.bytes),
             "P1: receive {} of rank {} did not get what it had claimed", receive.entry, self_);
  entry.done = world_.ledger.tick();
  entry.cancelled = request.cancelled;
  entry.envelope = request.matched;
  entry.id = request.id;
  entry.was_open_to_all = !receive.was_claimed && request.entry.pattern.source == kAnySource;
  const std::uint64_t bytes = request.cancelled ? 0 : request.matched.bytes;
  entry.data = receive.memory->reclaim(std::min(bytes, entry.capacity));
  if (!request.cancelled)
    world_.ranks[request.matched.source].program().calls().on_received(self_, request, entry.data);
  if (bytes > entry.capacity) SLUICE_MARK("sim: a message was truncated");
  if (request.cancelled) SLUICE_MARK("sim: a receive was cancelled");

  if (receive.was_claimed) return;
  inbound_.on_ended(entry.pattern);
  if (!request.cancelled) inbound_.on_received(request.matched);
}

void Calls::check_no_late_writes() const {
  SIM_EXPECT(std::ranges::all_of(memories_, &UserMemory::is_blank),
             "P1: a buffer of rank {} was written after its request was done", self_);
}

}  // namespace sluice::sim
