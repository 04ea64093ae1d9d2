// Attaching, flushing and detaching the memory for buffered sends: the process's, and that of a
// communicator.
#include "mpi/entry.h"
#include "mpi/gpu/driver.h"
#include "mpi/objects/request/attached_buffer.h"
#include "mpi/objects/request/request.h"

namespace sluice::mpi {
namespace {

// Nothing stands for the process.
using Owner = std::optional<MPI_Comm>;
using SharedBuffer = std::shared_ptr<AttachedBuffer>;

template <class Body>
int with_buffer(const char* function, Owner owner, const Body& body) {
  const MPI_Comm comm = owner.value_or(MPI_COMM_WORLD);
  return enter(function, comm, [&](const char* name) {
    const Ref<Communicator> communicator = Communicator::from(comm);
    Call call(name);
    SharedBuffer& own = communicator->attached_buffer;
    if (owner && !own) own = std::make_shared<AttachedBuffer>();
    body(call, owner ? own : process_buffer());
  });
}

int attach(const char* function, Owner owner, void* memory, MPI_Count size) {
  if (memory == MPI_BUFFER_AUTOMATIC) size = 0;
  return with_buffer(function, owner, [&](Call& call, const SharedBuffer& buffer) {
    if (size < 0) fail(MPI_ERR_ARG, "size {} is negative", size);
    if (!memory && size > 0) fail(MPI_ERR_BUFFER, "the buffer is a null pointer");
    gpu::refuse_device_memory(memory, size, "the buffer for buffered sends");
    buffer->attach(call, {static_cast<std::byte*>(memory), static_cast<std::size_t>(size)});
  });
}

template <class Count>
int detach(const char* function, Owner owner, void* address, Count* size) {
  return with_buffer(function, owner, [&](Call& call, const SharedBuffer& buffer) {
    void*& start = required(static_cast<void**>(address), "address");
    required(size, "size");
    const Bytes memory = buffer->detach(call);
    start = memory.data();
    store_or_undefined(*size, memory.size());
  });
}

int flush(const char* function, Owner owner) {
  return with_buffer(function, owner, [](Call& call, const SharedBuffer& buffer) {
    const std::uint64_t messages = buffer->messages_so_far();
    call.wait([&] { return buffer->have_left(messages); });
  });
}

// Nothing announces that a message has left its buffer, so tests and waits poll this request.
struct PendingFlush {
  static int poll(void* state, MPI_Status* /*status*/) {
    const auto& flush = *static_cast<PendingFlush*>(state);
    Call call("MPI_Buffer_iflush", Call::CheckLater());
    if (flush.buffer->have_left(flush.messages)) Request::complete_generalized(call, flush.request);
    return MPI_SUCCESS;
  }
  static int free(void* state) {
    delete static_cast<PendingFlush*>(state);
    return MPI_SUCCESS;
  }

  SharedBuffer buffer;
  std::uint64_t messages;
  MPI_Request request = MPI_REQUEST_NULL;
};

int start_flush(const char* function, Owner owner, MPI_Request* request) {
  return with_buffer(function, owner, [&](Call& call, const SharedBuffer& buffer) {
    required(request, "request");
    auto flush = std::make_unique<PendingFlush>(PendingFlush{buffer, buffer->messages_so_far()});
    const GeneralizedRequest polled({.free = PendingFlush::free, .poll = PendingFlush::poll},
                                    flush.get());
    flush->request =
        start_generalized_request(call, Communicator::from(owner.value_or(MPI_COMM_WORLD)), polled);
    *request = flush.release()->request;
  });
}

}  // namespace

SLUICE_MPI_AND_C(Buffer_attach, (void* buffer, Count size),
                 { return attach(__func__, std::nullopt, buffer, size); })

SLUICE_MPI_AND_C(Buffer_detach, (void* address, Count* size),
                 { return detach(__func__, std::nullopt, address, size); })

SLUICE_MPI(Buffer_flush)() { return flush(__func__, std::nullopt); }

SLUICE_MPI(Buffer_iflush)(MPI_Request* request) {
  return start_flush(__func__, std::nullopt, request);
}

SLUICE_MPI_AND_C(Comm_attach_buffer, (MPI_Comm comm, void* buffer, Count size),
                 { return attach(__func__, comm, buffer, size); })

SLUICE_MPI_AND_C(Comm_detach_buffer, (MPI_Comm comm, void* address, Count* size),
                 { return detach(__func__, comm, address, size); })

SLUICE_MPI(Comm_flush_buffer)(MPI_Comm comm) { return flush(__func__, comm); }

SLUICE_MPI(Comm_iflush_buffer)(MPI_Comm comm, MPI_Request* request) {
  return start_flush(__func__, comm, request);
}

}  // namespace sluice::mpi
