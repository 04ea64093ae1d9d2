#include "pmi/client.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace sluice::pmi {
namespace {

TEST(ArrivalTimeout, IsFiveMinutesUnlessItIsSet) {
  setenv("SLUICE_JOIN_TIMEOUT", "30m\r", 1);
  EXPECT_EQ(arrival_timeout(), std::chrono::minutes(30));
  unsetenv("SLUICE_JOIN_TIMEOUT");
  EXPECT_EQ(arrival_timeout(), std::chrono::minutes(5));
}

}  // namespace
}  // namespace sluice::pmi
