// Counters on rare branches, so that the simulator can show that it reached each of them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#define SLUICE_MARK(name) (++::sluice::mark_named<name>.hits)

namespace sluice {

struct Mark;

// Every mark that is linked into the program, reached or not.
inline std::vector<Mark*>& all_marks() {
  static std::vector<Mark*> marks;
  return marks;
}

struct Mark {
  explicit Mark(const char* mark_name) : name(mark_name) { all_marks().push_back(this); }
  const char* name;
  std::uint64_t hits = 0;
};

template <std::size_t kLength>
struct MarkName {
  constexpr MarkName(const char (&name)[kLength]) { std::copy_n(name, kLength, text); }
  char text[kLength]{};
};

template <MarkName kName>
inline Mark mark_named{kName.text};

}  // namespace sluice
