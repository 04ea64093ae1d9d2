// The large messages that arrive on one connection: what to pull, where each frame's bytes go, and
// when to give up and leave the rest of a message to chunks.
#pragma once

#include <vector>

#include "protocol/rank/bulk/frames.h"
#include "protocol/rank/bulk/shared.h"

namespace sluice::bulk {

// Copies what has been pushed ahead of the receive. If that is all of it, returns whether its
// sender waits.
std::optional<bool> take_early_data(Shared& shared, ReceiveRequest& receive, Time now);

class TcpReceiver {
 public:
  TcpReceiver(Shared& shared, RankId peer, Time now)
      : shared_(shared), peer_(peer), last_progress_(now) {}

  // Asks for a trial if the path needs one, and else invites the peer.
  void start(Time now);
  bool fetch(ReceiveRequest& receive, Time now);

  bool owes_frames() const { return invitation_is_due_ || trial_is_due_ || !unpulled_.empty(); }
  FrameHeader take_frame();

  // For a header of data, a push or a trial. Returns the place for its payload.
  Bytes on_header(const FrameHeader& header, Time now);
  void on_payload(const FrameHeader& header, Time now);
  void on_refusal(std::uint32_t id);

  bool has_messages() const { return !unpulled_.empty() || !pulled_.empty() || push_; }
  bool is_busy() const { return has_messages() || is_on_trial_; }
  bool has_delivered() const { return has_delivered_; }
  bool last_sender_waited() const { return last_sender_waited_; }
  Time deadline() const { return is_busy() ? last_progress_ + shared_.limits.timeout : kNever; }
  void restart_wait(Time from) { last_progress_ = from; }
  // Chunks bring the rest of each message, from the end of its last authentic frame.
  void give_back_receives();

 private:
  using ReceiveList = IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling>;

  // One whose header has been read, and whose payload is arriving.
  struct Push {
    std::uint32_t id = 0;
    std::uint64_t bytes = 0;
    bool sender_waits = false;
    Bytes place{};
    // Once matched. If it needs more than the push, it is in one of the lists as well.
    ReceiveRequest* receive = nullptr;

    bool completes_receive() const { return receive && receive->pulled_bytes <= bytes; }
  };

  void open();
  void start_trial(Time now);
  Bytes on_push_header(const FrameHeader& header, Time now);
  Bytes place_for(const Push& push);
  Bytes place_in(const ReceiveRequest& receive, std::size_t bytes);
  Bytes scratch(std::size_t bytes);
  void on_push_payload(Time now);
  void finish(ReceiveRequest& receive, bool sender_waits);

  Shared& shared_;
  const RankId peer_;
  ReceiveList unpulled_;
  ReceiveList pulled_;  // in the order in which their data will come
  std::optional<Push> push_;
  std::uint32_t pushes_seen_ = 0;
  bool invitation_is_due_ = false;
  bool trial_is_due_ = false;
  bool is_on_trial_ = false;  // then nothing is pulled
  bool has_delivered_ = false;
  bool last_sender_waited_ = false;
  Time last_progress_;              // the last frame, or the end of an idle time
  std::vector<std::byte> scratch_;  // one frame that has no better place
};

}  // namespace sluice::bulk
