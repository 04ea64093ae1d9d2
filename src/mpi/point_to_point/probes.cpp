// Looking at a message before receiving it.
#include "mpi/entry.h"
#include "mpi/objects/request/message_balance.h"
#include "mpi/objects/request/request.h"
#include "mpi/point_to_point/vain_polls.h"

namespace sluice::mpi {
namespace {

// What an MPI_Message stands for.
struct Message : Object<Message, MPI_MESSAGE_NULL> {
  explicit Message(Communicator& owner) : communicator(owner) {}

  Ref<Communicator> communicator;
  ClaimedMessage claimed;
};

void describe(const Communicator& comm, const Envelope& envelope, MPI_Status* status) {
  fill(status, source_of(comm, envelope), envelope.tag, envelope.bytes);
}

int probe(const char* function, WaitMode wait_mode, int source, int tag, MPI_Comm comm, int* flag,
          MPI_Status* status) {
  return enter(function, comm, [&](const char* name) {
    Communicator& communicator = Communicator::from(comm);
    const Pattern pattern = pattern_of(communicator, source, tag);
    required(flag, "flag") = 0;
    if (wait_mode == WaitMode::kTest && VainPolls::would_be_vain({.pattern = pattern})) return;
    const Ref<Communicator> kept = communicator;
    Call call(name);
    std::optional<Envelope> envelope;
    if (source == MPI_PROC_NULL) envelope = kFromNobody;
    *flag = call.until(wait_mode, [&] {
      if (!envelope) envelope = call.endpoint().probe(pattern, wait_mode);
      return envelope.has_value();
    });
    if (!*flag) return VainPolls::note(call, {.pattern = pattern});
    describe(communicator, *envelope, status);
  });
}

int claim(const char* function, WaitMode wait_mode, int source, int tag, MPI_Comm comm, int* flag,
          MPI_Message* handle, MPI_Status* status) {
  return enter(function, comm, [&](const char* name) {
    const Ref<Communicator> communicator = Communicator::from(comm);
    const Pattern pattern = pattern_of(*communicator, source, tag);
    required(flag, "flag") = 0;
    required(handle, "message") = MPI_MESSAGE_NULL;
    if (wait_mode == WaitMode::kTest && VainPolls::would_be_vain({.pattern = pattern})) return;
    Call call(name);
    if (source == MPI_PROC_NULL) {
      *flag = 1;
      *handle = MPI_MESSAGE_NO_PROC;
      return describe(*communicator, kFromNobody, status);
    }
    // It is made first, because a message that has been claimed cannot be put back.
    const Ref<Message> message = Message::create(*communicator);
    call.endpoint().prepare_claim();
    std::optional<ClaimedMessage> claimed;
    *flag = call.until(wait_mode, [&] {
      if (!claimed) claimed = call.endpoint().claim(pattern, wait_mode);
      return claimed.has_value();
    });
    if (!*flag) return VainPolls::note(call, {.pattern = pattern});
    message->claimed = *claimed;
    *handle = message->give_to_program();
    describe(*communicator, claimed->envelope, status);
  });
}

// The receive of a message that a matched probe returned.
class MatchedReceive {
 public:
  // Errors from here on are for `comm`.
  MatchedReceive(MPI_Message* handle, MPI_Comm& comm) : handle_(required(handle, "message")) {
    if (handle_ == MPI_MESSAGE_NO_PROC) return;
    Message* message = Message::find_created(handle_);
    if (!message) fail(MPI_ERR_REQUEST, "{:#x} is not a message", static_cast<unsigned>(handle_));
    message_ = *message;
    comm = message->communicator->handle();
  }

  Communicator& communicator() const {
    return message_ ? *message_->communicator : Communicator::from(MPI_COMM_WORLD);
  }

  void start(Call& call, ReceiveRequest& receive, const Buffer& buffer) {
    const Envelope& envelope = message_ ? message_->claimed.envelope : kFromNobody;
    receive = {{envelope.source, envelope.context, envelope.tag}, buffer};
    if (!message_) {
      handle_ = MPI_MESSAGE_NULL;
      return mpi::start(call, receive);
    }
    message_->take_from_program(handle_, MPI_ERR_REQUEST);
    call.endpoint().start(receive, message_->claimed);
  }

 private:
  MPI_Message& handle_;
  Ref<Message> message_;
};

int receive_matched(const char* function, void* address, MPI_Count count, MPI_Datatype datatype,
                    MPI_Message* message, MPI_Status* status) {
  MPI_Comm comm = MPI_COMM_WORLD;
  return enter(function, comm, [&](const char* name) {
    MatchedReceive matched(message, comm);
    const Ref<Datatype> type = Datatype::of_message(datatype, count);
    ReceiveRequest receive;
    const Buffer buffer = type->buffer(address, count);
    Call call(name);
    matched.start(call, receive, buffer);
    call.wait([&] { return receive.done; });
    MessageBalance::on_ended(receive);
    report(matched.communicator(), receive, status);
  });
}

int start_matched_receive(const char* function, void* address, MPI_Count count,
                          MPI_Datatype datatype, MPI_Message* message, MPI_Request* handle) {
  MPI_Comm comm = MPI_COMM_WORLD;
  return enter(function, comm, [&](const char* name) {
    MatchedReceive matched(message, comm);
    Datatype& type = Datatype::of_message(datatype, count);
    const Buffer buffer = type.buffer(address, count);
    required(handle, "request") = MPI_REQUEST_NULL;
    Call call(name);
    Request& request = Request::create(call, matched.communicator());
    request.datatype = type;
    matched.start(call, request.work.emplace<ReceiveRequest>(), buffer);
    request.is_active = request.is_missing_from_balance = true;
    *handle = request.handle;
  });
}

}  // namespace

SLUICE_MPI(Probe)(int source, int tag, MPI_Comm comm, MPI_Status* status) {
  int flag = 0;
  return probe(__func__, WaitMode::kWait, source, tag, comm, &flag, status);
}

SLUICE_MPI(Iprobe)(int source, int tag, MPI_Comm comm, int* flag, MPI_Status* status) {
  return probe(__func__, WaitMode::kTest, source, tag, comm, flag, status);
}

SLUICE_MPI(Mprobe)(int source, int tag, MPI_Comm comm, MPI_Message* message, MPI_Status* status) {
  int flag = 0;
  return claim(__func__, WaitMode::kWait, source, tag, comm, &flag, message, status);
}

SLUICE_MPI(Improbe)
(int source, int tag, MPI_Comm comm, int* flag, MPI_Message* message, MPI_Status* status) {
  return claim(__func__, WaitMode::kTest, source, tag, comm, flag, message, status);
}

SLUICE_MPI_AND_C(Mrecv,
                 (void* address, Count count, MPI_Datatype datatype, MPI_Message* message,
                  MPI_Status* status),
                 { return receive_matched(__func__, address, count, datatype, message, status); })

SLUICE_MPI_AND_C(
    Imrecv,
    (void* address, Count count, MPI_Datatype datatype, MPI_Message* message, MPI_Request* handle),
    { return start_matched_receive(__func__, address, count, datatype, message, handle); })

}  // namespace sluice::mpi
