#include "launch/status/stacks/stack_sample.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <cstring>
#include <fstream>
#include <future>
#include <iterator>
#include <optional>
#include <sstream>
#include <thread>

#include "launch/status/stacks/libdw.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;
using libdw::call;
using Address = std::uint64_t;

constexpr std::size_t kMostFramesRead = 256;
// A rank's watchdog may take a tick to learn of the request.
constexpr Duration kTimeToCatch = 1s;
#ifdef __aarch64__
constexpr int kStackPointer = 31;  // DWARF's number for it
#else
constexpr int kStackPointer = 7;
#endif

std::shared_ptr<void> open_session(pid_t process) {
  static const struct {
    void* find_elf = dlsym(libdw::library(), "dwfl_linux_proc_find_elf");
    int (*find_debuginfo)() = [] { return -1; };  // libdw's own might ask servers on the internet
    void* section_address = nullptr;
    char** debuginfo_path = nullptr;
  } callbacks;
  std::shared_ptr<void> session(call<void*>("dwfl_begin", &callbacks),
                                [](void* each) { call<void>("dwfl_end", each); });
  if (!session || call<int>("dwfl_linux_proc_report", session.get(), process) != 0)
    throw std::runtime_error("its memory map cannot be read");
  call<int>("dwfl_report_end", session.get(), nullptr, nullptr);
  return session;
}

StackSample unwind(const std::shared_ptr<void>& session, pid_t thread) {
  int (*const on_frame)(void*, StackSample*) = [](void* frame, StackSample* sample) {
    Address place = 0;
    bool is_running = false;
    if (!call<bool>("dwfl_frame_pc", frame, &place, &is_running)) return 1;
    sample->places.push_back(is_running ? place : place - 1);  // the call, and not what follows it
    return sample->places.size() < kMostFramesRead ? 0 : 1;
  };
  StackSample sample{session};
  sample.is_whole =
      call<int>("dwfl_getthread_frames", session.get(), thread, on_frame, &sample) == 0;
  if (sample.places.empty()) throw std::runtime_error(call<const char*>("dwfl_errmsg", -1));
  return sample;
}

std::string text_of(pid_t process, const char* file) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{0}/task/{0}/{1}", process, file)).rdbuf();
  return text.str();
}

// All that the kernel tells of a sleeping thread's registers.
struct Sleep {
  pid_t process = 0;
  Address stack = 0;
  Address place = 0;
  std::string switches;  // they change if it wakes

  bool operator==(const Sleep&) const = default;
};

// Nothing if it runs, or is stopped and so can be traced without harm.
std::optional<Sleep> sleep_of(pid_t process) {
  const std::string status = text_of(process, "status");
  const std::size_t switches = status.find("voluntary_ctxt_switches");
  if (switches == std::string::npos) throw std::runtime_error("it has ended");
  if (status.find("State:\tT") != std::string::npos) return std::nullopt;
  std::istringstream line(text_of(process, "syscall"));
  const std::vector<std::string> words(std::istream_iterator<std::string>(line), {});
  if (words.size() < 3) return std::nullopt;
  return Sleep{process, std::stoull(words.end()[-2], nullptr, 16),
               std::stoull(words.back(), nullptr, 16), status.substr(switches)};
}

// libdw's way to a thread that is not traced.
struct SleeperCallbacks {
  pid_t (*next_thread)(void*, Sleep*, Sleep**) = [](void*, Sleep* sleep, Sleep** thread) {
    return std::exchange(*thread, sleep) ? 0 : sleep->process;
  };
  void* get_thread = nullptr;
  bool (*read)(void*, Address, Address*, Sleep*) = [](void*, Address at, Address* word, Sleep* of) {
    const iovec ours{word, sizeof *word};
    const iovec theirs{reinterpret_cast<void*>(at), sizeof *word};  // NOLINT
    return process_vm_readv(of->process, &ours, 1, &theirs, 1, 0) == sizeof *word;
  };
  bool (*set_registers)(void*, Sleep*) = [](void* thread, Sleep* sleep) {
    call<void>("dwfl_thread_state_register_pc", thread, sleep->place);
    return call<bool>("dwfl_thread_state_registers", thread, kStackPointer, 1U, &sleep->stack);
  };
  void* detach = nullptr;
  void* detach_thread = nullptr;
};

// It must have a thread to itself, whose end lets the traced one go with any signal that it had.
// Nothing if that one has fallen asleep meanwhile, or the time is up.
std::optional<StackSample> catch_running(pid_t process, Time limit) {
  const std::shared_ptr<void> session = open_session(process);
  if (ptrace(PTRACE_SEIZE, process, nullptr, nullptr) != 0)
    throw std::runtime_error(
        fmt::format("ptrace: {}; is a debugger attached?", std::strerror(errno)));
  for (bool is_over = false; !is_over; std::this_thread::sleep_for(100us)) {
    is_over = os::now() > limit || sleep_of(process);
    siginfo_t news{};
    waitid(P_PID, process, &news, WSTOPPED | WEXITED | WNOHANG | WNOWAIT | __WALL);
    if (news.si_pid == 0) continue;
    if (news.si_code != CLD_TRAPPED && news.si_code != CLD_STOPPED)
      throw std::runtime_error("it has ended");
    call<int>("dwfl_linux_proc_attach", session.get(), process, /*assume_ptrace_stopped=*/true);
    return unwind(session, process);
  }
  return std::nullopt;
}

}  // namespace

StackSample sample_stack(pid_t process) {
  static const SleeperCallbacks callbacks;
  static Sleep sleep;  // a session points to it
  const std::shared_ptr<void> session = open_session(process);
  call<bool>("dwfl_attach_state", session.get(), nullptr, process, &callbacks, &sleep);
  for (const Time limit = os::now() + kTimeToCatch; os::now() < limit;) {
    if (const std::optional<Sleep> now = sleep_of(process)) {
      sleep = *now;
      StackSample sample = unwind(session, process);
      if (sleep_of(process) == sleep) return sample;
    } else if (auto sample = std::async(std::launch::async, catch_running, process, limit).get()) {
      return *sample;
    }
  }
  throw std::runtime_error("it is busy in the kernel, has no processor, or takes SIGURG itself");
}

}  // namespace sluice::launch
