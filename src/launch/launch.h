// What all the machines started by one `sluice run` have in common, and how they end.
#pragma once

#include "launch/output/console.h"
#include "launch/report/report.h"
#include "os/exit_status.h"

namespace sluice::launch {

// After Ctrl-C or a hangup, ranks have this long to act on the signal. SIGTERM gives the whole
// grace.
inline constexpr Duration kInterruptGrace = std::chrono::seconds(1);
// When a failed job's ranks have been killed, a machine goes on telling the others for this long.
inline constexpr Duration kFarewellLimit = std::chrono::seconds(1);

struct Launch {
  const RunOptions& options;
  const std::vector<Program>& programs;
  Console& console;
};

struct Ending {
  int exit_code = 0;
  bool interrupted = false;
};

inline std::string interruption_cause(int signal) {
  return "sluice run was interrupted by " + os::signal_name(signal);
}

inline std::string forwarder_death_cause(int wait_status) {
  return "the process that forwards the ranks' output " + os::describe_exit(wait_status);
}

// Only the low byte reaches the shell, and a failure must not turn into 0.
inline int shell_exit_code(int code) {
  return code != 0 && (code & 0xff) == 0 ? kExitFailure : code & 0xff;
}

// Tells the user if it fails.
inline bool write_final_report(const Launch& launch, const Report& report) {
  try {
    write_report(launch.options.report_path, report);
    return true;
  } catch (const LaunchError& error) {
    launch.console.say(error.what());
    return false;
  }
}

}  // namespace sluice::launch
