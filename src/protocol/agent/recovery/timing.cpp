#include "protocol/agent/recovery/timing.h"

#include "base/mark.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

// Lets the burst that follows a resume pass, and gathers the recoveries of a storm into one answer.
constexpr Duration kQuestionDelay = 50ms;
constexpr std::uint64_t kMostInOneAnswer = 256;
constexpr Duration kLongestAge = 24h * 365 * 10;
// Two machines' clocks are taken to run at the same rate, to within one part in this many.
constexpr int kClockRateTolerance = 10'000;

// Tight bounds from the stop and the report are not enough if every question was slow: only a quick
// round trip shows that the child's clock has kept running since then.
bool is_worth_asking_again(int answers, Duration uncertainty, Duration best_round_trip) {
  return (answers < 3 && uncertainty > 1ms) || (answers < 8 && best_round_trip > 10ms);
}

constexpr std::array kLowerBounds{&RecoveryEvents::began, &RecoveryEvents::second_root_decided};
constexpr std::array kUpperBounds{&RecoveryEvents::root_stopped, &RecoveryEvents::decided,
                                  &RecoveryEvents::first_root_decided, &RecoveryEvents::resumed,
                                  &RecoveryEvents::strictly_resumed};

// On the wire, the moment of the answer is zero, and so all others are negative.
RecoveryEvents counted_from(Time now, RecoveryEvents events) {
  const auto count = [&](Time& moment) {
    if (moment != kNever) moment = Time(std::min(moment - now, Duration{}));
  };
  for (const auto bound : kLowerBounds) count(events.*bound);
  for (const auto bound : kUpperBounds) count(events.*bound);
  return events;
}

// The answer was written between `earliest` and `latest`.
RecoveryEvents placed_between(Time earliest, Time latest, RecoveryEvents events) {
  const auto place = [](Time& moment, Time answered, int slack_sign) {
    if (moment == kNever) return;
    require_of_peer(moment <= Time{} && moment > Time(-kLongestAge), "impossible time");
    const Duration age = Time{} - moment;
    moment = answered - age + slack_sign * (age / kClockRateTolerance);
  };
  for (const auto bound : kLowerBounds) place(events.*bound, earliest, -1);
  for (const auto bound : kUpperBounds) place(events.*bound, latest, +1);
  return events;
}

// Two answers about the same events are both true.
void tighten(RecoveryEvents& bounds, const RecoveryEvents& other) {
  for (const auto bound : kLowerBounds) bounds.*bound = std::max(bounds.*bound, other.*bound);
  for (const auto bound : kUpperBounds) bounds.*bound = std::min(bounds.*bound, other.*bound);
}

bool is_later(Time moment, Time than) {
  return moment != kNever && (than == kNever || moment > than);
}

void merge(RecoveryEvents& events, const RecoveryEvents& other) {
  const bool names_earlier_rank =
      other.first_rank >= 0 && (events.first_rank < 0 || other.began < events.began);
  if (names_earlier_rank) events.first_rank = other.first_rank;
  events.began = std::min(events.began, other.began);
  events.second_root_decided = std::min(events.second_root_decided, other.second_root_decided);
  events.root_stopped = std::min(events.root_stopped, other.root_stopped);
  events.decided = std::min(events.decided, other.decided);
  if (is_later(other.resumed, events.resumed)) {
    events.resumed = other.resumed;
    events.last_machine = other.last_machine;
    events.last_machine_stall = other.last_machine_stall;
    events.last_machine_silence = other.last_machine_silence;
  }
  if (is_later(other.strictly_resumed, events.strictly_resumed)) {
    events.strictly_resumed = other.strictly_resumed;
  }
  events.machines_excused += other.machines_excused;
  events.stall.keep_weightier(other.stall);
}

// The first root is this machine, so its time is exact. Of the other's we know two bounds.
std::optional<std::size_t> earlier_root_of(const RecoveryEvents& events) {
  if (events.decided < events.first_root_decided) return 1;
  if (events.first_root_decided - kSimultaneous <= events.second_root_decided) return 0;
  return std::nullopt;
}

Duration part_within(Duration recovery, const RecoveryEvents::Silence& silence) {
  const Duration until_its_end = recovery - std::clamp(silence.ended_before_resume, {}, recovery);
  return std::clamp(silence.length, {}, until_its_end);
}

// The phases only divide the time up, so their borders may be moved to fit.
RecoveryRecord record_of(const RecoveryEvents& events, Time job_started) {
  const Time began = std::min({events.began, events.root_stopped, events.strictly_resumed});
  const Time resumed = std::max(began, std::min(events.resumed, events.strictly_resumed));
  const Time decided = std::clamp(events.decided, began, resumed);
  const Time root_stopped = std::clamp(events.root_stopped, began, decided);
  return {.began = began - job_started,
          .alert = root_stopped - began,
          .drain = decided - root_stopped,
          .resume = resumed - decided,
          .waking = events.strictly_resumed - resumed,
          .first_rank = std::max(events.first_rank, 0),
          .last_machine = events.last_machine,
          .last_machine_stall = events.last_machine_stall,
          .last_machine_silence = part_within(resumed - began, events.last_machine_silence),
          .machines_excused = events.machines_excused,
          .stall = events.stall};
}

}  // namespace

RecoveryTiming::RecoveryTiming(const JobShape& shape, const Tree& tree, NodeId self, LinkSet& links,
                               RecoveryLog& log, Time now)
    : shape_(shape),
      tree_(tree),
      writer_(links, self),
      log_(log),
      job_started_(now),
      quiet_spell_(now),
      children_(tree.child_count()) {}

void RecoveryTiming::add(const RecoveryEvents& own, Time now) {
  entries_.push_back({own, now + kQuestionDelay, quiet_spell_.as_of(now)});
}

void RecoveryTiming::on_record(NodeId from, RecordKind kind, ConstBytes body, Time now) {
  if (kind == RecordKind::kTimingReply) return on_answer(tree_.index_of_child(from), body, now);
  tree_.require_parent(from);
  question_ = take_value<Question>(body);
  require_of_peer(asked_at_ == kNever && question_.known >= forgotten_ &&
                      question_.known <= passed_on_ && question_.wanted > question_.known,
                  "question about recoveries out of turn");
  asked_at_ = now;
  stop_before_question_ = stop_arrived_at_;
  forget_through(question_.known);
}

RecoveryTiming::Window RecoveryTiming::window_of(const AnswerBody& answer, const Child& child,
                                                 Time now) {
  const auto after = [](Time moment, Duration elapsed, int slack_sign) {
    require_of_peer(elapsed >= Duration{} && elapsed < kLongestAge, "impossible time");
    return moment + elapsed + slack_sign * (elapsed / kClockRateTolerance);
  };
  const Time by_question = after(child.asked_at, answer.since_question, -1);
  const Time by_stop = after(child.stop_sent_at, answer.since_stop, -1);
  Window window{std::min(now, std::max(by_question, by_stop)), now, now - by_question};
  if (answer.since_report < Duration{}) return window;
  const Time by_report = after(child.report_arrived_at, answer.since_report, +1);
  window.clock_stood_still = by_report < window.earliest;
  if (!window.clock_stood_still) window.latest = std::min(now, by_report);
  return window;
}

void RecoveryTiming::on_answer(std::size_t index, ConstBytes body, Time now) {
  Child& child = children_[index];
  const auto head = take_value<AnswerBody>(body);
  std::vector<RecoveryEvents> answer = take_list<RecoveryEvents>(body);
  require_of_peer(child.asked_at != kNever && !answer.empty() &&
                      child.known + answer.size() <= newest() &&
                      (child.answers == 0 || answer.size() == child.bounds.size()),
                  "answer about recoveries out of turn");
  const Window window = window_of(head, child, now);
  child.asked_at = kNever;
  for (std::size_t i = 0; i < answer.size(); ++i) {
    require_of_peer(answer[i].machines_excused >> 32 == 0 && answer[i].stall.is_plausible(),
                    "impossible account of a recovery");
    answer[i] = placed_between(window.earliest, window.latest, answer[i]);
    if (child.answers > 0 && !window.clock_stood_still) tighten(answer[i], child.bounds[i]);
  }
  child.bounds = std::move(answer);
  if (child.answers++ == 0) child.best_round_trip = window.round_trip;
  child.best_round_trip = std::min(child.best_round_trip, window.round_trip);
  const Duration uncertainty = std::min(window.latest - window.earliest, child.best_round_trip);
  if (is_worth_asking_again(child.answers, uncertainty, child.best_round_trip)) {
    SLUICE_MARK("recovery: a slow round trip was repeated");
    return ask(index, child.known + child.bounds.size(), now);
  }
  for (const RecoveryEvents& events : std::exchange(child.bounds, {})) {
    merge(entry(++child.known).events, events);
  }
  child.answers = 0;
}

void RecoveryTiming::advance(std::uint64_t loggable, Time now) {
  if (entries_.empty()) return;
  for (std::size_t index = 0; index < children_.size(); ++index) {
    if (now >= question_due(children_[index])) {
      ask(index, std::min(newest(), children_[index].known + kMostInOneAnswer), now);
    }
  }
  if (!tree_.is_root()) return answer(now);
  while (passed_on_ < std::min(newest_complete(), loggable)) {
    const Entry& timed = entry(++passed_on_);
    RecoveryRecord record = record_of(timed.events, job_started_);
    if (!children_.empty()) blame_a_late_alert_or_resume(record, timed.quiet_spell);
    log_.add(std::move(record), earlier_root_of(timed.events));
  }
  forget_through(passed_on_);
}

// Nobody waits for a machine that is cut off before its alert is out, or once it is fenced. So
// nobody measures its delay. An alert may have been held at its start, on its way or at the roots,
// and only of itself can machine 0 know.
void RecoveryTiming::blame_a_late_alert_or_resume(RecoveryRecord& record,
                                                  const QuietSpell& quiet_spell) const {
  using enum Stall::Kind;
  if (record.resume >= record.alert + record.drain) {
    record.stall.keep_weightier({kLink, record.last_machine, record.resume});
  } else if (record.alert >= record.drain + record.resume) {
    const NodeId collector = shape_.node_of(record.first_rank);
    // One child may be the other root, one the collector, and one may have been cut off with it.
    const bool was_cut_off = children_.size() > 3 &&
                             quiet_spell.covers_most_of(job_started_ + record.began, record.alert);
    record.stall.keep_weightier(was_cut_off ? Stall{kLink, tree_.root(), record.alert}
                                            : Stall{kAlert, collector, record.alert});
  }
}

Time RecoveryTiming::deadline() const {
  Time deadline = kNever;
  if (is_settled()) return deadline;
  for (const Child& child : children_) deadline = std::min(deadline, question_due(child));
  return deadline;
}

std::uint64_t RecoveryTiming::newest_complete() const {
  std::uint64_t complete = newest();
  for (const Child& child : children_) complete = std::min(complete, child.known);
  return complete;
}

Time RecoveryTiming::question_due(const Child& child) const {
  if (child.asked_at != kNever || child.known == newest()) return kNever;
  return entry(child.known + 1).due;
}

void RecoveryTiming::ask(std::size_t index, std::uint64_t wanted, Time now) {
  children_[index].asked_at = now;
  children_[index].stop_sent_at = stop_sent_at_;
  writer_.send(tree_.children()[index], RecordKind::kTimingRequest,
               Question{children_[index].known, wanted});
}

void RecoveryTiming::answer(Time now) {
  if (asked_at_ == kNever) return;
  const std::uint64_t last =
      std::min({question_.wanted, question_.known + kMostInOneAnswer, newest_complete()});
  if (last <= question_.known) return;
  std::vector<RecoveryEvents> events;
  for (std::uint64_t number = question_.known + 1; number <= last; ++number) {
    events.push_back(counted_from(now, entry(number).events));
  }
  RecordBytes tail;
  put_list(tail, events);
  writer_.send(tree_.parent(), RecordKind::kTimingReply,
               AnswerBody{now - std::exchange(asked_at_, kNever), now - stop_before_question_,
                          report_sent_at_ == kNever ? -1ns : now - report_sent_at_},
               tail);
  passed_on_ = std::max(passed_on_, last);
}

void RecoveryTiming::forget_through(std::uint64_t number) {
  for (; forgotten_ < number; ++forgotten_) entries_.pop_front();
}

}  // namespace sluice
