#pragma once

#include <string>
#include <vector>

namespace sluice::os {

// As exec wants its arguments and its environment. The strings must outlive the list.
inline std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace sluice::os
