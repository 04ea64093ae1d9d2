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
  speak_for_host(launcher.process(), line);
  launcher.watch().kill_stopped_agent();
  launcher.abort(exit_code);
  _exit(exit_code);
}

void refuse_job(const Client& launcher, const ProcessLost& loss) {
  refuse_job(launcher, 0, loss.what());
}

}  // namespace sluice::pmi
