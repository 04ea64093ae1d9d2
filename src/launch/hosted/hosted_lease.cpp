#include "launch/hosted/hosted_lease.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "launch/hosted/srun_watch.h"
#include "launch/process/pipe.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/local_socket.h"
#include "pmi/client.h"
#include "pmi/meeting.h"
#include "protocol/job/lease.h"

namespace sluice::launch {
namespace {

std::vector<std::string> command_of_first_rank() {
  std::vector<std::string> words;
  std::ifstream line(fmt::format("/proc/{}/cmdline", os::peer_of(pmi::kFirstRankSocket).pid));
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  if (const char* const program = std::getenv(pmi::kProgramVariable); program && words.empty())
    words.emplace_back(program);
  return words;
}

}  // namespace

HostedLease::HostedLease(RunOptions options) : options_(std::move(options)) {
  options_.applications = {{.command = command_of_first_rank()}};
}

void HostedLease::wait_for_earlier_job(pmi::StartWatch& watch, bool says_so) const {
  OrphanSign sign(options_);
  const Time began = os::now();
  // The other ranks give up soon after, and could not say what to do.
  const Duration timeout = pmi::arrival_timeout();
  const Duration patience = timeout - std::min<Duration>(timeout / 4, std::chrono::seconds(10));
  while (true) {
    const Duration waited = os::now() - began;
    if (sign.is_up_in_the_folder() || sign.is_up_on_this_host()) {
      if (std::exchange(says_so, false)) dprintf(STDERR_FILENO, "sluice: %s\n", kWaitsForOrphans);
      if (waited > sign.longest_wait()) throw LaunchError(kOrphansStay);
      if (waited > patience) {
        throw LaunchError(fmt::format(
            "the ranks of an earlier job may still run; raise SLUICE_JOIN_TIMEOUT to {} to wait "
            "for them, or remove .sluice-fronts-* if you know that they are dead",
            std::chrono::ceil<std::chrono::seconds>(sign.longest_wait()).count()));
      }
    } else if (!sign.has_seen_a_pulse() ||
               waited > std::min(SrunWatch::kTimeToNotice + kPulseInterval, patience / 2)) {
      return;  // a job whose launcher had just died has put up its sign by now
    }
    watch.wait_for_input(-1, os::now() + kHeartbeatInterval);
  }
}

// The only machine of a job may wait for a processor for any time, and nobody gives it up. Nor does
// anybody without a silence limit. So there a lease could end a sound job.
void HostedLease::begin(const std::vector<pid_t>& ranks, pid_t launcher) {
  sign_.emplace(options_);
  const SilenceLimit limit = options_.job.silence_limit;
  if (options_.job.shape.nodes == 1 || limit.chosen == SilenceLimit::kOff) return;
  std::vector<pid_t> leased = ranks;
  for (const pid_t rank : ranks) {
    const pid_t wrapper = rank == 0 ? 0 : os::task_of(rank, launcher);
    if (wrapper != 0 && wrapper != rank) leased.push_back(wrapper);
  }
  const os::FileDescriptor pipe = fuse_.emplace(lease_term(limit)).fuse().pipe_for_ranks();
  for (const pid_t process : leased) {
    if (process == 0 || !pipe) continue;
    signal_at_hang_up(tethers_.emplace_back(open_reader_anew(pipe)), process, SIGKILL);
  }
  sign_->start_pulse_for(leased);
}

void HostedLease::note_orphans(bool are_any) {
  if (sign_) are_any ? sign_->put_up() : sign_->take_down();
}

void HostedLease::end() {
  // A fork of ours may have them too.
  for (const os::FileDescriptor& tether : tethers_) fcntl(tether.get(), F_SETOWN, 0);
  tethers_.clear();
  fuse_.reset();
  sign_.reset();
}

}  // namespace sluice::launch
