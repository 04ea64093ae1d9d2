#include "launch/process/roll_call.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <random>

namespace sluice::launch {
namespace {

pid_t start_sleeper() {
  const pid_t child = fork();
  if (child != 0) return child;
  while (true) pause();
}

void end_sleeper(pid_t child) {
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(RollCall, HasEndedOnlyWithItsLastProcess) {
  const std::array children{start_sleeper(), start_sleeper()};
  const std::string text = write_roll_call(children);
  for (const pid_t child : children) {
    EXPECT_FALSE(have_all_ended(text));
    end_sleeper(child);
  }
  EXPECT_TRUE(have_all_ended(text));
  EXPECT_TRUE(have_all_ended(text + std::string(100, '\0')));  // as its file grows
  EXPECT_FALSE(have_all_ended("1" + text)) << "the ids of another container prove nothing";
}

TEST(RollCall, OneThatIsCutShortOrEndsInNoiseHidesNoLivingProcess) {
  const std::array children{start_sleeper(), getpid()};
  const std::string text = write_roll_call(children);
  end_sleeper(children[0]);
  std::mt19937 chance(1);
  for (std::size_t length = 0; length <= text.size(); ++length) {
    EXPECT_FALSE(have_all_ended(text.substr(0, length))) << length;
    for (int trial = 0; trial < 100; ++trial) {
      std::string noisy = text.substr(0, length) + '\0';
      for (int count = 0; count < 20; ++count) noisy += static_cast<char>(chance());
      EXPECT_FALSE(have_all_ended(noisy)) << length;
    }
  }
}

TEST(RollCall, AProcessThatWeCouldNotSeeNeverCountsAsEnded) {
  EXPECT_FALSE(have_all_ended(write_roll_call(std::array{pid_t{0}})));
}

}  // namespace
}  // namespace sluice::launch
