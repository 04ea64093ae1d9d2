#include "protocol/rank/channel/hold.h"

#include <utility>

#include "base/mark.h"

namespace sluice {

// Every transition ends here, so this is what holds in each state.
void ReceiverHold::enter(State state) {
  state_ = state;
  // Slots that stayed reserved without a grant would be lost to the pool for ever.
  SLUICE_CHECK(has_grant() || grant_.slots == 0);
  // A channel that opened ahead of a waiting message would let a later one overtake it.
  SLUICE_CHECK(is_held() || (backlog_.oldest_slots == 0 && !rejection_is_due_));
  // A sender can serve a request only if it knows that the channel is held.
  SLUICE_CHECK(!rejection_is_due_ || (state != State::kQuerySent && state != State::kGrantSent));
}

const Grant& ReceiverHold::grant() const {
  SLUICE_CHECK(has_grant());
  return grant_;
}

void ReceiverHold::reject(std::uint64_t slots, TagKey tag) {
  if (is_held()) {
    backlog_.slots += slots;
    return;
  }
  backlog_ = {slots, slots, tag};
  slots_since_report_ = 0;
  rejection_is_due_ = true;
  enter(State::kIdle);
}

void ReceiverHold::issue_grant(const Grant& grant, std::uint32_t round) {
  SLUICE_CHECK(is_held() && !has_grant());
  grant_ = grant;
  grant_round_ = round;
  enter(State::kGrantDue);
}

void ReceiverHold::issue_query(Query query) {
  SLUICE_CHECK(is_idle());
  query_ = std::move(query);
  enter(State::kQueryDue);
}

bool ReceiverHold::send_rejection(SendPacket send) {
  if (!rejection_is_due_) return true;
  if (!send({.kind = PacketKind::kReject, .urgency = Urgency::kQuiet})) return false;
  rejection_is_due_ = false;
  return true;
}

bool ReceiverHold::send_request(SendPacket send) {
  if (state_ == State::kGrantDue) {
    PacketHeader header{.kind = PacketKind::kGrant,
                        .flags = grant_.rendezvous ? kRendezvous : PacketFlag{},
                        .urgency = Urgency::kUrgent,
                        .tag = grant_.only_tag,
                        .id = grant_.most_messages,
                        .amount = grant_.slots};
    if (grant_.only_tag != kAnyTag) header.flags |= kOneTag;
    if (!send(header)) return false;
    enter(State::kGrantSent);
  } else if (state_ == State::kQueryDue) {
    PacketHeader header{.kind = PacketKind::kQuery,
                        .flags = query_.with_data ? kWithData : PacketFlag{},
                        .urgency = Urgency::kUrgent,
                        .context = query_.pattern.context,
                        .tag = query_.pattern.tag,
                        .id = query_.listed_tags,
                        .amount = query_.preview_bytes};
    if (query_.may_overlap) header.flags |= kMayOverlap;
    if (!send(header)) return false;
    query_.wishes = std::vector<TagCount>();
    enter(State::kQuerySent);
  }
  return true;
}

void ReceiverHold::on_backlog_size(const BacklogSize& backlog) {
  require_of_peer(is_held() && !rejection_is_due_, "backlog report from an open channel");
  backlog_ = backlog;
  slots_since_report_ = 0;
}

void ReceiverHold::on_granted_message(std::uint64_t slots) {
  require_of_peer(state_ == State::kGrantSent, "no such grant");
  require_of_peer(slots <= grant_.slots, "message beyond its grant");
  grant_.slots -= slots;
  slots_since_report_ += slots;
}

ReceiverHold::EndedGrant ReceiverHold::on_grant_end(const BacklogSize& backlog) {
  on_backlog_size(backlog);
  require_of_peer(state_ == State::kGrantSent, "no such grant");
  const EndedGrant ended{std::exchange(grant_, {}).slots, grant_round_};
  enter(backlog.oldest_slots > 0 ? State::kIdle : State::kOpen);
  return ended;
}

void ReceiverHold::on_early_answer() const {
  require_of_peer(state_ == State::kQuerySent || has_grant(), "answer to no query");
}

std::optional<Query> ReceiverHold::on_answer() {
  if (has_grant()) {
    SLUICE_MARK("search: a grant overtook the answer");
    return std::nullopt;
  }
  require_of_peer(state_ == State::kQuerySent, "answer to no query");
  enter(State::kIdle);
  return query_;
}

void SenderHold::enter(State state) {
  state_ = state;
  // The receiver of an open channel would take any report on the backlog for a violation.
  SLUICE_CHECK(is_held() || (notices_left_ == 0 && !notice_due_ && !backlog_size_is_due_));
}

const Query& SenderHold::query() const {
  SLUICE_CHECK(is_serving_query());
  return query_;
}

const Grant& SenderHold::grant() const {
  SLUICE_CHECK(is_serving_grant());
  return grant_;
}

void SenderHold::on_reject() {
  require_of_peer(!is_held(), "rejection on a held channel");
  enter(State::kIdle);
}

void SenderHold::on_query(Query query) {
  require_of_peer(state_ == State::kIdle, "query out of turn");
  query_ = std::move(query);
  std::ranges::reverse(query_.wishes);
  enter(State::kServingQuery);
}

void SenderHold::on_grant(const Grant& grant) {
  require_of_peer(is_held() && !is_serving_grant(), "grant out of turn");
  grant_ = grant;
  enter(State::kServingGrant);
}

void SenderHold::on_listed(std::size_t tags) {
  SLUICE_CHECK(is_serving_query());
  constexpr std::size_t kFewestNotices = 8;
  query_.listed_tags = 0;
  notices_left_ = std::max<std::uint64_t>(notices_left_, tags + kFewestNotices);
}

void SenderHold::end_wish(std::uint64_t bytes) {
  SLUICE_CHECK(is_serving_query());
  query_.wishes.pop_back();
  query_.preview_bytes -= std::min<std::uint64_t>(bytes, query_.preview_bytes);
}

void SenderHold::end_query(bool found_a_match) {
  SLUICE_CHECK(is_serving_query());
  query_ = {};
  if (!found_a_match) ++notices_left_;
  enter(State::kIdle);
}

bool SenderHold::grant_admits(std::uint64_t slots, Tag tag) const {
  return slots <= grant().slots && (grant_.only_tag == kAnyTag || grant_.only_tag == tag);
}

void SenderHold::spend_slots(std::uint64_t slots) {
  SLUICE_CHECK(slots <= grant().slots);
  grant_.slots -= slots;
  if (grant_.most_messages > 0 && --grant_.most_messages == 0) grant_.slots = 0;
}

void SenderHold::spend_envelope() {
  SLUICE_CHECK(grant().rendezvous);
  grant_ = {};
  backlog_size_is_due_ = false;  // the grant's end says the same
}

void SenderHold::end_grant(bool backlog_is_empty) {
  SLUICE_CHECK(is_serving_grant());
  if (backlog_is_empty) *this = {};
  enter(backlog_is_empty ? State::kOpen : State::kIdle);
}

// Naming the tag saves the receiver from querying again for all its posted receives, but costs a
// packet for every send. So that goes on for only as many sends as there would be such queries.
void SenderHold::prepare_notice(TagKey key) {
  if (--notices_left_ > 0 && !notice_due_) {
    notice_due_ = NewSendNotice{key};
    return;
  }
  if (notices_left_ > 0) SLUICE_MARK("notice: merged with one that was still due");
  notices_left_ = 0;
  notice_due_ = NewSendNotice{};
}

void SenderHold::note_oldest_removed() {
  SLUICE_CHECK(is_held());
  backlog_size_is_due_ = true;
}

bool SenderHold::send_reports(const BacklogSize& backlog, SendPacket send) {
  if (notice_due_) {
    PacketHeader header{.kind = PacketKind::kNewSend, .urgency = Urgency::kUrgent};
    if (notice_due_->one_send) {
      header.flags = kOneSend;
      std::tie(header.context, header.tag) = *notice_due_->one_send;
    }
    if (!send(header)) return false;
    notice_due_.reset();
  }
  if (backlog_size_is_due_) {
    const Urgency urgency = backlog.oldest_slots == 0 ? Urgency::kNormal : Urgency::kQuiet;
    if (!send(backlog_report(PacketKind::kBacklogSize, urgency, backlog))) return false;
    backlog_size_is_due_ = false;
  }
  return true;
}

}  // namespace sluice
