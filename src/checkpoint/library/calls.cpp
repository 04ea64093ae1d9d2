// The entry points for C and Fortran.
#include <fmt/format.h>

#include <atomic>
#include <cstring>

#include "checkpoint/library/checkpoints.h"

#pragma GCC visibility push(default)
#include <sluice_checkpoint.h>
#pragma GCC visibility pop

namespace sluice::checkpoint {
namespace {

// Never destroyed: a forked child has none of their threads to wait for.
Team* team = nullptr;
Checkpoints* checkpoints = nullptr;
pid_t rank_process = 0;
std::atomic<bool> is_in_a_call = false;  // a signal's handler or another thread may call exit()

int end_job(const FatalRefusal& refusal) {
  team->say(refusal.what());
  MPI_Barrier(team->comm());
  return MPI_Abort(MPI_COMM_WORLD, 1);
}

struct Presence {
  Presence() { is_in_a_call = true; }
  ~Presence() { is_in_a_call = false; }
};

int on_finalize(MPI_Comm, int, void*, void*) try {
  const Presence presence;
  checkpoints->on_finalize();
  return MPI_SUCCESS;
} catch (const FatalRefusal& refusal) {
  return end_job(refusal);
} catch (const MpiError& error) {
  return error.code;
}

void on_process_exit(int code, void*) {
  if (getpid() == rank_process && !is_in_a_call) trouble_of([&] { checkpoints->on_exit(code); });
}

void start() {
  if (!team) team = new Team;
  checkpoints = new Checkpoints(*team);
  int key = MPI_KEYVAL_INVALID;
  check_mpi(MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_finalize, &key, nullptr));
  check_mpi(MPI_Comm_set_attr(MPI_COMM_SELF, key, nullptr));
  rank_process = getpid();
  on_exit(on_process_exit, nullptr);
}

// There is one code, with the latest cause, so that failing for 30 hours takes no memory.
int code_for(const std::string& line) {
  static int code = MPI_SUCCESS;
  if (code == MPI_SUCCESS && MPI_Add_error_code(MPI_ERR_IO, &code) != MPI_SUCCESS)
    return MPI_ERR_IO;
  MPI_Add_error_string(code, line.substr(0, MPI_MAX_ERROR_STRING - 1).c_str());
  return code;
}

bool is_mpi_running() {
  int has_begun = 0;
  int has_ended = 0;
  MPI_Initialized(&has_begun);
  MPI_Finalized(&has_ended);
  return has_begun != 0 && has_ended == 0;
}

// Trouble with files is returned, as MPI-IO's is. A failed job is the error handler's business.
template <class Call>
int enter(const char* name, const void* result, Call call) try {
  if (!result || !is_mpi_running()) {
    dprintf(STDERR_FILENO, "sluice: %s %s\n", name,
            result ? "belongs between MPI_Init and MPI_Finalize" : "was given a null pointer");
    return result ? MPI_ERR_OTHER : MPI_ERR_ARG;
  }
  const Presence presence;
  if (!checkpoints) start();
  call();
  return MPI_SUCCESS;
} catch (const FatalRefusal& refusal) {
  return end_job(refusal);
} catch (const Refusal& refusal) {
  const std::string line = fmt::format("{} failed: {}", name, refusal.what());
  team->say(line);
  MPI_Barrier(team->comm());  // or another rank's MPI_Abort could come before that line
  return code_for(line);
} catch (const MpiError& error) {
  MPI_Comm_call_errhandler(MPI_COMM_WORLD, error.code);
  return error.code;
} catch (const std::exception& error) {
  // Such as no memory, on this rank alone, while the others wait for it.
  dprintf(STDERR_FILENO, "sluice: %s failed: %s\n", name, error.what());
  return MPI_Abort(MPI_COMM_WORLD, 1);
}

// A path that was cut short would be another folder's.
int give_to_fortran(int (*call)(const char**), char* text, std::size_t length) {
  const char* folder = nullptr;
  const int code = call(&folder);
  const std::string_view path = folder ? folder : "";
  std::memset(text, ' ', length);
  if (path.size() > length) {
    dprintf(STDERR_FILENO, "sluice: a checkpoint's folder needs %zu characters, and has only %zu\n",
            path.size(), length);
    return MPI_Abort(MPI_COMM_WORLD, 1);
  }
  path.copy(text, length);
  return code;
}

}  // namespace
}  // namespace sluice::checkpoint

using namespace sluice::checkpoint;

int sluice_checkpoint_restore(const char** folder) {
  if (folder) *folder = nullptr;
  return enter(__func__, folder, [&] { *folder = checkpoints->restore(); });
}

int sluice_checkpoint_due(int* due) {
  if (due) *due = 0;
  return enter(__func__, due, [&] { *due = checkpoints->is_due(); });
}

int sluice_checkpoint_begin(const char** folder) {
  if (folder) *folder = nullptr;
  return enter(__func__, folder, [&] { *folder = checkpoints->begin(); });
}

int sluice_checkpoint_commit() {
  return enter(__func__, "", [] { checkpoints->commit(); });
}

#pragma GCC visibility push(default)
extern "C" {

void sluice_checkpoint_restore_(char* folder, int* error, std::size_t length) {
  *error = give_to_fortran(sluice_checkpoint_restore, folder, length);
}

void sluice_checkpoint_due_(int* due, int* error) { *error = sluice_checkpoint_due(due); }

void sluice_checkpoint_begin_(char* folder, int* error, std::size_t length) {
  *error = give_to_fortran(sluice_checkpoint_begin, folder, length);
}

void sluice_checkpoint_commit_(int* error) { *error = sluice_checkpoint_commit(); }
}
#pragma GCC visibility pop
