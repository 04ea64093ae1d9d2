#include "mpi/files/open_file.h"

#include <fcntl.h>

#include <bit>

#include "mpi/communicators/communicators.h"
#include "mpi/files/opening.h"
#include "mpi/objects/error/error_codes.h"
#include "mpi/reductions/float_environment.h"

namespace sluice::mpi {
namespace {

// A handle is a small number, which is also the file's handle in Fortran. None is used twice, so a
// closed file's is never taken for another's.
struct Registry {
  std::mutex mutex;
  std::map<MPI_File, std::shared_ptr<OpenFile>> files;
  std::uintptr_t last_number = 0;
};

Registry& registry() {
  static auto& instance = *new Registry;
  return instance;
}

void check_mode(int mode) {
  const int access = mode & (MPI_MODE_RDONLY | MPI_MODE_WRONLY | MPI_MODE_RDWR);
  if (!std::has_single_bit(static_cast<unsigned>(access))) {
    fail(MPI_ERR_AMODE, "the mode needs one of MPI_MODE_RDONLY, MPI_MODE_WRONLY and MPI_MODE_RDWR");
  }
  if (access == MPI_MODE_RDONLY && (mode & (MPI_MODE_CREATE | MPI_MODE_EXCL)) != 0) {
    fail(MPI_ERR_AMODE, "MPI_MODE_RDONLY cannot go with MPI_MODE_CREATE or MPI_MODE_EXCL");
  }
  if (access == MPI_MODE_RDWR && (mode & MPI_MODE_SEQUENTIAL) != 0) {
    fail(MPI_ERR_AMODE, "MPI_MODE_RDWR cannot go with MPI_MODE_SEQUENTIAL");
  }
}

int access_flag_for(int mode) {
  if ((mode & MPI_MODE_RDWR) != 0) return O_RDWR;
  return (mode & MPI_MODE_WRONLY) != 0 ? O_WRONLY : O_RDONLY;
}

// The error handler of a file's communicator, which hears of what fails in a wait or a test for the
// file's requests. A request's own error has been through the file's handler already.
void pass_on_job_failure(MPI_Comm* ranks, int* code, ...) {
  if (*code != kJobFailedCode) return;
  std::shared_ptr<OpenFile> owner;
  {
    const std::lock_guard lock(registry().mutex);
    for (const auto& [handle, file] : registry().files) {
      if (file->ranks().handle() == *ranks) owner = file;
    }
  }
  if (owner) owner->error_handler.get()->invoke_for_file(owner->handle(), *code);
}

int run_for_handler(const char* pmpi_name, MPI_File handle, Guarded<Ref<ErrorHandler>>& handler,
                    FunctionRef<void(const char*)> body) {
  int code = MPI_SUCCESS;
  try {
    const FloatEnvironment defaults;  // the C++ library grows a path in floating point
    body(pmpi_name + 1);
    return MPI_SUCCESS;
  } catch (const std::exception&) {
    code = code_of_current_exception(pmpi_name + 1);
  }
  return handler.get()->invoke_for_file(handle, code);
}

}  // namespace

OpenFile::OpenFile(Ref<Communicator> ranks, std::string_view name, int mode)
    : disk(name, access_flag_for(mode)),
      atomic_mode(disk, *ranks),
      ranks_(std::move(ranks)),
      mode_(mode) {
  Datatype& bytes = Datatype::from(MPI_BYTE);
  place_.view = std::make_shared<FileView>(0, bytes, bytes, "native", true);
  ranks_->error_handler.set(ErrorHandler::create(pass_on_job_failure));
  error_handler.set(default_file_error_handler().get());
}

void OpenFile::open(const char* call, Communicator& parent, const char* name, int mode,
                    MPI_Info info, MPI_File* handle) {
  const auto take_part = [&] { take_part_in_open(call, parent, name, mode, info, handle); };
  if (parent.size() == 1) return take_part();
  // There is no agreement before the file has its communicator, nor after it has its handle.
  CollectiveFileCall(call, parent).run_or_fail_job(take_part);
}

void OpenFile::take_part_in_open(const char* call, Communicator& parent, const char* name, int mode,
                                 MPI_Info info, MPI_File* handle) {
  std::shared_ptr<OpenFile> file;
  record_constructor(call, parent, [&] {
    parent.check_intra();
    // Not a duplicate, which would call the program's attribute callbacks.
    file = std::make_shared<OpenFile>(derive_communicator(call, parent, parent.group()),
                                      name ? name : "", mode);
  });
  CollectiveFileCall collective_call(call, file->ranks());
  collective_call.attempt([&] {
    required(name, "name");
    required(handle, "file");
    check_mode(mode);
    Info::check(info);
  });
  collective_call.agree_that_all_gave(mode, "modes");
  file->two_phase.update_hints(collective_call, info);
  file->place_.position = open_on_all_ranks(collective_call, *file);

  const std::lock_guard lock(registry().mutex);
  file->handle_ = reinterpret_cast<MPI_File>(++registry().last_number);
  registry().files[file->handle_] = file;
  *handle = file->handle_;
}

// The handle is closed even if the file system or the job fails, unless the job fails while a
// worker is busy. That worker may be stuck in the file system, and still needs the file.
void OpenFile::close(const char* call, MPI_File& handle) {
  for (Worker* worker : {&collective_worker, &independent_worker}) worker->stop(call);
  {
    const std::lock_guard lock(registry().mutex);
    registry().files.erase(std::exchange(handle, MPI_FILE_NULL));
  }
  CollectiveFileCall collective_call(call, ranks());
  const bool deletes = has_mode(MPI_MODE_DELETE_ON_CLOSE) && collective_call.is_first_rank();
  collective_call.attempt([&] {
    if (!has_mode(MPI_MODE_DELETE_ON_CLOSE)) disk.sync();
    if (deletes && disk.is_at(disk.path()) == false) {
      fail(MPI_ERR_NO_SUCH_FILE, "{} is now another file, and was not deleted", disk.path());
    }
    disk.close();
  });
  try {
    shared_pointer->position(collective_call);  // it agrees, and fails if the pointer has split
  } catch (const Error&) {
    remove_hidden_files();
    throw;
  }
  collective_call.attempt([&] {
    remove_hidden_files();
    if (deletes) DiskFile::remove(disk.path());
  });
  collective_call.agree();
}

// Not when the job has failed, since a rank that has not yet heard may still use them.
void OpenFile::remove_hidden_files() {
  shared_pointer->remove_hidden_file();
  atomic_mode.remove_hidden_file();
}

// In MPICH it never waits for the other ranks, and there are programs that rely on that. So it
// waits only if it must, which is when an aggregator has written another rank's data.
void OpenFile::sync(const char* call) {
  CollectiveFileCall collective_call = begin_change(call);
  const auto sync_own = [&] {
    disk.sync();
    shared_pointer->check(call);
  };
  if (!two_phase.has_unsynced_writes()) return sync_own();
  collective_call.attempt(sync_own);
  collective_call.agree();
  two_phase.note_that_all_have_synced();
}

std::shared_ptr<OpenFile> OpenFile::find(MPI_File handle) {
  const std::lock_guard lock(registry().mutex);
  const auto found = registry().files.find(handle);
  return found == registry().files.end() ? nullptr : found->second;
}

// No other thread may be in a call by now, so the registry needs no lock.
void OpenFile::stop_all_workers(const char* call) {
  for (const auto& [handle, file] : registry().files) {
    for (Worker* worker : {&file->collective_worker, &file->independent_worker}) worker->stop(call);
  }
}

void OpenFile::remove_what_all_opens_made() {
  for (const auto& [handle, file] : registry().files) {
    file->shared_pointer->remove_what_the_open_made();
  }
}

void OpenFile::check_allows(Direction direction) const {
  if (direction == Direction::kWrite && has_mode(MPI_MODE_RDONLY)) {
    fail(MPI_ERR_READ_ONLY, "{} is open for reading only", disk.path());
  }
  if (direction == Direction::kRead && has_mode(MPI_MODE_WRONLY)) {
    fail(MPI_ERR_ACCESS, "{} is open for writing only", disk.path());
  }
}

void OpenFile::check_not_sequential() const {
  if (!has_mode(MPI_MODE_SEQUENTIAL)) return;
  fail(MPI_ERR_UNSUPPORTED_OPERATION, "{} is open with MPI_MODE_SEQUENTIAL", disk.path());
}

// MPI wants none to be pending in the calls that use this, but MPICH lets that pass.
void OpenFile::finish_pending_calls(const char* call) {
  for (Worker* worker : {&collective_worker, &independent_worker}) worker->wait_until_idle(call);
}

CollectiveFileCall OpenFile::begin_change(const char* call) {
  finish_pending_calls(call);
  return {call, ranks()};
}

OpenFile::Place OpenFile::place() const {
  const std::lock_guard lock(place_mutex_);
  return place_;
}

void OpenFile::change_place(FunctionRef<void(Place&)> change) {
  const Place keeps_the_view = place();  // its types' delete callbacks must not run under the mutex
  const std::lock_guard lock(place_mutex_);
  change(place_);
  ++place_.version;
}

PointerMove OpenFile::advance_own_pointer(Access& access) {
  const std::lock_guard lock(place_mutex_);
  access.place_at(place_.position);
  const PointerMove move{place_.position, access.etypes(), place_.version};
  place_.position += move.etypes;
  return move;
}

std::optional<Error> OpenFile::take_back(const char* call, Advance advance) {
  std::optional<Error> refusal;
  if (advance.move.etypes == 0) return refusal;
  try {
    try {
      while (move_back(call, advance)) {
        const std::lock_guard lock(place_mutex_);
        const auto before = overtaken_failures_.extract({advance.is_shared, advance.move.from});
        if (!before) return refusal;
        advance = before.mapped().advance;
      }
    } catch (const Error& error) {
      refusal = error;
    }
    const std::lock_guard lock(place_mutex_);
    overtaken_failures_[{advance.is_shared, advance.move.from + advance.move.etypes}] = {
        advance, std::this_thread::get_id(), refusal.has_value()};
  } catch (const std::exception&) {  // the program hears of the first failure
  }
  return refusal;
}

// The last place goes first, since only then is the one before it the last.
void OpenFile::take_back_what_is_owed(const char* call) {
  const auto is_owed = [](const auto& entry) {
    return entry.second.is_owed && entry.second.told == std::this_thread::get_id();
  };
  while (true) {
    std::unique_lock lock(place_mutex_);
    const auto last =
        std::find_if(overtaken_failures_.rbegin(), overtaken_failures_.rend(), is_owed);
    if (last == overtaken_failures_.rend()) return;
    const Advance owed = overtaken_failures_.extract(std::prev(last.base())).mapped().advance;
    lock.unlock();
    if (const std::optional<Error> refusal = take_back(call, owed)) throw Error(*refusal);
  }
}

bool OpenFile::move_back(const char* call, const Advance& advance) {
  const PointerMove& move = advance.move;
  if (advance.is_shared) return shared_pointer->take_back(call, move);
  const std::lock_guard lock(place_mutex_);
  if (place_.version != move.version || place_.position != move.from + move.etypes) return false;
  place_.position = move.from;
  return true;
}

// Another thread's access is not its retry. And this thread's later ones must keep their order, so
// only its next one can be.
OpenFile::Advance OpenFile::advance_shared_pointer(const char* call, const Access& access) {
  std::optional<Advance> failed;
  {
    const std::lock_guard lock(place_mutex_);
    const auto is_own = [](const auto& entry) {
      return entry.second.advance.is_shared && entry.second.told == std::this_thread::get_id();
    };
    std::erase_if(overtaken_failures_,
                  [](const auto& entry) { return !entry.second.advance.is_shared; });
    const auto first = std::ranges::find_if(overtaken_failures_, is_own);
    if (first != overtaken_failures_.end() &&
        first->second.advance.direction == access.direction() &&
        first->second.advance.move.etypes == access.etypes()) {
      failed = overtaken_failures_.extract(first).mapped().advance;
    } else if (access.etypes() > 0) {
      std::erase_if(overtaken_failures_, is_own);
    }
  }
  if (failed && shared_pointer->still_counts(call, failed->move)) return *failed;
  return {true, access.direction(), shared_pointer->advance(call, access.etypes())};
}

void OpenFile::forget_overtaken_failures() {
  const std::lock_guard lock(place_mutex_);
  std::erase_if(overtaken_failures_, [](const auto& entry) { return !entry.second.is_owed; });
}

Guarded<Ref<ErrorHandler>>& default_file_error_handler() {
  static auto& instance = *[] {
    auto* handler = new Guarded<Ref<ErrorHandler>>;
    handler->set(ErrorHandler::from(MPI_ERRORS_RETURN));
    return handler;
  }();
  return instance;
}

int enter_without_file(const char* pmpi_name, FunctionRef<void(const char*)> body) {
  if (!is_running()) return enter(pmpi_name, [] {});
  return run_for_handler(pmpi_name, MPI_FILE_NULL, default_file_error_handler(), body);
}

int enter_file(const char* pmpi_name, MPI_File handle,
               FunctionRef<void(const char*, OpenFile&)> body) {
  const std::shared_ptr<OpenFile> file = is_running() ? OpenFile::find(handle) : nullptr;
  if (!file) {
    return enter_without_file(pmpi_name, [&](const char*) {
      fail(MPI_ERR_FILE, "{} is not an open file", static_cast<void*>(handle));
    });
  }
  latest_call.store(pmpi_name + 1, std::memory_order_relaxed);
  return run_for_handler(pmpi_name, handle, file->error_handler,
                         [&](const char* name) { body(name, *file); });
}

}  // namespace sluice::mpi
