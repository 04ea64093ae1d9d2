#include "launch/checkpoint_desk.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <csignal>

#include "checkpoint/store/desk.h"
#include "launch/process/signals.h"
#include "os/clock.h"
#include "os/host_name.h"
#include "os/kept_descriptor.h"
#include "os/mapping.h"
#include "protocol/job/outcome.h"

namespace sluice::launch {
namespace {

using checkpoint::Desk;

Desk* desk = nullptr;
bool has_only_notice = false;
int descriptor = -1;
bool is_stopped = false;

}  // namespace

void open_checkpoint_desk(std::int32_t position) try {
  static const os::KeptDescriptor file(os::create_shared_memory(sizeof(Desk), "sluice-desk"));
  static const os::Mapping page = os::Mapping::shared(file.number());
  descriptor = file.number();
  fcntl(descriptor, F_SETFD, 0);  // the ranks inherit it, even into a container
  desk = new (page.bytes().data()) Desk{.position = position};
} catch (const std::system_error&) {
  // Most jobs need none, and the library refuses what it cannot do without.
}

std::string seat_at_checkpoint_desk(const RunOptions& options, Time time_limit_at) {
  if (desk && desk->attempt != options.attempt) {
    if (desk->attempt != options.attempt - 1) desk->seated_since = options.attempt;
    desk->attempt = options.attempt;
    desk->spares_left = options.restarts_used < options.restarts ? options.spares_left : 0;
    desk->is_local_node = options.has_local_nodes();
    desk->deadline = time_limit_at;
    desk->is_stopping = desk->has_rank_had_sigterm = false;
    desk->work = Desk::Work::kUnfinished;
  }
  return fmt::format("{}={}", kDeskVariable, descriptor);
}

void post_notice() {
  if (!desk || desk->is_leaving) return;
  has_only_notice = true;
  desk->is_drained = true;
  desk->is_leaving = true;
}

void withdraw_notice() {
  if (std::exchange(has_only_notice, false)) desk->is_drained = desk->is_leaving = false;
}

void post_leaving() {
  if (std::exchange(has_only_notice, false)) desk->is_drained = false;
  if (desk) desk->is_leaving = true;
}

void post_drained() {
  const bool had_only_notice = std::exchange(has_only_notice, false);
  if (desk && (!desk->is_drained.exchange(true) || had_only_notice)) desk->mark_shelf_as_left();
  post_leaving();
}

void post_stopping() {
  if (desk) desk->is_stopping = true;
}

void post_ending() {
  if (desk) desk->is_ending = true;
}

void post_spares_left(std::int32_t spares) {
  if (desk) desk->spares_left = spares;
}

void post_deadline(Time at) {
  if (desk) desk->deadline = at;
}

void post_user_signal(int signal) {
  if (!desk) return;
  ++(signal == SIGUSR1 ? desk->sigusr1s : desk->sigusr2s);
  // The library cannot see what it does to a program that writes its result after MPI_Finalize.
  auto finished = Desk::Work::kFinished;
  desk->work.compare_exchange_strong(finished, Desk::Work::kUnfinished);
}

const Desk* checkpoint_desk() { return desk; }

bool has_rank_had_sigterm_at_desk() { return desk && desk->has_rank_had_sigterm; }

bool has_work_finished_at_desk() { return desk && desk->work == Desk::Work::kFinished; }

bool has_commit_to_share() { return desk && !desk->is_drained && desk->has_commit_to_share(); }

void note_jobs_stop() { is_stopped = true; }

std::string share_commit_if_stopped(int exit_code, Duration grace) try {
  if (exit_code != 0 && (is_stopped || is_code_of_a_stop(exit_code)) && !is_user_in_a_hurry() &&
      has_commit_to_share())
    desk->share_commit(os::now() + grace);
  return "";
} catch (const std::runtime_error& error) {
  return fmt::format("{} could not copy its part of checkpoint {} to the shared folder: {}",
                     os::host_name(), desk->ledger().value().newest.number, error.what());
}

bool has_copies_to_remove() { return desk && desk->work != Desk::Work::kUnfinished; }

void close_checkpoint_desk(int exit_code) {
  if (desk && exit_code == 0) desk->remove_copies_if_finished();
}

}  // namespace sluice::launch
