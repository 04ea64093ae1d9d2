// The one socket between two ranks. It carries their packets and their large messages, in both
// directions, so that TCP's acknowledgements and ours ride on the other direction's data. This
// class shares the socket among its three users, and notices when it has failed.
//
// Both ranks may dial at the same time. So the higher rank chooses a connection, by writing to it,
// and the lower one uses none before that.
#pragma once

#include "protocol/rank/bulk/flight_limit.h"
#include "protocol/rank/bulk/packet_stream.h"
#include "protocol/rank/bulk/tcp_receiver.h"
#include "protocol/rank/bulk/tcp_sender.h"

namespace sluice::bulk {

class Connection {
 public:
  enum class End : std::uint8_t {
    kNotYet,
    kLost,      // it was reset, or carried something that is not authentic
    kOverdue,   // a message, a trial or the higher rank's choice did not come in time
    kGivenUp,   // the peer no longer reads it, or has dialled another
    kFarewell,  // one end has closed it while it was idle
  };

  Connection(Shared& shared, const RankConnection& socket, Time now);

  RankId peer() const { return peer_; }
  ConnectionId id() const { return id_; }
  bool is_dialer() const { return is_dialer_; }
  Time made_at() const { return made_at_; }
  bool is_chosen() const { return is_chosen_; }
  End end() const { return end_; }
  bool is_closed() const { return is_closed_; }
  // It has carried only packets.
  bool is_light() const { return has_had_packets_ && !receiver_.has_delivered(); }
  // It has ended with somebody waiting for it.
  bool has_disappointed() const {
    return end_ != End::kFarewell && (!is_chosen_ || receiver_.is_busy() || packets_.is_silent());
  }
  PacketStream& packets() { return packets_; }
  TcpReceiver& receiver() { return receiver_; }
  const TcpReceiver& receiver() const { return receiver_; }
  FlightLimit& flight() { return flight_; }

  // Reads the first frame of a connection that is not chosen. True if there was one.
  bool was_chosen_by_peer(Time now);
  void choose(Time now);

  // Each moves about one frame of data, and returns whether anything happened.
  bool read(Time now);
  bool write(Time now);
  bool hold_or_write(Time now);  // a few packets may wait for more
  // As in Pusher.
  std::size_t room_for(const SendRequest& send);
  ConstBytes push(const SendRequest& send, Time now);
  // If the send is still to be written, its receiver has given this connection up.
  void stop_serving(const SendRequest& send);

  // An idle connection is closed only if it is in the way of others.
  void check_timers(bool is_in_the_way, Time now);
  void add_to(RankConnections::Outlook& outlook, bool is_in_the_way, Time now);
  void give_up(End why);
  // Once it has an end. Gives back all packets and receives.
  void close();

 private:
  bool read_frames(Time now);
  void on_header(Time now);
  bool has_frames_due() const;
  void add_requests_and_packets(Time now);
  void add(FrameHeader header, ConstBytes payload, Time now);
  bool write_added(Time now);
  void nudge_if_due(Time now);
  Time idle_deadline(bool is_in_the_way) const;

  Shared& shared_;
  const ConnectionId id_;
  const RankId peer_;
  const bool is_dialer_;
  const Time made_at_;
  FrameReader reader_;
  FrameWriter writer_;
  FlightLimit flight_;
  TailWatch tail_;
  PacketStream packets_;
  TcpReceiver receiver_;
  TcpSender sender_;
  End end_ = End::kNotYet;
  bool is_chosen_ = false;
  bool is_closed_ = false;
  bool has_had_packets_ = false;
  bool has_unseen_header_ = false;
  bool write_has_failed_ = false;  // what has arrived is still read, since it may be a farewell
  bool can_read_on_ = false;
  bool can_write_on_ = false;
  Time last_used_;
};

}  // namespace sluice::bulk
