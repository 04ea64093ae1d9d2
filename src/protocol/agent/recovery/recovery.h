// One machine's part in a recovery. When a rank's pool overflows, the whole job stops sending,
// waits until the network is empty, and resumes. Only then are the rejected messages sent again.
// docs/protocol.md has the whole story.
//
// Recoveries are numbered, and the number is called the epoch. In each, every machine stops once
// and resumes once, in that order, however late it hears of them:
//
//   stop     A machine stops when one of its ranks overflows, or when any record shows that another
//            machine has stopped. It tells its children, and acknowledges what it has received.
//   drain    Evidence that machines have stopped and links are empty climbs both trees (fan_in.h).
//   resume   Either root resumes when its evidence is complete; or, after a timeout, when a
//            small fence covers the rest (fence.h). The news goes down both trees.
//
// That is a *thorough* recovery, and costs each machine some twenty packets. Where packets are
// dear, a recovery first tries with three: the stop and the resume take only the first tree, and a
// tally (tally.h) confirms the drain. If that takes too long, one machine turns thorough, and with
// it all that hear from it.
//
// The Machine owns it, and implements Traffic. It passes in every record of a recovery, reports
// every data record to on_data() or drain(), and calls advance() after any event and at the
// deadline. on_record() and advance() may stop the machine, but only advance() resumes it.
#pragma once

#include <array>
#include <deque>

#include "protocol/agent/recovery/drain.h"
#include "protocol/agent/recovery/fan_in.h"
#include "protocol/agent/recovery/freeze_watch.h"
#include "protocol/agent/recovery/tally.h"
#include "protocol/agent/recovery/timing.h"

namespace sluice {

class Recovery {
 public:
  // The machine that is being stopped and resumed.
  class Traffic {
   public:
    virtual ~Traffic() = default;
    virtual void on_stop() = 0;
    virtual void on_resume() = 0;
    // The machines to which its ranks' own connections still have bytes in flight. During a stop
    // the list only shrinks.
    virtual std::vector<NodeId> undrained_machines() const { return {}; }
    // This rank may now ask for what it rejected.
    virtual void on_recovered(RankId rank) = 0;
    // Writes the records that have been appended, ahead of whatever else the machine has to do.
    virtual void write_links(Time now) = 0;
    // A machine can freeze at any moment, so its resume is timed by readings on both sides of it.
    virtual Time read_clock() const = 0;
  };

  Recovery(const JobSettings& job, const RecoveryLimits& limits, NodeId self, LinkSet& links,
           Traffic& traffic, Time now);

  // The machines to which it may send records, other than those from which data has come.
  std::vector<NodeId> neighbours() const;

  Drain& drain() { return drain_; }
  void on_overflow(RankId rank, Time rejected_at);
  void on_record(NodeId from, RecordKind kind, ConstBytes body, Time now);
  // A record of any kind has arrived, for this machine or another. The roots may be cut off
  // together.
  void on_any_record(NodeId via, Time now) {
    if (via != fan_ins_[1].tree().root()) timing_.on_record_from_no_root(now);
  }
  // A packet for this machine has arrived, which was sent after so many resumes.
  void on_data(NodeId via, std::uint64_t senders_epochs_ended, Time now);

  void advance(Time now);
  Time deadline() const;

  bool is_stopped() const { return epoch_ > epochs_ended_; }
  bool must_stop() const {
    return !is_stopped() && (newest_epoch_ > epoch_ || !overflows_.empty());
  }
  // How often this machine has resumed.
  std::uint64_t epochs_ended() const { return epochs_ended_; }
  bool is_idle() const { return !is_stopped() && !must_stop() && timing_.is_settled(); }
  // Even when this machine is idle, that one may still be waiting for its last resume.
  bool may_be_awaited_by(NodeId peer) const {
    return epochs_ended_ > 0 && fan_ins_[1].tree().is_root() && peer == fan_ins_[1].superior();
  }
  // With which it last resumed.
  const Fence& fence() const { return fence_; }
  const RecoveryLog& log() const { return log_; }  // kept by machine 0 alone
  RecoveryProgress progress(Time now) const;

 private:
  struct EpochBody {
    std::uint64_t epoch = 0;
  };
  struct StopBody {
    std::uint64_t epoch = 0;
    std::uint64_t is_thorough = 0;
  };
  struct Overflow {
    RankId rank = 0;
    Time rejected_at{};
  };

  Time observe(Time now);
  void hear_of_stop(std::uint64_t epoch, NodeId from, Time now);
  bool has_heard_from_above() const;
  void on_first_answer(Time now);
  void on_report(NodeId from, ConstBytes body, Time now);
  void on_resume_record(NodeId from, ConstBytes body, Time now);
  void hear_of_thorough_stop(std::uint64_t epoch, NodeId from, Time now);
  void stop(Time now);
  void turn_thorough(Time now);
  bool is_thorough() const { return thorough_since_ != kNever; }
  void send_stops(Time now);
  void send_owed_resume();
  void keep_tally(Time now);
  void decide(Fence fence);
  std::vector<LinkName> undrained_links() const;
  Evidence own_evidence(Time now);
  void gather_and_decide(Time now);
  void resume(Time now);
  void blame_child(const FanIn& fan_in, NodeId child, Time asked_at, Time now);
  void blame_own_side_of_a_cut(Time now);
  void serve_overflows();
  const FanIn* as_root() const;

  const JobSettings& job_;
  const RecoveryLimits& limits_;
  NodeId self_;
  LinkSet& links_;
  RecordWriter writer_;
  Traffic& traffic_;
  Drain drain_;
  std::array<FanIn, 2> fan_ins_;
  std::array<std::vector<NodeId>, 2> followers_;  // by tree; the other root counts to the first
  Tally tally_;
  FreezeWatch freeze_watch_;
  RecoveryLog log_;
  RecoveryTiming timing_;
  Time now_;

  std::uint64_t epoch_ = 0;            // the latest in which this machine has stopped
  std::uint64_t epochs_ended_ = 0;     // the same, or one less while it is stopped
  std::uint64_t newest_epoch_ = 0;     // in which any machine is known to have stopped
  std::uint64_t superiors_epoch_ = 0;  // the same for either of its superiors
  std::uint64_t thorough_epoch_ = 0;   // the same for any machine that has turned thorough
  std::uint64_t newest_sender_ = 0;    // the most resumes after which any packet here was sent
  std::uint64_t owed_resume_ = 0;      // the epoch whose resume the second tree lacks, or zero
  std::deque<Fence> resumes_;          // that it has heard of, for the epochs after epochs_ended_
  std::vector<Overflow> overflows_;    // of its own ranks, not yet recovered
  std::optional<DrainReport> other_root_report_;
  std::uint64_t other_root_epochs_ended_ = 0;
  Latecomers latecomers_{0};  // only a root has any

  Time noticed_at_{}, alerted_at_{};
  Time stopped_at_{};
  Time thorough_since_ = kNever;
  Time answered_at_{};     // since when it may blame its children for a wait, or kNever
  Time outnumbered_at_{};  // when this root last seemed to be on the smaller side of a cut
  Duration own_stall_{};   // the latest that its timer has been since the stop
  RecoveryEvents events_;
  Fence fence_;
};

}  // namespace sluice
