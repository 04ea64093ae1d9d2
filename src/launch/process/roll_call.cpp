#include "launch/process/roll_call.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>

#include "launch/process/birthmark.h"
#include "os/process_state.h"
#include "os/run_queue.h"

namespace sluice::launch {
namespace {

// A process's id depends on the first, and its time of birth on the second.
std::string own_namespaces() {
  struct stat time {};
  stat("/proc/self/ns/time", &time);
  return fmt::format("{}-{}", os::pid_namespace_of("self"), time.st_ino);
}

// One that /proc hides has no birth to compare.
bool has_ended(pid_t process, std::uint64_t birth) {
  if (process <= 0) return false;
  const std::uint64_t present = os::birth_of(process);
  return (birth != 0 && present != 0 && present != birth) ||
         os::state_of(process).life == os::ProcessState::Life::kEnded;
}

}  // namespace

std::string write_roll_call(std::span<const pid_t> processes, rlim_t birthmark) {
  std::string text = fmt::format("{} {} {}\n", own_namespaces(), birthmark, processes.size());
  for (const pid_t each : processes) text += fmt::format("{} {} ;\n", each, os::birth_of(each));
  return text;
}

bool have_all_ended(const std::string& roll_call) {
  std::istringstream words(roll_call);
  std::string namespaces;
  rlim_t birthmark = 0;
  std::size_t count = 0;
  if (!(words >> namespaces >> birthmark >> count) || namespaces != own_namespaces() || count == 0)
    return false;
  for (; count > 0; --count) {
    pid_t process = 0;
    std::uint64_t birth = 0;
    char end = 0;
    if (!(words >> process >> birth >> end) || end != ';' || !has_ended(process, birth))
      return false;
  }
  return birthmark == 0 || Birthmark(birthmark).find_bearers().empty();
}

}  // namespace sluice::launch
