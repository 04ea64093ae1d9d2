// What a commit must refuse, and what it must outlast. The variable SCENE names one of the scenes
// at the end of this file. Rank 0 prints the outcome of each commit.
//
// While the file "hang" exists, any call on a path below "far" waits, as for a dead file server.
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <sluice_checkpoint.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <vector>

namespace {

namespace fs = std::filesystem;
using Save = std::function<void(const fs::path&)>;

int rank = 0;
std::string detail;
fs::path restored;
bool lists_syncs = false;

void say(const std::string& line) {
  if (rank == 0) std::cout << line << std::endl;
}

void commit(
    const std::string& name, const Save& save = [](const fs::path&) {}) {
  const char* folder = nullptr;
  int code = sluice_checkpoint_begin(&folder);
  if (code == MPI_SUCCESS) {
    std::ofstream(fs::path(folder) / "state") << name;
    save(folder);
    code = sluice_checkpoint_commit();
  }
  std::array<char, MPI_MAX_ERROR_STRING> text{"committed"};
  int length = 0;
  if (code != MPI_SUCCESS) MPI_Error_string(code, text.data(), &length);
  say(name + ": " + text.data());
}

std::string contents_of(const fs::path& file) {
  std::string word = "nothing";
  std::ifstream(file) >> word;
  return word;
}

// Every way to send, with every way to receive. Each step of a receive but its last is too little.
void messages() {
  using Steps = std::vector<std::function<void()>>;
  const MPI_Comm all = MPI_COMM_WORLD;
  std::vector<char> out(detail == "long" ? 1 << 20 : 8), in(out.size()), attached(3 << 20);
  const int n = out.size();
  MPI_Buffer_attach(attached.data(), attached.size());
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Message message = MPI_MESSAGE_NULL;
  MPI_Status* const unseen = MPI_STATUS_IGNORE;
  const auto wait = [&] { MPI_Wait(&request, unseen); };
  const auto post = [&] { MPI_Irecv(in.data(), n, MPI_BYTE, MPI_ANY_SOURCE, 0, all, &request); };
  const auto claim = [&] { MPI_Mprobe(1, 0, all, &message, unseen); };
  const auto start = [&] { MPI_Start(&request); };
  const auto look = [&] {
    for (int is_done = 0; is_done == 0;) MPI_Request_get_status(request, &is_done, unseen);
  };
  const auto end = [&] {
    wait();
    if (request != MPI_REQUEST_NULL) MPI_Request_free(&request);
  };
  std::map<std::string, std::function<void()>> sends{
      {"isend", [&] { MPI_Isend(out.data(), n, MPI_BYTE, 0, 0, all, &request); }},
      {"issend", [&] { MPI_Issend(out.data(), n, MPI_BYTE, 0, 0, all, &request); }},
      {"bsend", [&] { MPI_Bsend(out.data(), n, MPI_BYTE, 0, 0, all); }},
      {"ibsend", [&] { MPI_Ibsend(out.data(), n, MPI_BYTE, 0, 0, all, &request); }},
      {"persistent", [&] { MPI_Send_init(out.data(), n, MPI_BYTE, 0, 0, all, &request), start(); }},
      {"isendrecv", [&] {
         MPI_Isendrecv(out.data(), n, MPI_BYTE, 0, 0, nullptr, 0, MPI_BYTE, MPI_PROC_NULL, 0, all,
                       &request);
       }}};
  if (detail != "long") {
    sends["send"] = [&] { MPI_Send(out.data(), n, MPI_BYTE, 0, 0, all); };
    sends["replace"] = [&] {
      MPI_Sendrecv_replace(out.data(), n, MPI_BYTE, 0, 0, MPI_PROC_NULL, 0, all, unseen);
    };
  }
  const std::map<std::string, Steps> receives{
      {"recv",
       {[&] { MPI_Probe(1, 0, all, unseen); },
        [&] { MPI_Recv(in.data(), n, MPI_BYTE, 1, 0, all, unseen); }}},
      {"irecv", {post, wait}},
      {"looked-at", {post, [&] { look(), look(); }}},
      {"waitall", {post, [&] { MPI_Waitall(1, &request, MPI_STATUSES_IGNORE); }}},
      {"persistent",
       {[&] { MPI_Recv_init(in.data(), n, MPI_BYTE, 1, 0, all, &request), start(); }, wait}},
      {"mrecv", {claim, [&] { MPI_Mrecv(in.data(), n, MPI_BYTE, &message, unseen); }}},
      {"imrecv", {[&] { claim(), MPI_Imrecv(in.data(), n, MPI_BYTE, &message, &request); }, wait}},
      {"sendrecv",
       {[] {},
        [&] {
          MPI_Sendrecv(nullptr, 0, MPI_BYTE, MPI_PROC_NULL, 0, in.data(), n, MPI_BYTE, 1, 0, all,
                       unseen);
        }}}};
  for (const auto& [how_sent, send] : sends) {
    for (const auto& [how_received, steps] : receives) {
      rank == 1 ? send() : void();
      rank == 0 ? steps[0]() : void();
      commit("early " + how_sent + " " + how_received);
      rank == 0 ? steps[1]() : end();
      commit("late " + how_sent + " " + how_received);
      end();
    }
  }
  for (const auto& [how_sent, send] : sends) {
    if (how_sent == "isendrecv" || how_sent == "bsend" || how_sent == "send" ||
        how_sent == "replace")
      continue;
    if (rank == 1) send(), MPI_Cancel(&request), end();
    MPI_Barrier(all);
    if (rank == 0) post(), MPI_Cancel(&request), end();
    commit("late cancelled " + how_sent);
  }
  void* address = nullptr;
  int size = 0;
  MPI_Buffer_detach(&address, &size);
}

// Results that travel in other ways.
void other_messages() {
  int one = 1;
  int sum = 0;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Ireduce(&one, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD, &request);
  commit("early nonblocking");
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  MPI_Reduce_init(&one, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD, MPI_INFO_NULL, &request);
  commit("late nonblocking");
  MPI_Start(&request);
  commit("early persistent");
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  commit("late persistent");
  MPI_Request_free(&request);

  // It takes longer than the ranks need to begin a checkpoint.
  std::vector<char> field(64 << 20, static_cast<char>(rank));
  MPI_Win window = MPI_WIN_NULL;
  const int bytes = field.size();
  MPI_Win_create(field.data(), bytes, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  MPI_Win_fence(0, window);
  if (rank == 1) MPI_Put(field.data(), bytes, MPI_BYTE, 0, 0, bytes, MPI_BYTE, window);
  commit("late window", [&](const fs::path&) { say("saved " + std::to_string(field.back())); });
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
}

// The manual's loop, with a collector that is always a step behind.
void late_collector() {
  const int steps = std::stoi(detail);
  for (int step = 0; step <= steps; ++step) {
    if (rank == 1 && step < steps) MPI_Send(nullptr, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    if (rank == 0 && step > 0)
      MPI_Recv(nullptr, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (step < steps) commit("step");
    usleep(100'000);
  }
}

void links() {
  const fs::path outside = fs::absolute("model");
  if (!restored.empty()) {
    for (const char* name : {"whole", "a/whole", "real", "round", "out", "out-by-dots"})
      say(name + (" " + contents_of(restored / name)));
    return;
  }
  commit("good", [&](const fs::path& folder) {
    fs::create_directory(folder / "a");
    fs::create_symlink(folder / "state", folder / "whole");
    fs::create_symlink(folder / "a/../state", folder / "a/whole");
    fs::create_symlink(fs::canonical(folder / "state"), folder / "real");
    fs::create_symlink(".." / folder.filename() / "state", folder / "round");
    fs::create_symlink(outside, folder / "out");
    fs::create_symlink(fs::relative(outside, folder), folder / "out-by-dots");
    restored = folder;
  });
  commit("older", [](const fs::path& at) { fs::create_symlink(restored / "state", at / "old"); });
  commit("scratch", [](const fs::path& at) { fs::create_symlink("/dev/shm/x", at / "x"); });
  commit("other's", [](const fs::path& at) { fs::create_symlink("../rank-9/x", at / "x"); });
}

// The disk is full during the save, and has room again at the commit.
void filled_disk() {
  commit("first");
  if (rank == 0) std::ofstream("local/other") << std::string(3 << 20, 'o');
  MPI_Barrier(MPI_COMM_WORLD);
  commit("cut-short", [](const fs::path& folder) {
    if (rank == 0) std::ofstream(folder / "field") << std::string(2 << 20, 'f');
    if (rank == 0) fs::remove("local/other");
  });
  commit("last");
}

void moved_file() {
  const std::string scratch = "local/scratch" + std::to_string(rank);
  if (rank == 0) std::ofstream(scratch) << std::string(3 << 20, 's');
  usleep(50'000);  // a tick of the files' clock
  commit("moved", [&](const fs::path& folder) { fs::rename(scratch, folder / "field"); });
}

// One handler is replaced for a while, and then leaves by a jump.
void own_handlers() {
  static sigjmp_buf way_back;
  static int heard = 0;
  const int number = std::stoi(detail);
  std::signal(number, [](int) { siglongjmp(way_back, 1); });
  commit("first");
  struct sigaction before {};
  struct sigaction meanwhile {};
  meanwhile.sa_handler = [](int) {};
  sigaction(number, &meanwhile, &before);
  commit("second");
  sigaction(number, &before, nullptr);
  static int times = 0;
  while (times++ < 3) {
    if (sigsetjmp(way_back, 1) == 0) {
      raise(number);
    } else {
      ++heard;
    }
  }
  say("heard " + std::to_string(heard));
}

void file_size_limit() {
  const rlimit limit{1'000'000, 1'000'000};
  setrlimit(RLIMIT_FSIZE, &limit);
  const auto write = [](int files, int bytes) {
    return [=](const fs::path& folder) {
      for (int at = 0; at < files; ++at)
        std::ofstream(folder / std::to_string(at)) << std::string(bytes, 'x');
    };
  };
  commit("two", write(2, 600'000));
  commit("one", write(1, 600'000));
}

void own_signal() {
  const int number = std::stoi(detail);
  std::signal(number, [](int) {});
  commit("before");
  if (rank == 1) raise(number);
  for (int more = 0; more < 3; ++more) commit("after");
}

// So many MiB, with no copy in the program's own memory.
void large() {
  for (int step = 0; step < 3; ++step) {
    commit("step", [](const fs::path& folder) {
      std::ofstream file(folder / "field");
      for (int left = std::stoi(detail); left > 0; --left) file << std::string(1 << 20, 'l');
    });
  }
}

void hang() {
  for (int step = 0; step < 3; ++step) {
    if (rank == 0 && std::to_string(step) == detail) std::ofstream("hang").flush();
    MPI_Barrier(MPI_COMM_WORLD);
    commit("step" + std::to_string(step));
  }
}

const std::map<std::string, std::function<void()>> kScenes{
    {"messages", messages},
    {"other-messages", other_messages},
    {"moved-file", moved_file},
    {"own-handlers", own_handlers},
    {"late-collector", late_collector},
    {"links", links},
    {"filled-disk", filled_disk},
    {"file-size-limit", file_size_limit},
    {"signal", own_signal},
    {"large", large},
    {"hang", hang},
    {"plain", [] { commit("plain"); }},
    {"syncs", [] { lists_syncs = true, commit("synced"); }},
    {"look", [] { say(std::to_string(std::distance(fs::directory_iterator(restored), {}))); }},
    {"leaves-early", [] {
       const char* folder = nullptr;
       sluice_checkpoint_begin(&folder);
       if (std::to_string(rank) != detail) sluice_checkpoint_commit(), MPI_Barrier(MPI_COMM_WORLD);
     }}};

template <class Function>
Function* next(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

void wait_for_server(const char* path) {
  while (std::strstr(path, "/far") && faccessat(AT_FDCWD, "hang", F_OK, 0) == 0) usleep(100'000);
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" int access(const char* path, int mode) noexcept {
  wait_for_server(path);
  return faccessat(AT_FDCWD, path, mode, 0);
}

extern "C" int rename(const char* from, const char* to) noexcept {
  wait_for_server(from);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}

extern "C" int fsync(int file) {
  if (lists_syncs) {
    const fs::path path = fs::read_symlink("/proc/self/fd/" + std::to_string(file));
    std::cout << "synced " + path.filename().native() + "\n" << std::flush;
  }
  return next<int(int)>("fsync")(file);
}
#pragma GCC visibility pop

// The scene is in a variable, so that a rerun with another is the same job.
int main() {
  MPI_Init(nullptr, nullptr);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const std::string words = std::getenv("SCENE");
  detail = words.substr(words.find(' ') + 1);
  const char* folder = nullptr;
  if (sluice_checkpoint_restore(&folder) != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 4);
  if (folder) say("resumed " + contents_of((restored = folder) / "state"));
  kScenes.at(words.substr(0, words.find(' ')))();
  MPI_Finalize();
  return std::getenv("UNFINISHED") ? 3 : 0;
}
