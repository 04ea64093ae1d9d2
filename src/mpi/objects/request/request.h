// What an MPI_Request stands for. The runtime's lock guards every request, and the pool of them.
#pragma once

#include <optional>
#include <variant>

#include "mpi/objects/request/buffer_copies.h"
#include "mpi/objects/request/generalized_request.h"
#include "mpi/objects/request/null_peer.h"
#include "mpi/objects/request/request_task.h"
#include "mpi/objects/request/transfer.h"

namespace sluice::mpi {

// A send through the attached buffer. It is done as soon as it has started, or else as soon as the
// outcome of its cancel is known. Only a long message's send may outlive it, because the attached
// buffer shares that.
struct BufferedSend {
  SendRequest original;
  std::shared_ptr<SendRequest> sent = nullptr;  // of the message's copy in that buffer
  bool cancelling = false;
};

// Both halves of an MPI_Isendrecv. Request::datatype is that of the receive.
struct SendAndReceive {
  SendRequest send;
  ReceiveRequest receive;
  Ref<Datatype> send_type;
  std::unique_ptr<std::byte[]> copy =
      nullptr;  // of the outgoing data, if the receive overwrites it
};

struct Request {
  // The first is for a request that is back in the pool.
  using Work = std::variant<std::monostate, SendRequest, ReceiveRequest, BufferedSend,
                            std::unique_ptr<SendAndReceive>, std::unique_ptr<RequestTask>,
                            GeneralizedRequest>;

  // The Call is the proof that the lock is held.
  static Request& create(Call& call, Communicator& communicator);
  static Request& from(Call& call, MPI_Request handle) {
    Request* request = find(call, handle);
    if (!request) fail(MPI_ERR_REQUEST, "{:#x} is not a request", static_cast<unsigned>(handle));
    return *request;
  }
  // Null where from() would fail.
  static Request* find(Call& /*call*/, MPI_Request handle) {
    const std::uint32_t index = index_of(MPI_REQUEST_NULL, handle);
    if (index >= by_index.size()) [[unlikely]]
      return for_null_peer(handle);
    return by_index[index]->is_held_by_program ? by_index[index] : nullptr;
  }
  // One of two requests that stand for all NullPeerHandles, and never change. Null for any other.
  static Request* for_null_peer(MPI_Request handle);
  // Whose error handler hears of it, if the program names it by this handle.
  MPI_Comm blamed(MPI_Request given) const {
    return NullPeerHandle::is_one(given) ? NullPeerHandle::communicator(given)
                                         : communicator->handle();
  }
  // Frees it, or if it is pending, sees to it that it is freed some time after it is done.
  void release(Call& call);
  // Frees those that were released while pending, and are done by now.
  static void release_abandoned(Call& call);
  // Nonblocking and persistent ones whose end the program has not seen.
  static int count_open_collectives(Call& call);
  // Waits until the communicator's requests are done, whether or not they have been freed.
  static void wait_for_all_on(Call& call, const Communicator& communicator);

  // Null for a request of any other kind. Its callbacks are for the caller to run, without the
  // lock.
  GeneralizedRequest* generalized() { return std::get_if<GeneralizedRequest>(&work); }
  // If the program has freed it already, returns it, since its free callback is now due.
  static std::optional<GeneralizedRequest> complete_generalized(Call& call, MPI_Request handle);

  bool is_send_or_receive() const {
    return std::holds_alternative<SendRequest>(work) ||
           std::holds_alternative<ReceiveRequest>(work);
  }
  void start(Call& call);
  void on_start_refused();
  void cancel(Call& call);
  bool done() const {
    if (const auto* receive = std::get_if<ReceiveRequest>(&work)) return receive->done;
    if (const auto* send = std::get_if<SendRequest>(&work)) return send->done;
    if (const auto* buffered = std::get_if<BufferedSend>(&work)) {
      return !buffered->cancelling || buffered->sent->done || buffered->sent->cancel_came_too_late;
    }
    if (const auto* both = std::get_if<std::unique_ptr<SendAndReceive>>(&work)) {
      return (*both)->send.done && (*both)->receive.done;
    }
    if (const auto* own = std::get_if<GeneralizedRequest>(&work)) return own->is_complete;
    const auto* task = std::get_if<std::unique_ptr<RequestTask>>(&work);
    return !task || (*task)->done();
  }
  // Once it is done: fills the status, and then fails if the request did.
  void report(MPI_Status* status);
  // Enters its outcome into the MessageBalance, once for each start.
  void settle();

  // All that the pool has made. A wait looks up every handle that it is given, so this is at hand.
  static inline constinit std::span<Request* const> by_index;

  MPI_Request handle = MPI_REQUEST_NULL;
  bool is_held_by_program = false;
  bool is_persistent = false;
  bool is_active = false;      // started, and not yet completed by the program
  bool was_seen_done = false;  // by a call that reports so, which no cancel may undo
  bool is_missing_from_balance = false;
  std::uint64_t serial = 0;  // how many requests have had this handle before
  Ref<Communicator> communicator;
  Ref<Datatype> datatype;
  std::unique_ptr<BufferCopies> copies;  // mostly null
  Work work;
};

// Its errors go to the communicator's handler.
MPI_Request start_generalized_request(Call& call, Communicator& communicator,
                                      const GeneralizedRequest& generalized);

}  // namespace sluice::mpi
