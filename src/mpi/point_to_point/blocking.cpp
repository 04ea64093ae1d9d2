// Blocking sends and receives. Their requests live on the stack. They
// hold references only because another thread may free the communicator or the datatype.
#include "mpi/entry.h"
#include "mpi/objects/request/attached_buffer.h"
#include "mpi/objects/request/message_balance.h"

namespace sluice::mpi {
namespace {

int send_and_wait(const char* function, const void* data, MPI_Count count, MPI_Datatype datatype,
                  int destination, int tag, MPI_Comm comm, SendMode mode) {
  return enter(function, comm, [&](const char* name) {
    const Communicator& communicator = Communicator::from(comm);
    const Ref<Datatype> type = Datatype::of_message(datatype, count);
    SendRequest send = send_of(communicator, destination, tag, type->buffer(data, count), mode);
    Call call(name);
    prepare(call, send);
    start(call, send);
    MessageBalance::on_started(send);
    if (!send.done) call.wait([&] { return send.done; });
  });
}

void receive_and_wait(Call& call, ReceiveRequest& receive) {
  start(call, receive);
  if (!receive.done) call.wait([&] { return receive.done; });
}

// For a receive into memory that a pending send is still reading.
void receive_through_a_copy(Call& call, ReceiveRequest& receive, const SendRequest& send,
                            std::byte* copy) {
  const Buffer target = receive.buffer;
  receive.buffer = {copy, target.bytes};
  start(call, receive);
  call.wait([&] { return send.done && receive.done; });
  target.write(0, {copy, std::min(receive.matched.bytes, target.bytes)});
}

int send_buffered(const char* function, const void* data, MPI_Count count, MPI_Datatype datatype,
                  int destination, int tag, MPI_Comm comm) {
  return enter(function, comm, [&](const char* name) {
    const Communicator& communicator = Communicator::from(comm);
    const Ref<Datatype> type = Datatype::of_message(datatype, count);
    const SendRequest send =
        send_of(communicator, destination, tag, type->buffer(data, count), SendMode::kNonblocking);
    Call call(name);
    buffer_for(call, communicator).send(call, send);
  });
}

int receive_message(const char* function, void* buffer, MPI_Count count, MPI_Datatype datatype,
                    int source, int tag, MPI_Comm comm, MPI_Status* status) {
  return enter(function, comm, [&](const char* name) {
    const Ref<Communicator> communicator = Communicator::from(comm);
    const Ref<Datatype> type = Datatype::of_message(datatype, count);
    ReceiveRequest receive{pattern_of(*communicator, source, tag), type->buffer(buffer, count)};
    Call call(name);
    prepare(call, receive);
    receive_and_wait(call, receive);
    MessageBalance::on_ended(receive);
    report(*communicator, receive, status);
  });
}

int send_and_receive(const char* function, const void* data, MPI_Count send_count,
                     MPI_Datatype send_datatype, int destination, int send_tag, void* buffer,
                     MPI_Count receive_count, MPI_Datatype receive_datatype, int source,
                     int receive_tag, MPI_Comm comm, MPI_Status* status) {
  return enter(function, comm, [&](const char* name) {
    const Ref<Communicator> communicator = Communicator::from(comm);
    const Ref<Datatype> send_type = Datatype::of_message(send_datatype, send_count);
    const Ref<Datatype> receive_type = Datatype::of_message(receive_datatype, receive_count);
    SendRequest send = send_of(*communicator, destination, send_tag,
                               send_type->buffer(data, send_count), SendMode::kBlocking);
    ReceiveRequest receive{pattern_of(*communicator, source, receive_tag),
                           receive_type->buffer(buffer, receive_count)};
    Call call(name);
    prepare(call, receive);
    prepare(call, send);
    start(call, receive);
    start(call, send);
    MessageBalance::on_started(send);
    call.wait([&] { return send.done && receive.done; });
    MessageBalance::on_ended(receive);
    report(*communicator, receive, status);
  });
}

int send_and_replace(const char* function, void* buffer, MPI_Count count, MPI_Datatype datatype,
                     int destination, int send_tag, int source, int receive_tag, MPI_Comm comm,
                     MPI_Status* status) {
  return enter(function, comm, [&](const char* name) {
    const Ref<Communicator> communicator = Communicator::from(comm);
    const Ref<Datatype> type = Datatype::of_message(datatype, count);
    const Buffer data = type->buffer(buffer, count);
    SendRequest send = send_of(*communicator, destination, send_tag, data, SendMode::kBlocking);
    ReceiveRequest receive{pattern_of(*communicator, source, receive_tag), data};
    // Once the send has started, it is too late to fail. The memory is touched only if it is
    // needed.
    std::unique_ptr<std::byte[]> copy;
    if (source != MPI_PROC_NULL && destination != MPI_PROC_NULL) {
      copy = std::make_unique_for_overwrite<std::byte[]>(data.bytes);
    }
    Call call(name);
    prepare(call, receive);
    prepare(call, send);
    start(call, send);
    MessageBalance::on_started(send);
    const auto is_sent = [&] { return send.done; };
    if (source == MPI_PROC_NULL) call.wait(is_sent);
    if (send.done || call.test(is_sent)) {
      receive_and_wait(call, receive);
    } else {
      receive_through_a_copy(call, receive, send, copy.get());
    }
    MessageBalance::on_ended(receive);
    report(*communicator, receive, status);
  });
}

}  // namespace

SLUICE_MPI_AND_C(Send,
                 (const void* data, Count count, MPI_Datatype type, int destination, int tag,
                  MPI_Comm comm),
                 {
                   return send_and_wait(__func__, data, count, type, destination, tag, comm,
                                        SendMode::kBlocking);
                 })

SLUICE_MPI_AND_C(Rsend,
                 (const void* data, Count count, MPI_Datatype type, int destination, int tag,
                  MPI_Comm comm),
                 {
                   return send_and_wait(__func__, data, count, type, destination, tag, comm,
                                        SendMode::kBlocking);
                 })

SLUICE_MPI_AND_C(Ssend,
                 (const void* data, Count count, MPI_Datatype type, int destination, int tag,
                  MPI_Comm comm),
                 {
                   return send_and_wait(__func__, data, count, type, destination, tag, comm,
                                        SendMode::kSynchronous);
                 })

SLUICE_MPI_AND_C(Bsend,
                 (const void* data, Count count, MPI_Datatype datatype, int destination, int tag,
                  MPI_Comm comm),
                 { return send_buffered(__func__, data, count, datatype, destination, tag, comm); })

SLUICE_MPI_AND_C(Recv,
                 (void* buffer, Count count, MPI_Datatype datatype, int source, int tag,
                  MPI_Comm comm, MPI_Status* status),
                 {
                   return receive_message(__func__, buffer, count, datatype, source, tag, comm,
                                          status);
                 })

SLUICE_MPI_AND_C(Sendrecv,
                 (const void* data, Count send_count, MPI_Datatype send_datatype, int destination,
                  int send_tag, void* buffer, Count receive_count, MPI_Datatype receive_datatype,
                  int source, int receive_tag, MPI_Comm comm, MPI_Status* status),
                 {
                   return send_and_receive(__func__, data, send_count, send_datatype, destination,
                                           send_tag, buffer, receive_count, receive_datatype,
                                           source, receive_tag, comm, status);
                 })

SLUICE_MPI_AND_C(Sendrecv_replace,
                 (void* buffer, Count count, MPI_Datatype datatype, int destination, int send_tag,
                  int source, int receive_tag, MPI_Comm comm, MPI_Status* status),
                 {
                   return send_and_replace(__func__, buffer, count, datatype, destination, send_tag,
                                           source, receive_tag, comm, status);
                 })

}  // namespace sluice::mpi
