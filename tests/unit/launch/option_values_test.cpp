#include "launch/option_values.h"

#include <gtest/gtest.h>

namespace sluice::launch {

using namespace std::chrono_literals;

TEST(OptionValues, Sizes) {
  EXPECT_EQ(parse_size("4096"), 4096);
  EXPECT_EQ(parse_size("256k"), 256 * kKiB);
  EXPECT_EQ(parse_size("1.5M"), 1536 * kKiB);
  EXPECT_EQ(parse_size("8GiB"), 8192 * kMiB);
  for (const char* bad : {"", "M", "-1M", "1 M", "1MM", "1e3", "nan", "inf", "99999999999G"}) {
    EXPECT_FALSE(parse_size(bad)) << bad;
  }
  for (const char* text : {"0", "1025", "16K", "1536K", "64M", "2048G"}) {
    EXPECT_EQ(format_size(*parse_size(text)), text);
  }
}

TEST(OptionValues, Durations) {
  EXPECT_EQ(parse_duration("10"), 10s);
  EXPECT_EQ(parse_duration("2.5s"), 2500ms);
  EXPECT_EQ(parse_duration("500ms"), 500ms);
  EXPECT_EQ(parse_duration("5m"), 5min);
  for (const char* bad : {"", "s", "-1", "1d", "99999999999h"}) {
    EXPECT_FALSE(parse_duration(bad)) << bad;
  }
}

}  // namespace sluice::launch
