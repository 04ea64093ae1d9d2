// Round trips with which a sender learns what has become of its messages.
//
// Word that a message has been received travels at its own pace, so the sending program may hear of
// it first. A flush brings the sender up to date: the receiver answers at once, behind everything
// that it had to tell.
//
// The last flush is for MPI_Finalize. A receive whose request was freed has nobody waiting for it,
// so the job could end with its message still under way. The last flush therefore follows all of a
// channel's messages, and is answered only when the receiver is finalizing too, and has all that
// its receives can get from that channel. Until then the sender keeps the job from ending.
#pragma once

#include "protocol/rank/channel/hold.h"

namespace sluice {

class SenderFlush {
 public:
  SenderFlush(std::uint32_t flushes, bool has_sent)
      : requested_(flushes),
        answered_(flushes),
        last_(has_sent ? Last::kNeeded : Last::kNeedless) {}

  bool is_idle() const { return requested_ == answered_ && last_ <= Last::kNeeded; }
  std::uint32_t flushes() const { return requested_; }
  bool has_sent() const { return last_ != Last::kNeedless; }

  // Returns its number. An answer also covers all earlier ones.
  std::uint32_t request() {
    is_due_ = true;
    return ++requested_;
  }
  bool is_answered(std::uint32_t number) const {
    return static_cast<std::int32_t>(answered_ - number) >= 0;
  }
  bool send_due(SendPacket send) {
    if (!is_due_) return true;
    is_due_ = !send({.kind = PacketKind::kFlush, .urgency = Urgency::kUrgent, .id = requested_});
    return !is_due_;
  }
  void on_answer(std::uint32_t number) {
    require_of_peer(number - answered_ <= requested_ - answered_, "answer to no flush");
    answered_ = number;
  }

  void note_message() {
    if (last_ == Last::kNeedless) last_ = Last::kNeeded;
  }
  // False if the channel has never carried a message.
  bool request_last() {
    if (last_ != Last::kNeeded) return false;
    last_ = Last::kDue;
    return true;
  }
  bool send_last(SendPacket send) {
    if (last_ != Last::kDue) return true;
    if (!send({.kind = PacketKind::kLastFlush})) return false;
    last_ = Last::kSent;
    return true;
  }
  void on_last_answer() {
    require_of_peer(last_ == Last::kSent, "answer to no last flush");
    last_ = Last::kAnswered;
  }

 private:
  enum class Last : std::uint8_t { kNeedless, kNeeded, kDue, kSent, kAnswered };

  std::uint32_t requested_ = 0;
  std::uint32_t answered_ = 0;
  bool is_due_ = false;
  Last last_ = Last::kNeedless;
};

class ReceiverFlush {
 public:
  bool is_idle() const { return !answer_is_due_ && last_ == Last::kNotYet; }

  void on_flush(std::uint32_t number) {
    number_ = number;
    answer_is_due_ = true;
  }
  void on_last_flush() {
    require_of_peer(last_ == Last::kNotYet, "second last flush");
    last_ = Last::kWaiting;
  }
  void answer_last() { last_ = Last::kDue; }

  bool send_due(SendPacket send) {
    if (answer_is_due_ && !send({.kind = PacketKind::kFlushAck, .id = number_})) return false;
    answer_is_due_ = false;
    if (last_ != Last::kDue) return true;
    if (!send({.kind = PacketKind::kLastFlushAck})) return false;
    last_ = Last::kAnswered;
    return true;
  }

 private:
  enum class Last : std::uint8_t { kNotYet, kWaiting, kDue, kAnswered };

  std::uint32_t number_ = 0;
  bool answer_is_due_ = false;
  Last last_ = Last::kNotYet;
};

}  // namespace sluice
