// One rank's end of all its channels: everything between an MPI call and a packet.
#pragma once

#include <memory>
#include <optional>

#include "base/function_ref.h"
#include "protocol/common/endpoint_status.h"
#include "protocol/common/pool_pressure.h"
#include "protocol/common/rank_counters.h"
#include "protocol/rank/base/port.h"
#include "protocol/rank/base/requests.h"
#include "protocol/rank/bulletin/bulletins.h"
#include "protocol/rank/channel/endpoint_config.h"

namespace sluice {

class PostOffice;

struct RootClaim;

// MPI lets any rank send to any other at any time, but a receiver has only a fixed pool for the
// messages that it has not asked for yet. An Endpoint keeps MPI's matching and order within that
// pool. It does no I/O: packets and the time reach it through calls and through its Port, so the
// simulator runs the very code that a real rank does.
//
// Who calls it. Each rank has one. The MPI layer and the collectives start, cancel and probe. The
// rank's Engine brings the packets and the end of a recovery, and pumps.
//
// In what order. The caller repeats these steps, and none of them blocks.
//   1. It makes any number of calls, and passes in the packets that have arrived. Those from one
//      peer must come exactly once and in the order in which they were sent.
//   2. It calls pump(). Most packets are only noted as due in step 1, and leave here.
//   3. It looks at the `done` fields of its requests. If pump() returned true, it goes round again.
//   4. Otherwise it may sleep until a packet arrives, until the port has room again if has_output()
//      is true, or until deadline().
// Peers depend on these steps even while this rank's program computes, so the progress thread takes
// them over then.
//
// On which thread. Any thread may call, but only one at a time: in a real rank that is whoever
// holds the Engine's mutex. The Port and the requests' listeners are called from inside these
// methods, and must not call back.
//
// Who owns the buffers. The caller owns each request and its buffer. It must not move or free
// either, nor write to the buffer, until the request is done. A send may be done at once, because
// its data was copied to the send area. A packet's payload is only read during on_packet(). The
// port, the pool, the send area and whatever else the config points to must outlive the endpoint.
//
// When it fails. A peer that breaks the protocol causes a ProtocolViolation. The caller must then
// fail the job, because the pending requests may never complete. If memory runs out, only prepare()
// throws. Elsewhere a message could be left half sent or half matched, so the config's
// on_out_of_memory ends the job.
class Endpoint {
 public:
  Endpoint(const EndpointConfig& config, Port& port);
  ~Endpoint();

  // Takes the memory that starting this request next would need, or throws std::bad_alloc and has
  // no effect. It is for a caller that could still return an error.
  void prepare(const SendRequest& send);
  void prepare(const ReceiveRequest& receive);
  void prepare_claim();
  void start(SendRequest& send);
  void start(ReceiveRequest& receive);

  // The outcome is settled without help from the peer's program. A send that is done may become
  // pending again, but its data is not read any more.
  void cancel(SendRequest& send);
  void cancel(ReceiveRequest& receive);
  // Whether some cancel of a send to this rank still awaits that rank's answer.
  bool is_cancelling_to(RankId destination);
  // Once is_flushed() holds for the result, this endpoint has let go of every message of the
  // program's that the destination had received by now. That needs no help from its program.
  std::uint32_t flush(RankId destination);
  bool is_flushed(RankId destination, std::uint32_t number);
  // No more requests will be started. When every rank may_end(), all the receives that could be
  // matched are done. Until then, each must go on serving the others.
  void finalize();
  bool may_end() const;
  // As in Port.

  // What a receive would get now. Repeated calls come to see messages that senders still hold.
  // A caller that waits must repeat the call until it succeeds, but may sleep in between.
  std::optional<Envelope> probe(const Pattern& pattern, WaitMode wait_mode = WaitMode::kTest);
  // Like probe, but the message is set aside for the receive that is started with it.
  std::optional<ClaimedMessage> claim(const Pattern& pattern, WaitMode wait_mode = WaitMode::kTest);
  void start(ReceiveRequest& receive, const ClaimedMessage& message);

  // While one of these has a waiter, the caller must poll them too, or have it ask for a nudge.
  Bulletins& bulletins() { return bulletins_; }
  const Bulletins& bulletins() const { return bulletins_; }
  void on_meeting();
  PostOffice& post_office();
  void start(RootClaim& claim);

  // Throws ProtocolViolation.
  void on_packet(const PacketHeader& header, ConstBytes payload);
  void on_recovered();
  // Takes the packets that have come over the fabric, as the caller does those of its inbox. True
  // if anything happened. Throws ProtocolViolation.
  bool read_fabric(FunctionRef<bool()> has_enough);

  // Sends what is due, as far as the port has room, which may complete requests and answer
  // probes. True if it did anything: a waiting caller must then look again before it sleeps.
  // Throws ProtocolViolation.
  bool pump();
  bool has_output() const;
  // Whether pump() has nothing to do, apart from the paths for large messages between machines.
  bool is_at_rest() const;
  // When pump() is due even if nothing has arrived, so that a frozen sender is not waited for.
  Time deadline() const;
  Time now() const;  // by the port's clock
  PoolPressure pressure(bool program_is_away) const;

  RankCounters counters() const;
  std::uint64_t messages_delivered() const;  // one of those, quickly
  std::uint64_t sends_started() const;
  std::uint64_t packets_received() const;
  // A hint of where the next packet will come from: the source of the only posted receive that
  // names one, if that is for a short message. Otherwise kNobody.
  RankId only_awaited_source() const;
  // For status(): the program waits for a lock at this rank.
  void note_awaited(RankId peer);
  // Finding the peers takes a walk over all channels.
  EndpointStatus status(bool with_peers) const;
  // The most that the pool has held since this was last called.
  std::uint64_t take_recent_pool_peak();

 private:
  struct Parts;

  bool send_what_is_due();

  std::unique_ptr<Parts> parts_;
  Bulletins bulletins_;
};

}  // namespace sluice
