// What a job is called: by its user, or else by Slurm, PBS or LSF.
#pragma once

#include <string>

namespace sluice::launch {

// Its job and step, as in "1234.0". Empty outside a scheduler's job.
std::string schedulers_job_name();

// Replaces each %j by the user's name for the job, or by Slurm's job and step if that step can run
// no other. Any other job gets the time and this process's id, behind its scheduler's name.
std::string expand_job_name(std::string path, std::string users_name, bool is_whole_step);

// SLUICE_REPORT, expanded in that way.
std::string report_path_under_another_launcher();

}  // namespace sluice::launch
