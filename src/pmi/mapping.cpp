#include "pmi/mapping.h"

#include <fmt/format.h>

#include <map>

#include "os/ancestors.h"
#include "os/host_name.h"
#include "pmi/placement.h"

namespace sluice::pmi {
namespace {

constexpr std::size_t kLongestValue = 1000;

std::string place_key(int rank) { return fmt::format("sluice-place-{}", rank); }
std::string piece_key(std::size_t offset) { return fmt::format("sluice-mapping-{}", offset); }

// MPICH's mpiexec gives no mapping if it is long. For a placement that follows no rule, srun claims
// a node for each rank.
std::optional<std::string> launchers_mapping(Client& launcher) {
  std::optional<std::string> mapping = launcher.find("PMI_process_mapping");
  if (!mapping) return std::nullopt;
  std::int32_t nodes = 0;
  try {
    nodes = Placement(*mapping, launcher.size()).shape.nodes;
  } catch (const std::runtime_error&) {  // a form that we do not know
    return std::nullopt;
  }
  return !is_srun(launcher) || nodes == number_in("SLURM_STEP_NUM_NODES") ? mapping : std::nullopt;
}

std::string own_place(const Client& launcher) {
  if (is_srun(launcher)) return std::to_string(number_in("SLURM_NODEID").value_or(0));
  return os::host_name();
}

std::string gather_mapping(Client& launcher) {
  std::map<std::string, std::size_t> hosts;
  std::vector<std::pair<std::size_t, int>> runs;
  for (int rank = 0; rank < launcher.size(); ++rank) {
    const std::size_t host =
        hosts.try_emplace(launcher.get(place_key(rank), rank), hosts.size()).first->second;
    if (runs.empty() || runs.back().first != host) runs.emplace_back(host, 0);
    ++runs.back().second;
  }
  std::string mapping = "(vector";
  for (const auto& [host, ranks] : runs) mapping += fmt::format(",({},1,{})", host, ranks);
  return mapping + ")";
}

}  // namespace

// An mpiexec may itself run in a step of Slurm's, whose variables then say nothing of ours. And
// an srun may run in a task of an mpiexec, so the launcher's name comes first, if we can see it.
bool is_srun(const Client& launcher) {
  if (os::is_slurmstepd(launcher.process())) return true;
  return number_in("SLURM_STEP_NUM_NODES") && !number_in("MPI_LOCALRANKID") &&
         !number_in("OMPI_COMM_WORLD_RANK");
}

std::string find_mapping(Client& launcher) {
  if (auto mapping = launchers_mapping(launcher)) return *mapping;
  launcher.put(place_key(launcher.rank()), own_place(launcher));
  launcher.barrier(arrival_timeout());
  if (launcher.rank() == 0) {
    const std::string mapping = gather_mapping(launcher);
    for (std::size_t offset = 0; offset < mapping.size(); offset += kLongestValue) {
      launcher.put(piece_key(offset), mapping.substr(offset, kLongestValue));
    }
  }
  launcher.barrier(start_timeout(launcher.size()));  // each may have a machine to itself
  std::string mapping;
  while (!mapping.ends_with("))")) mapping += launcher.get(piece_key(mapping.size()), 0);
  return mapping;
}

}  // namespace sluice::pmi
