#include "os/run_queue.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "os/clock.h"

namespace sluice::os {
namespace {

using namespace std::chrono_literals;

TEST(RunQueueLog, APauseWithALongWaitIsExcusedAsAWhole) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP() << "no counts";
  RunQueueLog log;
  count_as_wait_for_processor(kLongWait);
  EXPECT_GE(log.waited_since(now() - 1h), 1h);
}

}  // namespace
}  // namespace sluice::os
