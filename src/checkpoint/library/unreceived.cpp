#include "checkpoint/library/unreceived.h"

#include <array>

extern "C" [[gnu::weak, gnu::visibility("default")]] int MPII_Complete_one_sided();
extern "C" [[gnu::weak, gnu::visibility("default")]] int MPII_Get_message_balance(std::int64_t*);

namespace sluice::checkpoint {
namespace {

// In Python, Sluice's library may be loaded beside the one that runs.
bool runs_on_sluice() {
  std::array<char, MPI_MAX_LIBRARY_VERSION_STRING> version{};
  int length = 0;
  MPI_Get_library_version(version.data(), &length);
  return MPII_Get_message_balance && std::string_view(version.data()).starts_with("Sluice");
}

}  // namespace

void complete_one_sided_operations() {
  if (runs_on_sluice()) check_mpi(MPII_Complete_one_sided());
}

// No rank leaves the sum before all have read their balance. So every receive that is counted has
// its send counted too, and the sum is 0 only if nothing is on its way.
std::optional<std::int64_t> count_unreceived_messages(const Team& team) {
  if (!runs_on_sluice()) return std::nullopt;
  std::int64_t balance = 0;
  check_mpi(MPII_Get_message_balance(&balance));
  check_mpi(MPI_Allreduce(MPI_IN_PLACE, &balance, 1, MPI_INT64_T, MPI_SUM, team.comm()));
  return balance;
}

}  // namespace sluice::checkpoint
