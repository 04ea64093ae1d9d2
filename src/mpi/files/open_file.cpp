#include "mpi/files/open_file.h"

#include <mutex>
#include <unordered_map>

#include "base/scoped_value.h"
#include "mpi/entry.h"
#include "mpi/files/file_request.h"
#include "mpi/files/romio/library.h"

namespace sluice::mpi {
namespace {

struct Registry {
  Registry() {
    auto& no_file = files[MPI_FILE_NULL] = std::make_shared<OpenFile>();
    no_file->error_handler.set(ErrorHandler::from(MPI_ERRORS_RETURN));
  }

  std::mutex mutex;
  std::unordered_map<MPI_File, std::shared_ptr<OpenFile>> files;
};

Registry& registry() {
  static auto& instance = *new Registry;
  return instance;
}

// Not a duplicate, which would call the program's attribute callbacks.
Ref<Communicator> private_copy_of(MPI_Comm comm) {
  const ScopedValue unwinding(errors_unwind, true);
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Comm copy = MPI_COMM_NULL;
  PMPI_Comm_group(comm, &group);
  PMPI_Comm_create(comm, group, &copy);
  PMPI_Group_free(&group);
  PMPI_Comm_set_errhandler(copy, MPI_ERRORS_RETURN);
  Ref<Communicator> kept = Communicator::from(copy);
  kept->take_from_program(copy, MPI_ERR_COMM);
  return kept;
}

}  // namespace

std::shared_ptr<OpenFile> OpenFile::find(MPI_File handle) {
  const std::lock_guard lock(registry().mutex);
  const auto found = registry().files.find(handle);
  return found == registry().files.end() ? nullptr : found->second;
}

std::shared_ptr<OpenFile> OpenFile::from(MPI_File handle) {
  std::shared_ptr<OpenFile> file = handle == MPI_FILE_NULL ? nullptr : find(handle);
  if (file) return file;
  find_in_romio("PMPI_File_open");  // if ROMIO is missing, that is the better explanation
  fail(MPI_ERR_FILE, "{} is not an open file", static_cast<void*>(handle));
}

void OpenFile::add(MPI_File handle, std::string name, int mode, MPI_Comm opened_on) {
  auto file = std::make_shared<OpenFile>();
  file->handle = handle;
  file->name = std::move(name);
  file->error_handler.set(find(MPI_FILE_NULL)->error_handler.get());
  file->ranks = private_copy_of(opened_on);
  file->mode = mode;
  file->view.set(std::make_shared<View>(0, MPI_BYTE, MPI_BYTE, "native", false));
  MPI_Offset position = 0;  // which MPI_MODE_APPEND has moved
  file->run(Party::kOneRank, [&] { return SLUICE_ROMIO(File_get_position)(handle, &position); });
  file->pointer = position;
  const std::lock_guard lock(registry().mutex);
  registry().files[handle] = std::move(file);
}

void OpenFile::remove(MPI_File handle) {
  const std::lock_guard lock(registry().mutex);
  registry().files.erase(handle);
}

void OpenFile::run(Party party, FunctionRef<int()> work) {
  if (party == Party::kAllRanks) finish_pending_collectives(*this);
  FileOperation operation(name);
  operation.run(work);
  if (party == Party::kAllRanks) {
    operation.note_system_error(unshared_error.exchange(0));
    operation.share_system_error(ranks->handle());
  }
  operation.check();
}

void OpenFile::check_not_sequential() const {
  if (mode & MPI_MODE_SEQUENTIAL) {
    fail(MPI_ERR_UNSUPPORTED_OPERATION, "{}: it was opened for sequential access", name);
  }
}

int enter_file(const char* pmpi_name, MPI_File handle, FunctionRef<void()> body) {
  if (!is_running()) return enter(pmpi_name, [] {});
  std::shared_ptr<OpenFile> file = OpenFile::find(handle);
  if (!file) file = OpenFile::find(MPI_FILE_NULL);
  const Ref<ErrorHandler> handler = file->error_handler.get();  // which closing resets
  int code = MPI_SUCCESS;
  try {
    body();
    return MPI_SUCCESS;
  } catch (const std::exception&) {
    code = code_of_current_exception(pmpi_name + 1);
  }
  return handler->invoke_for_file(file->handle, code);
}

int pass_to_romio(const char* pmpi_name, MPI_File handle, Party party, FunctionRef<int()> work) {
  return enter_file(pmpi_name, handle, [&] { OpenFile::from(handle)->run(party, work); });
}

}  // namespace sluice::mpi
