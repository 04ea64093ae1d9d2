#include "checkpoint/rules/inputs.h"

#include <map>

namespace sluice::checkpoint {

namespace {

bool is_same(const Input& one, const Input& other) {
  if (one.digest == Input::kOutput || other.digest == Input::kOutput) return true;
  if (one.digest != Input::kUnread && other.digest != Input::kUnread)
    return one.digest == other.digest;
  return one.dated == other.dated && (one.dated != 0 || one.digest == other.digest);
}

}  // namespace

std::vector<std::string> differences(const Inputs& recorded, const Inputs& present) {
  std::map<std::string_view, const Input*> by_name;
  for (const Input& each : present) by_name.emplace(each.name, &each);
  std::vector<std::string> names;
  for (const Input& each : recorded) {
    const auto found = by_name.find(each.name);
    if (found == by_name.end() ? each.digest != Input::kOutput : !is_same(each, *found->second))
      names.push_back(each.name);
  }
  return names;
}

}  // namespace sluice::checkpoint
