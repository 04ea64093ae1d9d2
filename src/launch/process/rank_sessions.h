// Each rank has a session of its own, because Linux shares a busy host's processors out by session.
// See journal/launcher-sessions.md.
//
// So neither the terminal's keys nor a signal to our process group reach the ranks by themselves.
// This makes up for that.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <string>

#include "base/function_ref.h"
#include "base/types.h"
#include "launch/process/orphan_sign.h"
#include "launch/process/rank_spawner.h"
#include "launch/process/shared_array.h"
#include "launch/run_options.h"

namespace sluice::launch {

// Making one forks the sweeper, which has a session of its own too. If this process and all that it
// forks later are killed, the sweeper ends what is left of the ranks once they have had their time.
// It calls hold_signals(). Make it before a Descendants, and keep it until _exit.
class RankSessions {
 public:
  // A sweeper may have a name. This then first waits for an earlier one of that name to finish.
  // For its pulse, see OrphanSign.
  RankSessions(const RunOptions& options, const std::string& name = "", bool keeps_pulse = false);

  // For the parent of these ranks, or an ancestor. From now on Ctrl-Z stops them along with it, and
  // Ctrl-\ ends them. The calls below are about these ranks alone.
  void take_charge_of(RankId first, RankId end);
  void add(RankId rank, pid_t leader);
  void add_sharer(RankId rank, pid_t process) { groups_[rank].sharer = process; }  // of our group
  void signal_sharers(int signal) const;
  // An empty group's id may be given to a stranger. So whoever collects a child calls the first
  // with that child's group. The second looks at all, and is for when nobody may have done so.
  void forget_if_empty(pid_t id);
  void forget_the_empty();
  bool has(pid_t process) const;
  void signal_all(int signal) const;

  // Every process of all the job's ranks on this host, in whichever group or session.
  void kill_all();
  // From then on the sweeper kills every rank, unless a later call comes first.
  void kill_all_at(Time deadline) { deadline_[0] = deadline; }
  // That keeper's ranks may run until then, and a frozen host puts up no OrphanSign. So if we end
  // sooner, the sweeper stays and holds one for them.
  void answer_for(std::size_t keeper, Time end) { lease_ends_[keeper] = end; }
  // The kernel kills `owner`, even a stopped one, when the fuse of this pipe blows, if the rank has
  // inherited such a tether. A group is given as -id. Without a pipe there are no tethers.
  void tether_ranks_to(os::FileDescriptor fuses_pipe) { fuses_pipe_ = std::move(fuses_pipe); }
  os::FileDescriptor make_tether(RankInheritance& inheritance) const;
  static void tie(const os::FileDescriptor& tether, pid_t owner);
  int lifeline() const { return lifeline_.get(); }
  int tethers_end() const { return fuses_pipe_.get(); }
  pid_t sweeper() const { return sweeper_; }
  // It has a session of its own, so only a signal to every process reaches it, as in a shutdown.
  bool has_sweeper_had_sigterm() const;
  // A shutdown may reach it last. This blocks.
  void await_sweepers_sigterm(Duration at_most = std::chrono::milliseconds(500)) const;
  // Before a restart: why not, if a rerun has taken this job for dead. It may block for a second.
  std::optional<std::string> obstacle_to_restart();
  // Last of all, when no rank is left here.
  void dismiss_sweeper(bool has_succeeded = false) const;

 private:
  struct Group {
    std::atomic<pid_t> id;  // 0 for none
    std::atomic<std::uint64_t> leaders_birth;
    std::atomic<pid_t> sharer;
  };

  [[noreturn]] void become_sweeper(int lifeline, int name, Duration grace);
  void kill_all_while(FunctionRef<bool()> is_due);
  bool answers_for_other_hosts() const;
  void wait_for_ranks(Time deadline);

  SharedArray<Group> groups_;  // by rank
  std::span<Group> own_ = groups_;
  SharedArray<std::atomic<Time>> deadline_{1};
  SharedArray<std::atomic<Time>> lease_ends_;  // by keeper
  const bool keeps_pulse_;
  const bool is_peer_;  // a machine of a `--join` with restarts
  SharedArray<PulseNews> pulse_news_{1};
  Time last_awaited_beat_{};
  OrphanSign orphan_sign_;
  os::FileDescriptor lifeline_;
  os::FileDescriptor fuses_pipe_;
  pid_t sweeper_ = 0;
};

}  // namespace sluice::launch
