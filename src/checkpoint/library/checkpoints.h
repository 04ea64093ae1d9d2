// The four calls, and what lasts from one to the next. All are collective, and throw a Refusal.
#pragma once

#include "checkpoint/library/deadline.h"
#include "checkpoint/library/sharing.h"
#include "checkpoint/library/votes.h"

namespace sluice::checkpoint {

class Checkpoints {
 public:
  explicit Checkpoints(const Team& team);

  const char* restore();
  bool is_due();
  const char* begin();
  void commit();

  void on_finalize();
  void on_exit(int code);

 private:
  // What the job has been told, as far as a commit has answered it.
  struct Notices {
    bool is_leaving = false;
    bool is_stopping = false;
    bool is_ending = false;
  };

  void get_ready();
  Duration lead() const;
  Ballot ballot() const;
  void vote();
  void count(const Ballot& result);
  std::vector<NodeId> leaving_machines(const Ballot& result) const;
  bool is_last(const Ballot& result, const std::vector<NodeId>& leaving) const;
  [[noreturn]] void refuse_mistake(const std::string& mistake);
  void refuse_unreceived_messages();
  std::vector<Entry> accept_draft(const Piece& own);
  void make_whole(const Stamp& stamp);
  bool let_machines_go(Ballot result);
  void share(const Ballot& result, bool is_last);
  void finish_sharing();
  void start_sharing_newest();
  void spare_keeper_the_sharing() const;
  void share_newest();
  void sweep();
  void end_commit();
  bool may_be_stopping_early() const;
  bool may_have_strays() const;
  void leave_end_to_launcher() const;
  void leave_end_to_user();

  Job job_;
  const Team& team_;
  std::optional<Sharing> sharing_;
  Votes votes_;
  VotingPace pace_;
  Chore sweeper_;
  Deadline deadline_;

  bool has_restored_ = false;
  bool has_resumed_ = false;
  bool is_due_ = false;
  bool must_die_ = false;
  Mistakes mistakes_;
  bool has_warned_of_one_machine_ = false;
  bool has_warned_of_messages_ = false;
  Notices answered_;
  std::uint64_t last_number_ = 0;
  std::optional<Stamp> draft_;
  Time began_at_{};
  Time interval_ends_at_ = kNever;
  Duration cost_{};
  std::uint64_t machines_bytes_ = 0;  // that its ranks wrote last time, and so will write again
  std::filesystem::file_time_type draft_made_at_;
  std::uint64_t room_at_begin_ = 0;
  std::string restored_folder_;
  std::string drafts_folder_;
};

}  // namespace sluice::checkpoint
