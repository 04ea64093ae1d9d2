#include "mpi/objects/request/request.h"

#include <deque>

#include "mpi/objects/request/attached_buffer.h"
#include "mpi/objects/request/message_balance.h"

namespace sluice::mpi {
namespace {

using OwnedTask = std::unique_ptr<RequestTask>;
using BothHalves = std::unique_ptr<SendAndReceive>;

class RequestPool {
 public:
  Request* find(MPI_Request handle) {
    const std::uint32_t index = index_of(MPI_REQUEST_NULL, handle);
    return index < by_index_.size() ? by_index_[index] : nullptr;
  }

  Request& take() {
    if (free_.empty()) return grow();
    Request& request = *free_.back();
    free_.pop_back();
    return request;
  }

  void put_back(Request& request) {
    // No sanitizer would notice, since the memory stays in the pool.
    if (const auto* send = std::get_if<SendRequest>(&request.work))
      SLUICE_CHECK(!send->is_linked());
    request.settle();
    request.work.emplace<std::monostate>();
    request.communicator = {};
    request.datatype = {};
    request.copies.reset();
    ++request.serial;
    request.is_persistent = request.is_active = request.was_seen_done = false;
    free_.push_back(&request);
  }

  // Sweeping only when the list has doubled keeps the cost for each request constant.
  void put_back_once_done(Request& request) {
    request.communicator = {};  // it will report no error, and MPI_Comm_free must not wait for it
    abandoned_.push_back(&request);
    if (abandoned_.size() >= next_sweep_) sweep();
  }

  void sweep() {
    std::erase_if(abandoned_, [&](Request* abandoned) {
      if (!abandoned->done()) return false;
      put_back(*abandoned);
      return true;
    });
    next_sweep_ = 2 * abandoned_.size() + 1;
  }

  std::size_t size() const { return by_index_.size(); }
  const Request& at(std::size_t index) const { return *by_index_[index]; }

 private:
  Request& grow() {
    if (by_index_.size() == kHandleIndices) fail(MPI_ERR_NO_MEM, "too many requests are pending");
    // Giving a request back must not fail, since its message has been sent or received by then.
    for (std::vector<Request*>* list : {&by_index_, &free_, &abandoned_}) {
      if (list->capacity() <= by_index_.size()) list->reserve(2 * by_index_.size() + 1);
      Request::by_index = by_index_;
    }
    Request& request = storage_.emplace_back();
    request.handle = handle_at(MPI_REQUEST_NULL, by_index_.size());
    by_index_.push_back(&request);
    Request::by_index = by_index_;
    return request;
  }

  std::deque<Request> storage_;
  std::vector<Request*> by_index_;
  std::vector<Request*> free_;
  std::vector<Request*> abandoned_;
  std::size_t next_sweep_ = 0;
};

inline RequestPool& pool() {
  static auto& instance = *new RequestPool;
  return instance;
}

// The answer from this rank itself takes a few trips through its inbox. Programs expect it to be
// there at once, as it is in libraries that have a shortcut for messages to oneself.
void cancel_send(Call& call, SendRequest& send) {
  if (send.destination == MPI_PROC_NULL) return;
  Endpoint& endpoint = call.endpoint();
  endpoint.cancel(send);
  const RankId self = runtime().rank();
  if (send.destination == self) call.wait([&] { return !endpoint.is_cancelling_to(self); });
}

// A program that polls by starting and cancelling receives makes no other call that would read its
// message from the inbox.
void cancel_receive(Call& call, ReceiveRequest& receive) {
  call.catch_up([&] { return receive.done; });
  if (!receive.done) call.endpoint().cancel(receive);
}

void cancel_buffered(Call& call, BufferedSend& buffered) {
  if (!buffered.sent) return;
  buffered.cancelling = true;
  cancel_send(call, *buffered.sent);
}

// A request that was freed while pending no longer knows its communicator, but its messages do.
bool is_pending_on(const Request& request, const Communicator& communicator) {
  if (!request.is_active || request.done()) return false;
  const ContextId context = communicator.context();
  const Request::Work& work = request.work;
  if (const auto* send = std::get_if<SendRequest>(&work)) return send->context == context;
  if (const auto* receive = std::get_if<ReceiveRequest>(&work)) {
    return receive->pattern.context == context;
  }
  if (const auto* both = std::get_if<BothHalves>(&work)) return (*both)->send.context == context;
  return request.communicator && &*request.communicator == &communicator;
}

}  // namespace

Request& Request::create(Call& /*call*/, Communicator& communicator) {
  Request& request = pool().take();
  request.is_held_by_program = true;
  request.communicator = communicator;
  return request;
}

Request* Request::for_null_peer(MPI_Request handle) {
  if (!NullPeerHandle::is_one(handle)) return nullptr;
  const auto finished = [](Work work) {
    return Request{.is_held_by_program = true,
                   .is_active = true,
                   .was_seen_done = true,
                   .communicator = Communicator::from(MPI_COMM_WORLD),
                   .work = std::move(work)};
  };
  // Never destroyed, since a program's exit handlers may still call MPI.
  alignas(Request) static std::byte place[2 * sizeof(Request)];
  static Request* const send =
      new (place) Request(finished(SendRequest{.destination = MPI_PROC_NULL, .done = true}));
  static Request* const receive =
      new (send + 1) Request(finished(ReceiveRequest{.done = true, .matched = kFromNobody}));
  return NullPeerHandle::is_receive(handle) ? receive : send;
}

void Request::release(Call& /*call*/) {
  if (handle == MPI_REQUEST_NULL) return;  // it is for a null peer
  const bool is_pending = is_active && !done();
  if (is_pending && std::holds_alternative<OwnedTask>(work)) {
    fail(MPI_ERR_REQUEST, "a pending collective cannot be freed");
  }
  is_held_by_program = false;
  if (!is_pending) return pool().put_back(*this);
  if (!generalized()) pool().put_back_once_done(*this);  // or complete_generalized() does
}

std::optional<GeneralizedRequest> Request::complete_generalized(Call& /*call*/,
                                                                MPI_Request handle) {
  Request* request = pool().find(handle);
  GeneralizedRequest* generalized = request ? request->generalized() : nullptr;
  if (!generalized) {
    fail(MPI_ERR_REQUEST, "{:#x} is not a generalized request", static_cast<unsigned>(handle));
  }
  generalized->is_complete = true;
  if (request->is_held_by_program) return std::nullopt;
  const GeneralizedRequest freed = *generalized;
  pool().put_back(*request);
  return freed;
}

void Request::release_abandoned(Call& /*call*/) { pool().sweep(); }

int Request::count_open_collectives(Call& /*call*/) {
  return std::ranges::count_if(by_index, [](const Request* each) {
    const auto* task = std::get_if<OwnedTask>(&each->work);
    return task && (*task)->is_collective() && each->is_active && !each->was_seen_done;
  });
}

void Request::wait_for_all_on(Call& call, const Communicator& communicator) {
  std::size_t index = 0;
  call.wait([&] {
    while (index < pool().size() && !is_pending_on(pool().at(index), communicator)) ++index;
    return index == pool().size();
  });
  pool().sweep();
}

void Request::start(Call& call) {
  if (copies) copies->copy_in();
  if (auto* receive = std::get_if<ReceiveRequest>(&work)) {
    if (receive->done) *receive = {receive->pattern, receive->buffer};
    prepare(call, *receive);
    mpi::start(call, *receive);
  } else if (auto* send = std::get_if<SendRequest>(&work)) {
    if (send->done) *send = {send->destination, send->context, send->tag, send->data, send->mode};
    prepare(call, *send);
    mpi::start(call, *send);
    MessageBalance::on_started(*send);
  } else if (auto* both = std::get_if<BothHalves>(&work)) {
    prepare(call, (*both)->receive);
    prepare(call, (*both)->send);
    mpi::start(call, (*both)->receive);
    mpi::start(call, (*both)->send);
    MessageBalance::on_started((*both)->send);
  } else if (auto* task = std::get_if<OwnedTask>(&work)) {
    (*task)->prepare_next_run(call);
    call.start(**task);
  } else {
    auto& buffered = std::get<BufferedSend>(work);
    buffered.cancelling = false;
    buffered.sent = buffer_for(call, *communicator).send(call, buffered.original);
  }
  is_active = is_missing_from_balance = true;
  was_seen_done = false;
}

void Request::on_start_refused() {
  if (auto* task = std::get_if<OwnedTask>(&work)) (*task)->on_start_refused();
}

void Request::cancel(Call& call) {
  if (std::holds_alternative<OwnedTask>(work)) {
    fail(MPI_ERR_REQUEST, "a collective cannot be cancelled");
  }
  if (std::holds_alternative<BothHalves>(work)) {
    fail(MPI_ERR_REQUEST, "a combined send and receive cannot be cancelled");
  }
  if (!is_active || was_seen_done) return;
  if (auto* send = std::get_if<SendRequest>(&work)) return cancel_send(call, *send);
  if (auto* buffered = std::get_if<BufferedSend>(&work)) return cancel_buffered(call, *buffered);
  if (!done()) cancel_receive(call, std::get<ReceiveRequest>(work));
}

void Request::settle() {
  if (!is_missing_from_balance) return;
  is_missing_from_balance = false;
  if (const auto* receive = std::get_if<ReceiveRequest>(&work)) {
    MessageBalance::on_ended(*receive);
  } else if (const auto* send = std::get_if<SendRequest>(&work)) {
    MessageBalance::on_ended(*send);
  } else if (const auto* both = std::get_if<BothHalves>(&work)) {
    MessageBalance::on_ended((*both)->receive);
  } else if (const auto* buffered = std::get_if<BufferedSend>(&work); buffered && buffered->sent) {
    MessageBalance::on_ended(*buffered->sent);
  }
}

void Request::report(MPI_Status* status) {
  settle();
  if (copies) copies->copy_out();
  if (const auto* receive = std::get_if<ReceiveRequest>(&work)) {
    return mpi::report(*communicator, *receive, status);
  }
  if (const auto* both = std::get_if<BothHalves>(&work)) {
    return mpi::report(*communicator, (*both)->receive, status);
  }
  const auto* send = std::get_if<SendRequest>(&work);
  if (const auto* buffered = std::get_if<BufferedSend>(&work)) send = buffered->sent.get();
  fill(status, MPI_ANY_SOURCE, MPI_ANY_TAG, 0, send && send->cancelled);
  if (const auto* task = std::get_if<OwnedTask>(&work)) (*task)->check_result();
}

MPI_Request start_generalized_request(Call& call, Communicator& communicator,
                                      const GeneralizedRequest& generalized) {
  Request& request = Request::create(call, communicator);
  request.work = generalized;
  request.is_active = true;
  return request.handle;
}

MPI_Request start_request_task(Call& call, Communicator& communicator, OwnedTask task) {
  Request& request = Request::create(call, communicator);
  RequestTask& started = *request.work.emplace<OwnedTask>(std::move(task));
  request.is_active = true;
  call.start(started);
  return request.handle;
}

MPI_Request keep_request_task(Call& call, Communicator& communicator, OwnedTask task) {
  Request& request = Request::create(call, communicator);
  request.work = std::move(task);
  request.is_persistent = true;
  return request.handle;
}

}  // namespace sluice::mpi
