#include "mpi/files/file_request.h"

#include "mpi/entry.h"
#include "mpi/objects/request/request.h"

namespace sluice::mpi {
namespace {

// The worker has it until it is complete. Then a thread of the program reports it and destroys it.
struct FileRequest {
  void run() {
    try {
      CollectiveFileCall collective_call(name, file->ranks());
      party == Party::kAllRanks ? file->two_phase.run(collective_call, &access)
                                : access.run_alone(file->disk, file->atomic_mode);
    } catch (const std::exception&) {
      code = code_of_current_exception(name);
    }
    // If the job has failed, the call that waits for this reports it.
    Call call(name, Call::CheckLater());
    Request::complete_generalized(call, handle);
  }

  const char* name;
  std::shared_ptr<OpenFile> file;
  Party party;
  Access access;
  OpenFile::Advance advance;
  MPI_Request handle = MPI_REQUEST_NULL;
  int code = MPI_SUCCESS;
};

int query(void* state, MPI_Status* status) {
  auto& request = *static_cast<FileRequest*>(state);
  if (request.code != MPI_SUCCESS) {
    request.file->take_back(request.name, std::exchange(request.advance, {}));
    return request.file->error_handler.get()->invoke_for_file(request.file->handle(), request.code);
  }
  set_outcome(*status, request.access.buffer_bytes_done(), false);
  return MPI_SUCCESS;
}

int destroy(void* state) {
  delete static_cast<FileRequest*>(state);
  return MPI_SUCCESS;
}

}  // namespace

MPI_Request start_file_request(const char* name, OpenFile& file, Party party, Access access,
                               const OpenFile::Advance& advance) {
  using Freeing = GeneralizedRequest::Freeing;
  const bool is_collective = party == Party::kAllRanks;
  access.prepare_for_background();
  std::unique_ptr<FileRequest> request(
      new FileRequest{name, OpenFile::find(file.handle()), party, std::move(access), advance});
  {
    Call call(name);
    request->handle =
        start_generalized_request(call, file.ranks(),
                                  {{.query = query, .free = destroy},
                                   request.get(),
                                   is_collective ? Freeing::kRefused : Freeing::kWaits});
  }
  Worker& worker = is_collective ? file.collective_worker : file.independent_worker;
  worker.add(name, [started = request.get()] { started->run(); });
  return request.release()->handle;  // destroy() deletes it
}

void start_failed_collective(OpenFile& file, CollectiveFileCall& call) {
  // Copies of an Error share their text, in a way that TSan takes for a race.
  const Error& error = *call.own_error();
  try {
    file.collective_worker.add(
        call.name(), [&file, name = call.name(), error_class = error.error_class,
                      text = std::string(error.what())] {
          try {
            CollectiveFileCall collective_call(name, file.ranks());
            collective_call.attempt([&] { throw Error(error_class, text); });
            file.two_phase.run(collective_call, nullptr);
          } catch (const std::exception&) {  // the program has been told already
          }
        });
  } catch (const std::bad_alloc&) {
    file.collective_worker.wait_until_idle(call.name());
    file.two_phase.run(call, nullptr);
  }
}

}  // namespace sluice::mpi
