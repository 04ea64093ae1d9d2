#include "checkpoint/library/other_launcher.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

#include "checkpoint/library/settings.h"
#include "os/ancestors.h"
#include "os/process_state.h"

namespace sluice::checkpoint {
namespace {

bool listens_on(const Path& process, std::int64_t port) {
  std::set<Path> files;
  for (const std::string& number : names_in(process / "fd")) {
    std::error_code is_closed;
    files.insert(read_symlink(process / "fd" / number, is_closed));
  }
  for (const char* name : {"net/tcp", "net/tcp6"}) {
    std::ifstream table(process / name);
    for (std::string line; std::getline(table, line);) {
      std::istringstream row(line);
      const std::vector<std::string> cells(std::istream_iterator<std::string>(row), {});
      if (cells.size() > 9 && cells[1].ends_with(fmt::format(":{:04X}", port)) &&
          files.contains(fmt::format("socket:[{}]", cells[9])))
        return true;
    }
  }
  return false;
}

// It is no ancestor of its tasks, but it tells them its port.
pid_t find_srun() {
  const std::optional<std::int64_t> port = number_in(variable("SLURM_SRUN_COMM_PORT"));
  if (!port) return 0;
  for (const std::string& name : names_in("/proc")) {
    const auto process = static_cast<pid_t>(number_in(name).value_or(0));
    bool is_ours = false;
    if (process != 0 && os::name_of(process) == "srun")
      trouble_of([&] { is_ours = listens_on(Path("/proc") / name, *port); });
    if (is_ours) return process;
  }
  return 0;
}

}  // namespace

pid_t find_other_launcher() {
  for (const pid_t ancestor : os::ancestors_of(getpid())) {
    const std::string name = os::name_of(ancestor);
    if (name.starts_with("mpiexec") || name.starts_with("mpirun") || name.ends_with("rterun"))
      return ancestor;
  }
  // An srun that has started another launcher's helpers has not got the user's input.
  pid_t found = 0;
  if (os::name_of(os::nearest_known_launcher()) == "slurmstepd")
    trouble_of([&] { found = find_srun(); });
  return found;
}

}  // namespace sluice::checkpoint
