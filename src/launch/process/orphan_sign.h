// When `sluice run` is killed, its ranks still get their error and their grace. A rerun would write
// the same files meanwhile. So whoever is left with those ranks puts up a sign, on their host and
// in their folder. Ranks of the same program in the same folder do not start while it is up.
//
// A front whose host loses power leaves nobody to do that for a frozen host. So the sweeper of one
// that grants leases keeps a pulse in the folder. One that has stopped counts as a sign for the
// same command, for the term that its holder has written down.
#pragma once

#include <string>

#include "launch/process/folder_sign.h"
#include "launch/process/roll_call.h"
#include "launch/run_options.h"
#include "os/file_descriptor.h"

namespace sluice::launch {

inline constexpr const char* kWaitsForOrphans =
    "the start waits for the ranks of an earlier job, which has lost its launcher";
inline constexpr const char* kOrphansStay =
    "an earlier job of this program in this folder has lost its launcher, and still runs; wait for "
    "it, or kill its ranks";
// They last no longer if their job had the same options. OrphanSign::longest_wait() knows better.
Duration longest_wait_for_orphans(const RunOptions& options);
// For a machine that has no front, before it joins. Throws LaunchError.
void wait_for_orphans(const RunOptions& options);

// On the host it is the abstract name of a socket, so it goes when its holder does.
class OrphanSign {
 public:
  explicit OrphanSign(const RunOptions& options);

  void put_up();
  void take_down();
  // For a front's sweeper, and for the keepers that it answers for; see FolderSign.
  void start_pulse(PulseNews& news);
  // For an agent under another launcher, which answers only for these processes of its own host.
  void start_pulse_for(std::span<const pid_t> processes) {
    pulse_.put_up(write_roll_call(processes));
  }
  void remove_pulses_of_peers() const { pulse_.remove_files_of_peers(); }
  void stop_pulse() { pulse_.take_down(); }
  void stand_for_front(std::size_t keepers) { in_folder_.stand_for_front(keepers); }
  bool has_left(std::size_t keeper) const { return in_folder_.has_left(keeper); }
  void mark_as_left(std::size_t keeper) const { in_folder_.mark_as_left(keeper); }
  // One of another user's does not count. The second may wait for a file server.
  bool is_up_on_this_host() const;
  bool is_up_in_the_folder();
  // After that look: whether the same command had a pulse, and when to give up on the orphans.
  bool has_seen_a_pulse() const { return pulse_.longest_term_seen() != Duration{}; }
  Duration longest_wait() const;

 private:
  std::string name_;
  os::FileDescriptor socket_;
  FolderSign in_folder_;
  FolderSign pulse_;
  const bool is_joining_;
  const Duration least_wait_;
  const Time began_;
  Time stays_up_until_{};
};

}  // namespace sluice::launch
