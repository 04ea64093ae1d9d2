// The receiving end of large messages on connections: which peers to dial, what to pull from each,
// and when to give up and leave the rest of a message to chunks.
#pragma once

#include <list>
#include <unordered_map>
#include <vector>

#include "protocol/common/rank_counters.h"
#include "protocol/rank/bulk/bulk_limits.h"
#include "protocol/rank/bulk/bulk_path.h"
#include "protocol/rank/bulk/frames.h"
#include "protocol/rank/bulk/path_health.h"

namespace sluice::bulk {

class TcpReceiver {
 public:
  TcpReceiver(const BulkLimits& limits, RankConnections& connections, BulkPath::Owner& owner,
              RankCounters& counters)
      : limits_(limits),
        connections_(connections),
        owner_(owner),
        counters_(counters),
        health_(limits) {}

  bool fetch(ReceiveRequest& receive, Time now);
  void on_dial_ended(const RankConnection& connection, Time now);
  // Reads at most one frame from each peer. True if anything happened.
  bool advance(Time now, RankConnections::Outlook& outlook);
  Time deadline() const;
  bool is_on_trial() const { return std::ranges::any_of(sources_, &Source::is_on_trial); }

 private:
  using ReceiveList = IntrusiveList<ReceiveRequest, &ReceiveRequest::pulling>;

  // A peer that is connected.
  struct Source {
    Source(RankConnections& connections, const RankConnection& connection, Time now)
        : id(connection.id),
          peer(connection.peer),
          reader(connections, connection),
          writer(connections, connection),
          last_progress(now) {}

    ConnectionId id;
    RankId peer;
    FrameReader reader;
    FrameWriter writer;
    bool has_delivered = false;
    bool is_on_trial = false;  // then it has no messages
    ReceiveList unpulled;
    ReceiveList pulled;              // in the order in which their data will come
    Time last_progress;              // the last frame, or the end of an idle time
    std::vector<std::byte> scratch;  // one frame, for a buffer that is not contiguous

    bool has_messages() const { return !unpulled.empty() || !pulled.empty(); }
    bool is_busy() const { return has_messages() || is_on_trial; }
  };
  enum class Turn : std::uint8_t { kNothing, kMoved, kCanGoOn, kLost };

  bool is_full() const { return sources_.size() + dialled_.size() >= limits_.most_connections; }
  void note_unconnected(RankId peer, std::uint64_t bytes, Time now);
  void dial(RankId peer);
  void start_trial(Source& source, Time now);
  FrameHeader trial_header() const;
  Turn take_turn(Source& source, Time now);
  Turn read_frame(Source& source, Time now);
  void on_header(Source& source);
  void on_payload(Source& source, Time now);
  Turn write_pulls(Source& source);
  // Both of these end the connection.
  void on_lost(Source& source, Time now);
  void on_deadline(Source& source, Time now);
  Time deadline_of(const Source& source) const;
  void disconnect(Source& source);

  const BulkLimits& limits_;
  RankConnections& connections_;
  BulkPath::Owner& owner_;
  RankCounters& counters_;
  std::list<Source> sources_;
  std::vector<RankId> dialled_;  // and not answered yet
  std::unordered_map<RankId, std::uint64_t> bytes_unconnected_;
  PathHealth health_;
};

}  // namespace sluice::bulk
