#include "os/ancestors.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>

namespace sluice::os {
namespace {

TEST(Ancestors, AProcessThatIsMarkedAgainMapsNoSecondMark) {
  mark_as_rank(0);
  mark_as_rank(0);
  EXPECT_TRUE(is_marked_as_rank(getpid()));
  int marks = 0;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("mark-of-a-sluice-rank") != std::string::npos) ++marks;
  }
  EXPECT_EQ(marks, 1);
}

}  // namespace
}  // namespace sluice::os
