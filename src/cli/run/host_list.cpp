#include "cli/run/host_list.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <limits>
#include <sstream>

#include "cli/run/run_command.h"
#include "launch/net/interfaces.h"
#include "os/host_name.h"

namespace sluice::cli {
namespace {

using launch::refuse_usage;

std::string without_domain(const std::string& name) { return name.substr(0, name.find('.')); }

bool is_this_machine(const std::string& host) {
  const std::string own = os::host_name();
  return host == "localhost" || host == "127.0.0.1" || host == own || host == without_domain(own) ||
         without_domain(host) == own || std::ranges::count(launch::outward_hosts(), host) > 0;
}

// Nothing but blanks gives 0.
int slots_in_entry(const std::string& entry) {
  std::istringstream words(entry);
  std::string first;
  if (!(words >> first)) return 0;
  const std::size_t colon = first.find(':');
  if (const std::string host = first.substr(0, colon); !is_this_machine(host)) {
    refuse_usage(fmt::format(
        "{} is not this machine, and this mpiexec logs into no others; use mpiexec.mpich or srun "
        "--mpi=pmi2 with LD_LIBRARY_PATH=$(sluice --libdir), or sluice run --join on each machine",
        host));
  }
  std::string slots = colon == std::string::npos ? "1" : first.substr(colon + 1);
  for (std::string word; words >> word;) {
    if (word.starts_with("slots=")) slots = word.substr(word.find('=') + 1);
  }
  return read_rank_count("a host's number of slots", slots);
}

int slots_in_entries(std::istream& entries, char separator) {
  std::int64_t slots = 0;
  for (std::string entry; std::getline(entries, entry, separator);) {
    slots += slots_in_entry(entry.substr(0, entry.find('#')));
  }
  if (slots == 0) refuse_usage("the list of hosts is empty; name localhost, or leave it out");
  return static_cast<int>(std::min<std::int64_t>(slots, std::numeric_limits<int>::max()));
}

}  // namespace

int slots_in_host_list(const std::string& list) {
  std::istringstream entries(list);
  return slots_in_entries(entries, ',');
}

int slots_in_host_file(const std::string& path) {
  std::ifstream file(path);
  if (!file)
    refuse_usage(fmt::format("cannot read the host file {}: {}", path, std::strerror(errno)));
  return slots_in_entries(file, '\n');
}

}  // namespace sluice::cli
