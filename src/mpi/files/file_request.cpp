#include "mpi/files/file_request.h"

#include <algorithm>
#include <list>

#include "base/scoped_value.h"
#include "mpi/entry.h"
#include "mpi/objects/request/request.h"
#include "mpi/objects/request/status.h"

namespace sluice::mpi {
namespace {

// ROMIO's lock guards all of this, until `is_done` is set.
struct FileRequest {
  void start_now() {
    operation.run([&] { return transfer.start(party, &romios_request); });
    is_started = true;
    if (operation.was_refused()) operation.check();
  }

  void advance() {
    try {
      if (!is_started) start_now();
      int is_complete = 0;
      operation.run([&] { return PMPI_Test(&romios_request, &is_complete, MPI_STATUS_IGNORE); });
      if (!is_complete) return;
      if (party == Party::kAllRanks && operation.system_error() != 0) {
        file->unshared_error = operation.system_error();
      }
      operation.check();
      bytes = transfer.finish();
    } catch (const std::exception&) {
      code = code_of_current_exception(name);
    }
    is_done = true;
  }

  const char* name;
  std::shared_ptr<OpenFile> file;
  Party party;
  Transfer transfer;
  bool is_started = false;
  FileOperation operation{file->name};
  MPI_Request romios_request = MPI_REQUEST_NULL;
  MPI_Request programs_request = MPI_REQUEST_NULL;
  std::uint64_t bytes = 0;
  int code = MPI_SUCCESS;
  bool is_done = false;
};

// Of all files, oldest first. ROMIO's lock guards it.
std::list<FileRequest*>& pending_collectives() {
  static auto& instance = *new std::list<FileRequest*>;
  return instance;
}

// Another rank may be waiting for a different file's call than this one is, so all of them move.
void advance_collectives() {
  std::vector<const OpenFile*> busy_files;
  pending_collectives().remove_if([&](FileRequest* request) {
    if (std::ranges::count(busy_files, request->file.get()) > 0) return false;
    request->advance();
    if (!request->is_done) busy_files.push_back(request->file.get());
    return request->is_done;
  });
}

// A test must not wait for a thread that is stuck in the file system.
bool try_to_finish(FileRequest& request) {
  const std::unique_lock lock(romio_mutex(), std::try_to_lock);
  if (!lock) return false;
  request.party == Party::kAllRanks ? advance_collectives() : request.advance();
  return request.is_done;
}

int poll(void* state, MPI_Status* /*status*/) {
  auto& request = *static_cast<FileRequest*>(state);
  if (!try_to_finish(request)) return MPI_SUCCESS;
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
  set_outcome(*status, request.bytes, false);
  return MPI_SUCCESS;
}

int destroy(void* state) {
  delete static_cast<FileRequest*>(state);
  return MPI_SUCCESS;
}

struct Drain {
  const OpenFile& file;
  MPI_Request request = MPI_REQUEST_NULL;
};

int poll_drain(void* state, MPI_Status* /*status*/) {
  const auto& drain = *static_cast<Drain*>(state);
  const std::lock_guard lock(romio_mutex());
  advance_collectives();
  return has_pending_collectives(drain.file) ? MPI_SUCCESS : PMPI_Grequest_complete(drain.request);
}

}  // namespace

MPI_Request start_file_request(const char* name, std::shared_ptr<OpenFile> file, Party party,
                               Transfer transfer) {
  std::unique_ptr<FileRequest> request(
      new FileRequest{name, std::move(file), party, std::move(transfer)});
  const std::lock_guard lock(romio_mutex());
  if (party == Party::kOneRank || !has_pending_collectives(*request->file)) request->start_now();

  using EarlyFree = GeneralizedRequest::EarlyFree;
  Call call(name);
  request->programs_request = start_generalized_request(
      call, *request->file->ranks,
      {{.query = query, .free = destroy, .cancel = nullptr, .poll = poll},
       request.get(),
       party == Party::kOneRank ? EarlyFree::kWaits : EarlyFree::kRefused});
  if (party == Party::kAllRanks) pending_collectives().push_back(request.get());
  return request.release()->programs_request;  // destroy() deletes it
}

bool has_pending_collectives(const OpenFile& file) {
  const std::lock_guard lock(romio_mutex());
  return std::ranges::any_of(pending_collectives(),
                             [&](const FileRequest* other) { return other->file.get() == &file; });
}

void finish_pending_collectives(const OpenFile& file) {
  if (!has_pending_collectives(file)) return;
  const ScopedValue unwinding(errors_unwind, true);
  Drain drain{file};
  PMPIX_Grequest_start(nullptr, nullptr, nullptr, poll_drain, nullptr, &drain, &drain.request);
  PMPI_Wait(&drain.request, MPI_STATUS_IGNORE);
}

}  // namespace sluice::mpi
