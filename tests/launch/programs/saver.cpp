// Steps with checkpoints. Variables steer it, so that a rerun with others is still the same job.
//
//   STEPS, BYTES  of the run, and of each rank's largest file
//   EVERY         steps between checkpoints; with 0, whenever one is due
//   UNTIL         it does not finish before this file exists
//   LEAVE_AT      after that step's commit, all ranks exit with 3
//   FAILS         this rank exits with 1 after MPI_Finalize
//   MISTAKE       open, removed, pipe, huge or swells: what rank 1 does in the checkpoint of step
//                 MISTAKE_AT, or 2. With "abandoned", all ranks first begin another.
//   ASKS_EARLY    it raises SIGUSR1 before its restore
//   HANDLES       it has its own handlers, and finishes after the commit that follows a signal
//   WRITES        "FILE WHEN": rank 0 rewrites it at the start, in each step, once after a commit,
//   or at the end; or it
//                 keeps it open as a log, or for reading and writing; or it only reads it, or locks
//                 it and writes in place, or writes through a mapping
//   READS         "FILE WHEN": rank 0 reads it then, before any writing
//   WAITS_FOR     a file, before the restore
//   FAULT_<n>     "PHASE CALLS FIRST COUNT WIPES": in attempt n, so many MPI calls into that
//                 restore or commit, COUNT neighbouring machines die, perhaps with their disks
//
// Every rank appends what happens to the file "record". One that finds the file "stop-RANK" stops
// itself just before its next commit.
#include <fcntl.h>
#include <mpi.h>
#include <sluice_checkpoint.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>
#include <vector>

#include "checkpoint/store/desk.h"

namespace {

namespace fs = std::filesystem;

int rank = 0;
int ranks = 0;
volatile std::sig_atomic_t has_had_signal = 0;

std::string variable(const std::string& name, const char* otherwise = "") {
  const char* const value = std::getenv(name.c_str());
  return value ? value : otherwise;
}

const std::string kAttempt = variable("SLUICE_ATTEMPT", "0");

void record(const std::string& what) {
  const int file = open("record", O_WRONLY | O_APPEND | O_CREAT, 0600);
  const std::string line = kAttempt + " " + std::to_string(rank) + " " + what + "\n";
  if (write(file, line.data(), line.size()) < 0) std::abort();
  close(file);
}

void expect(bool condition, const char* what) {
  if (condition) return;
  record(std::string("wrong ") + what);
  MPI_Abort(MPI_COMM_WORLD, 99);
}

class Fault {
 public:
  void plan() {
    std::istringstream words(variable("FAULT_" + kAttempt));
    int first = 0;
    int count = 0;
    if (!(words >> phase_ >> calls_left_ >> first >> count >> wipes_)) return;
    desk_ = static_cast<const sluice::checkpoint::Desk*>(
        mmap(nullptr, sizeof *desk_, PROT_READ, MAP_SHARED,
             std::stoi(variable(sluice::kDeskVariable)), 0));
    const std::array<int, 2> own{desk_->position, getpid()};
    std::vector<std::array<int, 2>> all(ranks);
    PMPI_Allgather(&own, 2, MPI_INT, all.data(), 2, MPI_INT, MPI_COMM_WORLD);
    std::map<int, std::vector<int>> machines;
    for (const auto& [position, process] : all) machines[position].push_back(process);
    const auto machine = machines.find(desk_->position);
    const int place = std::distance(machines.begin(), machine);
    if (place >= first && place < first + count && machine->second.front() == getpid())
      victims_ = machine->second;
  }

  void enter(const std::string& phase) { is_counting_ |= phase == phase_; }

  void on_call() {
    if (is_counting_ && calls_left_-- == 0) strike();
  }

  // The whole rack goes, although the news of the first machine may reach the others before that.
  void strike() {
    if (victims_.empty()) return;
    record("lost " + std::to_string(desk_->position));
    for (const int process : victims_) {
      if (process != getpid()) kill(process, SIGSTOP);
    }
    // It gives up at a file that the library's own sweeping has just removed.
    std::error_code has_given_up;
    while (wipes_ && fs::exists(desk_->shelf.data(), has_given_up)) {
      fs::remove_all(desk_->shelf.data(), has_given_up);
    }
    kill(getppid(), SIGKILL);
    std::ranges::reverse(victims_);
    for (const int process : victims_) kill(process, SIGKILL);
  }

 private:
  const sluice::checkpoint::Desk* desk_ = nullptr;
  std::string phase_;
  int calls_left_ = 0;
  bool wipes_ = false;
  bool is_counting_ = false;
  std::vector<int> victims_;
} fault;

void on_job_failure(MPI_Comm*, int*, ...) {
  fault.strike();
  _exit(1);
}

std::uint64_t mix(std::uint64_t value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15 + 1;
  return value ^ value >> 29;
}

struct State {
  int step = 0;
  std::uint64_t value = rank;

  std::map<std::string, std::string> files() const {
    std::string field(std::stoull(variable("BYTES", "3000")) + value % 100, '\0');
    for (std::size_t at = 0; at < field.size(); at += 61) field[at] = mix(value + at);
    return {{"state", std::to_string(step) + " " + std::to_string(value)},
            {"a/b/field", field},
            {"a/empty", ""},
            {"a b\n\xff*.manifest", "odd"},
            {std::string(255, 'x'), std::to_string(rank)}};
  }

  void save(const fs::path& folder) const {
    expect(fs::is_empty(folder), "draft");
    fs::create_directories(folder / "a/b");
    fs::create_directory(folder / ".hollow");
    fs::create_symlink("../state", folder / "a/link");
    for (const auto& [name, contents] : files()) std::ofstream(folder / name) << contents;
    fs::permissions(folder / "state", fs::perms(0500));
  }

  void load(const fs::path& folder) {
    std::ifstream(folder / "a/link") >> step >> value;
    for (const auto& [name, contents] : files()) {
      std::ostringstream found;
      found << std::ifstream(folder / name).rdbuf();
      expect(fs::exists(folder / name) && found.str() == contents, "contents");
    }
    expect(fs::is_directory(folder / ".hollow") && fs::is_symlink(folder / "a/link") &&
               fs::status(folder / "state").permissions() == fs::perms(0500) &&
               std::distance(fs::recursive_directory_iterator(folder), {}) == 9,
           "entries");
  }
};

void record_error(const char* call, int code) {
  std::array<char, MPI_MAX_ERROR_STRING> text{};
  int length = 0;
  MPI_Error_string(code, text.data(), &length);
  record(std::string("failed ") + call + " " + text.data());
}

void write_checkpoint(const State& state) {
  const std::string mistake = rank == 1 && std::to_string(state.step) == variable("MISTAKE_AT", "2")
                                  ? variable("MISTAKE")
                                  : "";
  fault.enter("commit" + std::to_string(state.step));
  const char* draft = nullptr;
  const bool abandons = variable("MISTAKE") == "abandoned";
  const fs::path abandoned =
      abandons && sluice_checkpoint_begin(&draft) == MPI_SUCCESS ? draft : "";
  if (const int code = sluice_checkpoint_begin(&draft)) return record_error("begin", code);
  const fs::path folder = draft;
  expect(!fs::exists(abandoned), "abandoned draft");
  state.save(folder);
  std::ofstream left_open;
  if (mistake == "open") left_open.open(folder / "late");
  if (mistake == "removed") fs::remove_all(folder);
  if (mistake == "pipe") mkfifo((folder / "pipe").c_str(), 0600);
  if (mistake == "huge") std::ofstream(folder / "huge") << std::string(20 << 20, 'h');
  if (mistake == "swells") std::ofstream(folder / "huge") << std::string(5 << 20, 'h');
  if (std::error_code absent; fs::remove("stop-" + std::to_string(rank), absent)) raise(SIGSTOP);
  if (const int code = sluice_checkpoint_commit()) return record_error("commit", code);
  record("committed " + std::to_string(state.step));
}

int most(int own) {
  PMPI_Allreduce(MPI_IN_PLACE, &own, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  return own;
}

bool is_due() {
  int due = 0;
  expect(sluice_checkpoint_due(&due) == MPI_SUCCESS && most(due) == -most(-due), "vote");
  return due != 0;
}

void write_under_lock(const std::string& path) {
  static const int file = open(path.c_str(), O_RDWR);
  static const bool is_locked = lockf(file, F_LOCK, 0) == 0;
  struct flock whole {
    .l_type = F_WRLCK
  };
  expect(is_locked && fcntl(file, F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK, "lock");
  static int calls = 0;
  if (++calls > 1) expect(pwrite(file, &calls, 2, 0) == 2, "write");
}

void write_through_mapping(const std::string& name) {
  static char* const bytes = [&] {
    const int file = open(name.c_str(), O_RDWR);
    void* const mapping = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    expect(mapping != MAP_FAILED && close(file) == 0, "map");
    return static_cast<char*>(mapping);
  }();
  ++*bytes;
}

void write_output(const std::string& now) {
  std::string file;
  std::string when;
  if (rank != 0) return;
  if (std::istringstream(variable("READS")) >> file >> when && when == now) {
    std::ifstream(file).get();
    record("read");
  }
  when.clear();
  std::istringstream(variable("WRITES")) >> file >> when;
  if (when == now)
    std::ofstream(file) << std::chrono::steady_clock::now().time_since_epoch().count();
  if (now == "start" && when == "read") std::ifstream(file).get();
  if (when == "locked") write_under_lock(file);
  if (when == "mapped") write_through_mapping(file);
  if (now == "start" && when == "log") open(file.c_str(), O_WRONLY | O_APPEND);
  if (now == "start" && when == "both") open(file.c_str(), O_RDWR);
}

int run() {
  State state;
  write_output("start");
  while (!fs::exists(variable("WAITS_FOR", "."))) usleep(2000);
  if (!variable("ASKS_EARLY").empty()) raise(SIGUSR1);
  fault.enter("restore");
  const char* folder = nullptr;
  if (const int code = sluice_checkpoint_restore(&folder)) {
    record_error("restore", code);
    expect(sluice_checkpoint_begin(&folder) != MPI_SUCCESS, "begin after a failed restore");
    return 4;
  }
  if (folder) state.load(folder);
  record("resumed " + std::to_string(state.step));
  if (!variable("HANDLES").empty()) {
    for (const int signal : {SIGTERM, SIGUSR1, SIGUSR2})
      std::signal(signal, [](int) { has_had_signal = 1; });
  }
  const int every = std::stoi(variable("EVERY", "1"));
  const std::string until = variable("UNTIL");
  while (state.step < std::stoi(variable("STEPS", "6")) ||
         (!until.empty() && most(!fs::exists(until)))) {
    std::uint64_t sum = 0;
    PMPI_Allreduce(&state.value, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    state = {state.step + 1, mix(state.value + sum)};
    write_output("step");
    if (!until.empty()) usleep(2000);
    if (every == 0 ? is_due() : state.step % every == 0) {
      write_checkpoint(state);
      write_output("commit");
      if (most(has_had_signal)) return 0;
      if (std::to_string(state.step) == variable("LEAVE_AT")) return 3;
    }
    if (state.step == 3) record("running");
  }
  record("finished " + std::to_string(state.value));
  return 0;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" int MPI_Allreduce(const void* from, void* to, int count, MPI_Datatype type, MPI_Op op,
                             MPI_Comm comm) {
  fault.on_call();
  return PMPI_Allreduce(from, to, count, type, op, comm);
}

extern "C" int MPI_Waitany(int count, MPI_Request* requests, int* index, MPI_Status* status) {
  fault.on_call();
  return PMPI_Waitany(count, requests, index, status);
}
#pragma GCC visibility pop

int main() {
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(on_job_failure, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  fault.plan();

  int from = -1;
  MPI_Request wildcard = MPI_REQUEST_NULL;
  MPI_Irecv(&from, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, &wildcard);
  const int code = run();
  MPI_Send(&rank, 1, MPI_INT, rank, 0, MPI_COMM_WORLD);
  MPI_Wait(&wildcard, MPI_STATUS_IGNORE);
  expect(from == rank, "message");
  MPI_Finalize();
  write_output("end");
  return std::to_string(rank) == variable("FAILS") ? 1 : code;
}
