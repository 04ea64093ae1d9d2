#include "launch/starters/preemption.h"

#include <csignal>
#include <sstream>

#include "launch/starters/commands.h"
#include "os/exit_status.h"
#include "pmi/client.h"

namespace sluice::launch {

// A job counts as signaling, and not as running, until all its nodes have had the signal.
bool is_being_preempted() {
  const std::optional<int> own_job = pmi::number_in("SLURM_JOB_ID");
  if (!own_job) return false;
  std::istringstream lines(
      output_of(std::string(kWithoutSqueueFilters) +
                "SLURM_TIME_FORMAT=%s timeout -s KILL 5 squeue -h -a -t running,signaling -j "
                "\"$SLURM_JOB_ID\" -O JobID,StartTime,PreemptTime 2> /dev/null"));
  for (std::string line; std::getline(lines, line);) {  // one for each job of an array
    std::int64_t job = 0;
    std::int64_t started = 0;
    std::int64_t preempted = 0;  // perhaps before a requeue
    if (std::istringstream(line) >> job >> started >> preempted && job == *own_job)
      return preempted >= started;
  }
  return false;
}

void count_preemption_as_loss(const RunOptions& options, Ending& ending, Console& console) {
  // Under --join, each machine would ask.
  if (options.join || ending.exit_code != os::exit_code_for_signal(SIGTERM)) return;
  if (!is_being_preempted()) return;
  ending.exit_code = kExitLostMachine;
  ending.cause = "Slurm has preempted the job";
  console.say(ending.cause);
}

}  // namespace sluice::launch
