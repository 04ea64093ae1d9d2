#include "checkpoint/rules/inputs.h"

#include <map>

namespace sluice::checkpoint {

std::vector<std::string> differences(const Inputs& recorded, const Inputs& present) {
  std::map<std::string_view, std::uint64_t> digests;
  for (const Input& each : present) digests.emplace(each.name, each.digest);
  std::vector<std::string> names;
  for (const Input& each : recorded) {
    if (each.digest == Input::kOutput) continue;
    const auto found = digests.find(each.name);
    if (found == digests.end() || (found->second != each.digest && found->second != Input::kOutput))
      names.push_back(each.name);
  }
  return names;
}

}  // namespace sluice::checkpoint
