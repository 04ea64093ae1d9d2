#include "launch/process/descendants.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <thread>
#include <utility>
#include <vector>

#include "launch/process/signals.h"
#include "os/clock.h"
#include "os/host_name.h"
#include "os/process_state.h"
#include "os/process_tree.h"
#include "os/run_queue.h"

namespace sluice::launch {
namespace {

constexpr Duration kFirstNap = std::chrono::microseconds(200);
constexpr Duration kLongestNap = std::chrono::milliseconds(50);

bool has_abandoned = false;
pid_t own_helper = 0;

bool can_be_signalled(pid_t process) { return kill(process, 0) == 0; }

bool has_children() {
  siginfo_t info;
  return waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) == 0;
}

bool is_child(pid_t process) {
  siginfo_t info;
  return waitid(P_PID, process, &info, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::set<pid_t> children() {
  if (!has_children()) return {};
  if (std::ifstream list{fmt::format("/proc/self/task/{}/children", getpid())}) {
    return {std::istream_iterator<pid_t>(list), {}};
  }
  // Not every kernel keeps that list.
  std::set<pid_t> found;
  std::ranges::copy_if(os::all_processes(), std::inserter(found, found.end()), is_child);
  return found;
}

}  // namespace

void dismiss_child(pid_t child) {
  if (waitpid(child, nullptr, WNOHANG) != 0) return;
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

void set_own_helper(pid_t child) { own_helper = child; }
bool is_own_helper(pid_t child) { return child != 0 && child == own_helper; }

bool has_abandoned_a_process() { return has_abandoned; }

Descendants::Descendants() : spared_(children()) {
  os::checked(prctl(PR_SET_CHILD_SUBREAPER, 1), "becoming a subreaper");
}

std::vector<pid_t> Descendants::of_first_generation() const {
  std::vector<pid_t> ours;
  std::ranges::set_difference(children(), spared_, std::back_inserter(ours));
  std::erase(ours, own_helper);
  return ours;
}

bool Descendants::must_spare(pid_t process) const {
  return spares_core_dumps_ && os::is_dumping_core(process);
}

void Descendants::kill_first_generation() {
  std::vector<pid_t> killed = of_first_generation();
  std::erase_if(killed,
                [this](pid_t child) { return must_spare(child) || kill(child, SIGKILL) != 0; });
  if (std::exchange(killed_, killed) != killed) killed_at_ = os::now();
}

std::string Descendants::abandon_the_stuck(Duration patience) {
  if (killed_.empty() || os::now() < killed_at_ + patience) return {};
  // It takes long to free much memory.
  if (std::ranges::any_of(killed_, os::has_runnable_thread)) return {};
  for (const pid_t child : killed_) {
    for (const pid_t process : os::family_of(child)) kill(process, SIGKILL);
    spared_.insert(child);
  }
  has_abandoned = true;
  const pid_t first = std::exchange(killed_, {}).front();
  return fmt::format(
      "process {} ({}) on {} cannot be killed, and is left behind; it may wait for a "
      "hung file system or device",
      first, os::name_of(first), os::host_name());
}

std::string Descendants::kill_all() {
  // A generation at a time: a child's id stays ours until we reap it, a grandchild's does not.
  for (Duration nap = kFirstNap;; nap = std::min(2 * nap, kLongestNap)) {
    kill_first_generation();
    if (std::string line = abandon_the_stuck(); !line.empty()) return line;
    if (!killed_.empty()) {
      std::this_thread::sleep_for(nap);
      for (const pid_t child : killed_) waitpid(child, nullptr, WNOHANG);
    } else if (std::ranges::none_of(of_first_generation(), can_be_signalled)) {
      return {};
    } else if (wait_for_interrupt(kLongestNap)) {
      stop_sparing_core_dumps();
    }
  }
}

}  // namespace sluice::launch
