#include "rank/hosted/pmix_launcher.h"

#include <fmt/format.h>
#include <unistd.h>

#include "os/process_environment.h"
#include "pmi/meeting.h"

namespace sluice {
namespace {

constexpr const char* kNamespaceVariable = "PMIX_NAMESPACE";

pid_t parent_of(pid_t process) {
  constexpr std::string_view kParent = "PPid:";
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kParent)) return std::stoi(line.substr(kParent.size()));
  }
  return 0;
}

bool belongs_to_our_task(pid_t process) {
  const auto shares = [process](const char* name) {
    return os::variable_of(process, name) == std::getenv(name);
  };
  return shares(kNamespaceVariable) && shares(pmi::kPmixRankVariable);
}

}  // namespace

bool has_pmix_launcher() {
  const char* name = std::getenv(kNamespaceVariable);
  return name != nullptr && pmi::number_in(pmi::kPmixRankVariable) &&
         !std::string_view(name).starts_with(pmi::kPosedNamespacePrefix);
}

pid_t find_pmix_launcher() {
  pid_t ancestor = getppid();
  while (belongs_to_our_task(ancestor)) ancestor = parent_of(ancestor);
  return ancestor;
}

}  // namespace sluice
