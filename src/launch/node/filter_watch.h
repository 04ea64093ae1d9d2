// Finds out whether a filter of the ranks' output, as in `./program > >(gzip > out.gz)`, has
// failed.
//
// No shell waits for such a filter, so nobody else would. There are three kinds of evidence.
//
// A filter that outlives its parent becomes our child, and we learn how it ended. By then it looks
// like any other orphan, so we look for filters while the ranks run.
//
// A shell collects its background filters in passing, and keeps their codes to itself. Since Linux
// 6.15 a pidfd tells us those. The wrapper may have asked too, so we heed only ends that mean a
// loss.
//
// Otherwise a filter that a wrapper has collected leaves only a pipe without a reader. So does
// `head`. Such a pipe therefore counts only if it lost its reader just as the job got a signal, and
// unless the reader is known to have exited with 0 before we heard of that.
#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "launch/process/rank_spawner.h"
#include "launch/run_options.h"
#include "os/clock.h"
#include "os/file_descriptor.h"

namespace sluice::launch {

class FilterWatch {
 public:
  struct Rank {
    pid_t child;    // the process that we started
    pid_t program;  // the same, unless an MPI program is known below it
  };

  explicit FilterWatch(const RunOptions& options);

  void note_own_pipes(const RankStreams& streams);

  // When the next look is due. `are_in_mpi` says that all ranks are between MPI_Init and
  // MPI_Finalize, where they get no new filters.
  Time deadline(bool are_in_mpi) const;
  void look(std::span<const Rank> ranks, bool are_in_mpi);

  // The job has got a signal that it may outlive, and that may have gone to every process.
  void on_signal(int signal);
  // These may be monitors. They count as filters only if one of the job's signals kills them.
  void add_suspects(const std::set<pid_t>& processes);
  // The wait for these was interrupted, by a signal that may have gone to every process.
  void on_interrupt(const std::set<pid_t>& awaited);
  // For a child that is no rank.
  void on_child_exited(pid_t child, int wait_status);
  // At the end, when nobody else collects our children.
  void collect_the_ended();
  // A program that has had a signal found no reader at this pipe as it exited.
  void on_unread_pipe_at_exit(ino_t pipe);

  // The signal of the job's that has killed a filter, or 0.
  int deadly_signal() const;
  // Any other bad end, such as "gzip (process 712) was killed by SIGKILL".
  const std::optional<std::string>& failure() const { return failure_; }

 private:
  // A command of a filter that is a script, for which exit code 1 is an error.
  struct Stage {
    pid_t filter;
    std::string name;
    os::FileDescriptor process;
  };

  // A filter whose standard input is an unnamed pipe.
  struct Reader {
    ino_t pipe;
    os::FileDescriptor process;
  };

  // One that reads an MPI program's output, and that a wrapper may collect.
  struct BackgroundFilter {
    pid_t program;
    os::FileDescriptor process;
  };

  bool may_hold_another_process() const;
  void add_filter(pid_t filter, const Rank& rank);
  void judge_background_filters();
  void note_finished_readers();
  void refresh_filters();
  void refresh_stages();
  std::optional<std::string> failed_stage_of(pid_t filter) const;
  void look_at_streams(pid_t writer);

  const int share_of_time_;
  const Time began_ = os::now();
  Time last_look_{};
  Time next_look_ = began_;

  std::map<pid_t, std::string> filters_;  // with their names
  std::map<pid_t, Stage> stages_;
  std::map<pid_t, BackgroundFilter> in_background_;
  std::set<pid_t> suspects_;
  std::set<int> stopped_by_;  // signals that have ended one of those, whoever sent them
  std::optional<std::string> failure_;

  std::map<pid_t, Reader> readers_;
  std::set<ino_t> left_by_readers_;  // with code 0; one that we do not know of may still read
  std::set<ino_t> own_pipes_;
  bool has_seen_other_pipes_ = false;
  std::map<ino_t, Time> just_closed_;  // since when; our copy of a signal may yet come
  std::set<ino_t> closed_unprovoked_;
  bool has_signal_closed_a_pipe_ = false;

  std::set<int> signals_;
  int latest_signal_ = 0;
  Time signalled_at_{};
};

}  // namespace sluice::launch
