#include "pmi/pmix_claim.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <stdexcept>
#include <utility>

#include "os/ancestors.h"
#include "pmi/client.h"
#include "pmi/pmix_launcher.h"

namespace sluice {
namespace {

// Such a task has nobody to be mixed up with. It is often a shell.
bool is_only_task() {
  const bool is_slurms = std::string_view(std::getenv(kPmixNamespaceVariable)).starts_with("slurm");
  return pmi::number_in(is_slurms ? "SLURM_STEP_NUM_TASKS" : "OMPI_COMM_WORLD_SIZE") == 1;
}

// A launcher that was killed leaves its folder, and a later one may get the same folder and
// namespace. So this also depends on the server's port.
std::size_t hash_of_task() {
  const char* const server = std::getenv("PMIX_SERVER_URI2");
  return std::hash<std::string>()(fmt::format("{} {} {}", std::getenv(kPmixNamespaceVariable),
                                              server ? server : "",
                                              std::getenv(pmi::kPmixRankVariable)));
}

// The claim is an empty file in the launcher's folder, which the launcher removes with the job.
// There is none without such a folder: in one that all can write to, anybody could make the file.
std::string path_of_claim() {
  const char* const folder = std::getenv("PMIX_SERVER_TMPDIR");
  struct stat status {};
  if (!folder || stat(folder, &status) != 0 || (status.st_mode & S_IWOTH) != 0) return "";
  return fmt::format("{}/sluice-{:x}", folder, hash_of_task());
}

bool was_folder_claimed_before() {
  const int file = open(path_of_claim().c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR);
  if (file < 0) return errno == EEXIST;
  close(file);
  return false;
}

// Not every program can reach that folder. So the claim is also left with the task's scripts above
// us, in their limit on file locks, which Linux does not enforce. It is a huge number.
rlim_t limit_of_claim() { return hash_of_task() >> 2 | rlim_t{1} << 61; }

bool were_scripts_claimed_before() {
  const rlim_t claim = limit_of_claim();
  const pid_t launcher = find_pmix_launcher();
  for (const pid_t script : os::ancestors_of(getpid())) {
    rlimit locks{};
    if (script == launcher || prlimit(script, RLIMIT_LOCKS, nullptr, &locks) != 0) break;
    if (std::exchange(locks.rlim_cur, claim) == claim) return true;
    prlimit(script, RLIMIT_LOCKS, &locks, nullptr);
  }
  return false;
}

}  // namespace

bool is_pmix_task_claimed() {
  rlimit locks{};  // inherited from those scripts
  return access(path_of_claim().c_str(), F_OK) == 0 ||
         (getrlimit(RLIMIT_LOCKS, &locks) == 0 && locks.rlim_cur == limit_of_claim());
}

void claim_pmix_task() {
  const bool is_taken = was_folder_claimed_before() || were_scripts_claimed_before() ||
                        os::is_tool_of_a_rank(find_pmix_launcher());
  if (!is_taken || is_only_task()) return;
  throw std::runtime_error(
      "each task can run one MPI program only; use one mpirun or srun for each");
}

}  // namespace sluice
