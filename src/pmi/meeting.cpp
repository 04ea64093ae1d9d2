#include "pmi/meeting.h"

#include <unistd.h>

#include <cstdio>
#include <thread>

#include "pmi/speaker.h"

namespace sluice::pmi {

void refuse_job(const Client& launcher, int turn, const std::string& line, int exit_code) {
  constexpr Duration kTurn = std::chrono::seconds(2);
  std::fflush(nullptr);
  std::this_thread::sleep_for(turn * kTurn);
  if (become_speaker(launcher.process())) {
    dprintf(STDERR_FILENO, "sluice: %s\n", line.c_str());
    // MPICH's mpiexec drops output that it has not read by the time that it hears of an abort.
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  } else {
    std::this_thread::sleep_for(2 * kTurn);  // our abort could get the speaker killed too early
  }
  launcher.watch().kill_stopped_agent();
  launcher.abort(exit_code);
  _exit(exit_code);
}

void refuse_job(const Client& launcher, const ProcessLost& loss) {
  refuse_job(launcher, 0, loss.what());
}

}  // namespace sluice::pmi
