// The sending end of large messages on connections. It only answers each clear-to-send: the
// receiver alone decides when to ask again and when to fall back, so the two can never disagree
// about what has arrived.
#pragma once

#include <list>
#include <vector>

#include "protocol/rank/bulk/bulk_limits.h"
#include "protocol/rank/bulk/bulk_path.h"
#include "protocol/rank/bulk/frames.h"

namespace sluice::bulk {

class TcpSender {
 public:
  TcpSender(const BulkLimits& limits, RankConnections& connections, BulkPath::Owner& owner)
      : limits_(limits), connections_(connections), owner_(owner) {}

  void on_call(const RankConnection& connection, Time now);
  // If the send is still to be written, its receiver has given that connection up. So do we.
  void stop_serving(SendRequest& send);
  // Writes at most one frame to each peer. True if anything happened.
  bool advance(Time now, RankConnections::Outlook& outlook);
  Time deadline() const;

 private:
  struct Outlet {
    Outlet(RankConnections& connections, const RankConnection& connection, Time now)
        : id(connection.id),
          peer(connection.peer),
          reader(connections, connection),
          writer(connections, connection),
          last_used(now) {}

    ConnectionId id;
    RankId peer;
    FrameReader reader;
    FrameWriter writer;
    // A send stays here until the kernel has taken the last of its bytes.
    IntrusiveList<SendRequest, &SendRequest::serving> pulled;
    std::vector<std::byte> scratch;  // one frame, for a buffer that is not contiguous
    Time last_used;
    bool is_given_up = false;
  };

  bool read_requests(Outlet& outlet);
  void on_request(Outlet& outlet, const FrameHeader& header);
  void answer_trial(Outlet& outlet, const FrameHeader& header) const;
  bool write_frame(Outlet& outlet);
  void start_frame(Outlet& outlet, SendRequest& send) const;
  Time deadline_of(const Outlet& outlet) const;
  static void give_up(Outlet& outlet);

  const BulkLimits& limits_;
  RankConnections& connections_;
  BulkPath::Owner& owner_;
  std::list<Outlet> outlets_;
};

}  // namespace sluice::bulk
