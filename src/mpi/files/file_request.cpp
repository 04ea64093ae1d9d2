#include "mpi/files/file_request.h"

#include "mpi/entry.h"
#include "mpi/objects/request/request.h"

namespace sluice::mpi {
namespace {

struct FileRequest {
  // False if there is more to do.
  bool advance() {
    int is_done = 0;
    try {
      operation.run_if_free([&] { return PMPI_Test(&romios_request, &is_done, &status); });
      if (!is_done) return false;
      if (party == Party::kAllRanks && operation.system_error() != 0) {
        file->unshared_error = operation.system_error();
      }
      operation.check();
    } catch (const std::exception&) {
      code = code_of_current_exception(name);
    }
    return true;
  }

  const char* name;
  std::shared_ptr<OpenFile> file;
  Party party;
  Ref<Datatype> type;
  FileOperation operation{file->name};
  MPI_Request romios_request = MPI_REQUEST_NULL;
  MPI_Request programs_request = MPI_REQUEST_NULL;
  MPI_Status status{};
  int code = MPI_SUCCESS;
};

int poll(void* state, MPI_Status* /*status*/) {
  auto& request = *static_cast<FileRequest*>(state);
  if (!request.advance()) return MPI_SUCCESS;
  // If the job has failed, the call that is polling reports it.
  Call call(request.name, Call::CheckLater());
  Request::complete_generalized(call, request.programs_request);
  return MPI_SUCCESS;
}

int query(void* state, MPI_Status* status) {
  const auto& request = *static_cast<FileRequest*>(state);
  if (request.code != MPI_SUCCESS) {
    return request.file->error_handler.get()->invoke_for_file(request.file->handle, request.code);
  }
  *status = request.status;
  return MPI_SUCCESS;
}

int destroy(void* state) {
  delete static_cast<FileRequest*>(state);
  return MPI_SUCCESS;
}

}  // namespace

MPI_Request start_file_request(const char* name, std::shared_ptr<OpenFile> file, Party party,
                               Ref<Datatype> type, FunctionRef<int(MPI_Request*)> start) {
  std::unique_ptr<FileRequest> request(
      new FileRequest{name, std::move(file), party, std::move(type)});
  request->operation.run([&] { return start(&request->romios_request); });
  if (request->operation.was_refused()) request->operation.check();

  Call call(name);
  request->programs_request = start_generalized_request(
      call, *request->file->ranks,
      {{.query = query, .free = destroy, .cancel = nullptr, .poll = poll}, request.get()});
  return request.release()->programs_request;  // destroy() deletes it
}

}  // namespace sluice::mpi
