// The part of an OrphanSign that other hosts can see: a hidden folder in the job's own, with a file
// for each holder. It is there only while ranks are without their launcher.
//
// A holder may lose power, and locks need not reach other hosts. So its file grows every second,
// and counts only while it does. No two clocks are compared. But the holder's host may only be
// frozen. So the file's name has a term, within which the ranks are dead after it has last grown.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/function_ref.h"
#include "base/types.h"

namespace sluice::launch {

// What a holder's thread finds out, for the processes that it answers for.
struct PulseNews {
  std::atomic<Time> beat_at{};
  // It stood still for its whole term, and a later job has removed its file and so has begun.
  std::atomic<bool> is_outwaited = false;
};

class FolderSign {
 public:
  // In place of the job's id, for a machine of a `--join` with restarts. While one of those lives
  // it answers for the leases of all, so their files count only if none of them grows. A machine
  // does not wait for the file with its own number, which may be all that its own disk has after a
  // reboot: the others wait for that one. Give no number if there are no others.
  static std::string id_of_peer(const std::string& job_id, std::optional<int> machine);

  // Words for a job's name and its variables. A rerun may have changed either. A job of the same
  // task that differs in both is another shot: we wait for its ranks, but do not take its place.
  struct Shot {
    std::string name;
    std::string variables;
  };

  // `task` is a word that tells the jobs of a sweep apart.
  FolderSign(std::string path, const std::string& job_id, std::string task, Duration term,
             Shot shot = {})
      : path_(std::move(path)),
        shot_(std::move(shot)),
        fronts_word_(".front-" + job_id + "."),
        has_job_id_(!job_id.empty()),
        task_(std::move(task)),
        term_(term) {}
  ~FolderSign() { take_down(); }

  // A thread does the work, so that a hung file system holds these up for only a moment.
  // A reader on this host need not wait for the term once all of a roll call have ended.
  void put_up(const std::string& roll_call = "", PulseNews* news = nullptr);
  void take_down();
  void remove_files_of_peers() const;  // once their job has succeeded
  // This one blocks. It removes the files of dead holders. That of another task counts only until
  // our wait has outlasted its term by `overtime`.
  bool is_up(Duration waited, Duration overtime);
  // For a folder whose files grow while all is well: whether one of this task has stood still since
  // the first call, and its term has not passed. It blocks.
  bool has_any_stopped();
  // Of the files that those two have heeded. Zero if there was none.
  Duration longest_term_seen() const { return longest_term_seen_; }

  // Before put_up(), for a holder that stands in for the front. Its file begins with a byte for
  // each keeper, which that keeper sets once it has no ranks and will have none.
  void stand_for_front(std::size_t keepers);
  bool has_left(std::size_t keeper) const { return marks_ && (*marks_)[keeper]; }
  void mark_as_left(std::size_t keeper) const;  // it finds that file, and blocks

 private:
  struct Sighting {
    off_t size = -1;
    Time since{};
  };

  // False if there is no folder.
  bool visit_files(FunctionRef<void(int folder, const std::string& name)> visit) const;
  bool is_held(int folder, const std::string& name);
  bool is_of_another_shot(const std::string& name) const;
  void note_files_of_task();
  void forget_the_harmless();

  const std::string path_;
  const Shot shot_;
  const std::string fronts_word_;  // in the name of that file
  const bool has_job_id_;          // a machine of a `--join` has none before it has joined
  const std::string task_;
  const Duration term_;
  Duration longest_term_seen_{};
  std::shared_ptr<std::vector<std::atomic<bool>>> marks_;
  std::optional<std::promise<void>> end_;
  std::thread holder_;
  std::future<void> is_down_;
  std::map<std::string, Sighting> sightings_;
  Time first_look_at_ = kNever;
};

}  // namespace sluice::launch
