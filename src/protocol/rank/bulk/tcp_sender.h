// The large messages that leave on one connection. Apart from one push at a message's start it only
// answers each clear-to-send: the receiver alone decides when to ask again and when to fall back,
// so the two can never disagree about what has arrived.
#pragma once

#include <vector>

#include "protocol/rank/bulk/frames.h"
#include "protocol/rank/bulk/shared.h"

namespace sluice::bulk {

class TcpSender {
 public:
  TcpSender(Shared& shared, RankId peer) : shared_(shared), peer_(peer) {}

  // As in Pusher, but these only make the frame.
  std::size_t room_for(const SendRequest& send);
  ConstBytes take_push(const SendRequest& send, FrameHeader& header);
  Bytes scratch();  // for one frame that cannot be written from its send's buffer

  void set_invited(bool is_invited) { may_push_ = is_invited; }
  void on_trial_request() { trial_is_due_ = true; }
  // False if the receiver has asked for a send again, and so has given this connection up.
  bool on_clear_to_send(const FrameHeader& header);

  bool owes_frames() const { return !pulled_.empty() || !refusals_due_.empty() || trial_is_due_; }
  // The next frame that is owed. Returns its payload.
  ConstBytes take_frame(FrameHeader& header);
  void on_all_written();
  bool is_serving(const SendRequest& send) const;
  void stop_serving_all();

  bool window_is_filling() const { return pushed_bytes_ > shared_.limits.push_window_bytes / 2; }
  bool has_unreceived_push();

 private:
  struct Pushed {
    std::uint32_t id = 0;
    std::uint32_t number = 0;  // of the connection's pushes before it
    std::size_t bytes = 0;
  };

  void forget_received();
  ConstBytes payload_of(const SendRequest& send, std::uint64_t offset, std::uint64_t end);

  Shared& shared_;
  const RankId peer_;
  // A send stays here until the kernel has taken the last of its bytes.
  IntrusiveList<SendRequest, &SendRequest::serving> pulled_;
  std::vector<std::byte> scratch_;
  std::vector<Pushed> pushed_;  // of messages that may still be kept
  std::size_t pushed_bytes_ = 0;
  std::uint32_t pushes_ = 0;
  std::vector<std::uint32_t> refusals_due_;
  bool may_push_ = false;
  bool last_frame_was_push_ = false;
  bool trial_is_due_ = false;
};

}  // namespace sluice::bulk
