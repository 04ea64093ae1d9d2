#include "os/process_state.h"

#include <gtest/gtest.h>
#include <spawn.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

namespace sluice {
namespace {

bool has_ended(pid_t process) {
  return os::state_of(process).life == os::ProcessState::Life::kEnded;
}

TEST(ProcessState, AProcessStaysEndedWhileItsParentCollectsIt) {
  for (int round = 0; round < 300; ++round) {
    char name[] = "true";
    char* const words[] = {name, nullptr};
    pid_t child = 0;
    ASSERT_EQ(posix_spawnp(&child, name, nullptr, nullptr, words, environ), 0);
    siginfo_t end{};
    ASSERT_EQ(waitid(P_PID, child, &end, WEXITED | WNOWAIT), 0);

    std::atomic<bool> is_collected = false;
    std::thread parent([&] {
      waitpid(child, nullptr, 0);
      is_collected = true;
    });
    bool has_stayed_ended = true;
    while (!is_collected) has_stayed_ended &= has_ended(child);
    parent.join();
    ASSERT_TRUE(has_stayed_ended) << "in round " << round;
  }
}

}  // namespace
}  // namespace sluice
