// Prints a line of JSON with what the start, and then each case, has cost. run.py compares those of
// two jobs. With many ranks to a core the clock says little, so the measure is processor time.
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>

#include "common/command_line.h"
#include "growth/cases.h"

namespace bench {
namespace {

double processor_ms_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return static_cast<double>(used.tv_sec) * 1e3 + static_cast<double>(used.tv_nsec) / 1e6;
}

double kib_of(pid_t process, const std::string& field) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return std::stod(line.substr(field.size()));
  }
  return 0;
}

// A rank's parent is taken to be its machine's agent, for which the machine's first rank answers.
class Meter {
 public:
  explicit Meter(const Group& world) : world_(world) {
    MPI_Comm machine = MPI_COMM_NULL;
    MPI_Comm_split_type(world.comm, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
    agent_ = Group(machine).rank == 0 ? getppid() : 0;
    MPI_Comm_free(&machine);
  }

  struct Reading {
    double wall_ms = MPI_Wtime() * 1e3;
    double rank_ms = processor_ms_of(getpid());
    double agent_ms = processor_ms_of(getppid());
  };

  // Times are for each turn. All but the wall's and the agent's memory are also for each rank.
  void print(const std::string& name, Need need, const Reading& from, const Reading& to,
             int turns) const {
    malloc_trim(0);
    const double share = 1.0 / world_.size;
    const nlohmann::json row{
        {"case", name},
        {"need", need == Need::kLinear ? "linear" : "constant"},
        {"wall_ms", world_.maximum(to.wall_ms - from.wall_ms) / turns},
        {"rank_ms", sum(to.rank_ms - from.rank_ms) * share / turns},
        {"agent_ms", sum(agent_ ? to.agent_ms - from.agent_ms : 0) * share / turns},
        {"rank_private_kib", sum(kib_of(getpid(), "RssAnon:")) * share},
        {"rank_page_tables_kib", sum(kib_of(getpid(), "VmPTE:")) * share},
        {"agent_private_kib", world_.maximum(agent_ ? kib_of(agent_, "RssAnon:") : 0)},
        {"agent_shared_kib", world_.maximum(agent_ ? kib_of(agent_, "RssShmem:") : 0)}};
    if (world_.rank == 0) fmt::print("{}\n", row.dump());
  }

  // Of all ranks and agents so far, for each rank.
  double total_ms() const {
    const Reading now;
    return sum(now.rank_ms + (agent_ ? now.agent_ms : 0)) / world_.size;
  }

 private:
  double sum(double value) const {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_SUM, world_.comm);
    return value;
  }

  const Group& world_;
  pid_t agent_ = 0;
};

const Case* find_case(const std::string& name_and_bytes) {
  const auto found = std::ranges::find(
      all_cases(), name_and_bytes.substr(0, name_and_bytes.find(':')), &Case::name);
  return found == all_cases().end() ? nullptr : &*found;
}

std::string fault_in(const std::string& name) {
  if (!find_case(name)) return "no such case: " + name;
  std::string bytes = name == find_case(name)->name ? "8" : name.substr(name.find(':') + 1);
  return CLI::Range(1, 1 << 30)(bytes);
}

void measure(const Group& world, const Meter& meter, const std::string& name, int turns) {
  const Case& chosen = *find_case(name);
  const int bytes = name == chosen.name ? 8 : std::stoi(name.substr(chosen.name.size() + 1));
  chosen.run(world, 0, bytes);
  MPI_Barrier(world.comm);
  const Meter::Reading before;
  for (int turn = 1; turn <= turns; ++turn) chosen.run(world, turn, bytes);
  MPI_Barrier(world.comm);
  meter.print(name, chosen.need, before, {}, turns);
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  const Meter::Reading at_birth{.wall_ms = 0, .rank_ms = 0, .agent_ms = 0};
  MPI_Init(&argc, &argv);
  const Meter::Reading started{.wall_ms = 0};
  // Or the page faults of the cases' own buffers, in every turn, would be most of their cost.
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  std::vector<std::string> names;
  int turns = 4;
  CLI::App app("Measures what the start and some calls cost each rank, and checks every answer.");
  app.option_defaults()->always_capture_default();
  app.add_option("cases", names, "Each is NAME, or NAME:BYTES for blocks of other than 8 bytes")
      ->check(fault_in);
  app.add_option("--turns", turns, "Of each case, after one to warm up")
      ->check(CLI::PositiveNumber);
  parse_or_exit(app, argc, argv);

  const Group world(MPI_COMM_WORLD);
  const Meter meter(world);
  meter.print("start", Need::kConstant, at_birth, started, 1);
  for (const std::string& name : names) measure(world, meter, name, turns);
  const double total_ms = meter.total_ms();
  if (world.rank == 0) fmt::print("{}\n", nlohmann::json{{"total_ms", total_ms}}.dump());
  std::fflush(stdout);
  MPI_Finalize();
}
