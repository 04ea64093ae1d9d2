// Which job this is, and which run of it. All ranks have the same.
#pragma once

#include "checkpoint/library/team.h"
#include "checkpoint/rules/inputs.h"
#include "checkpoint/rules/ledger.h"

namespace sluice::checkpoint {

struct Identity {
  std::uint64_t job = 0;  // the same for a rerun, and another for any other job
  // Release 1 knew less of a command, and so may have left this job's checkpoint under this number.
  std::uint64_t job_in_format_1 = 0;
  bool is_named = false;  // it then goes on from a run that has finished, too
  std::uint64_t run = 0;
  std::int32_t attempt = 0;
  BatchJob batch_job;
  Inputs launch;  // what the launcher and the scheduler were given

  // A job that a task of `sluice run` has started inherits the variables of that launch.
  static Identity find(const Team& team, bool is_under_sluice_run, bool is_first_on_machine);
};

std::vector<std::string> own_command();

}  // namespace sluice::checkpoint
