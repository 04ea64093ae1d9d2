// What the launcher posts for libsluice-checkpoint. Each machine has one desk (see
// checkpoint/store/desk.h), which the processes that it forks share. Without one these do nothing.
#pragma once

#include "checkpoint/store/desk.h"
#include "launch/run_options.h"

namespace sluice::launch {

// In the process that outlives a machine's attempts. `position` is its keeper's number.
void open_checkpoint_desk(std::int32_t position);
// As an attempt starts a rank here. Returns the variable for that rank.
std::string seat_at_checkpoint_desk(const RunOptions& options, Time time_limit_at);

// Before the ranks get SIGTERM: this machine is being drained or evicted, so that no copy may be
// left only here.
void post_leaving();
// The same for a drain, which is certainly no part of a stop, so that nobody waits to see.
void post_drained();
// The same to the ranks, for a drain that may yet be put off or refused. It lasts for one attempt.
void post_notice();
void withdraw_notice();
// The ranks are told to end, so whatever they exit with, their work is unfinished.
void post_stopping();
// So it may be after SIGUSR1 or SIGUSR2, with which a scheduler warns of its limit.
void post_user_signal(int signal);
// No attempt will follow this one, so its next commit is the last, even during a drain.
void post_ending();
// How many more machines the job could replace.
void post_spares_left(std::int32_t spares);
void post_deadline(Time at);

const checkpoint::Desk* checkpoint_desk();  // to read; null if there is none
// What the library has seen in the latest attempt.
bool has_rank_had_sigterm_at_desk();
bool has_work_finished_at_desk();  // all ranks have reached MPI_Finalize without a signal

// A job may be stopped while its ranks cannot copy its newest commit to the shared folder. Its
// keepers then do that, in a grace of their own. The last returns a line if it fails.
bool has_commit_to_share();
void note_jobs_stop();
std::string share_commit_if_stopped(int exit_code, Duration grace);

// Whether close_checkpoint_desk() would remove anything after a success.
bool has_copies_to_remove();
// With the whole job's final exit code, after its output and report. Where that is not known, do
// not call it. It removes the local copies of a job that has finished.
void close_checkpoint_desk(int exit_code);

}  // namespace sluice::launch
