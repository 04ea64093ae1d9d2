#include "rank/hosted/pmix_claim.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <stdexcept>

#include "os/ancestors.h"
#include "pmi/client.h"
#include "rank/hosted/pmix_launcher.h"

namespace sluice {
namespace {

// Such a task has nobody to be mixed up with. It is often a shell.
bool is_only_task() {
  const bool is_slurms = std::string_view(std::getenv(kPmixNamespaceVariable)).starts_with("slurm");
  return pmi::number_in(is_slurms ? "SLURM_STEP_NUM_TASKS" : "OMPI_COMM_WORLD_SIZE") == 1;
}

// A launcher that was killed leaves its folder, and a later one may get the same folder and
// namespace. So the name also depends on the server's port.
std::string name_of_claim() {
  const char* const server = std::getenv("PMIX_SERVER_URI2");
  const std::string job =
      fmt::format("{} {}", std::getenv(kPmixNamespaceVariable), server ? server : "");
  return fmt::format("sluice-{:x}-{}", std::hash<std::string>()(job),
                     std::getenv(pmi::kPmixRankVariable));
}

// The claim is an empty file in the launcher's folder, which the launcher removes with the job.
// False also if there is no such folder: in one that all can write to, anybody could make the file.
bool was_claimed_before() {
  const char* const folder = std::getenv("PMIX_SERVER_TMPDIR");
  struct stat status {};
  if (!folder || stat(folder, &status) != 0 || (status.st_mode & S_IWOTH) != 0) return false;
  const std::string path = fmt::format("{}/{}", folder, name_of_claim());
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR);
  if (file < 0) return errno == EEXIST;
  close(file);
  return false;
}

}  // namespace

void claim_pmix_task() {
  if (is_only_task()) return;
  if (!was_claimed_before() && !os::is_tool_of_a_rank(find_pmix_launcher())) return;
  throw std::runtime_error(
      "each task can run one MPI program only; use one mpirun or srun for each");
}

}  // namespace sluice
