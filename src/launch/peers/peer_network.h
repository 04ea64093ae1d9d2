// Carries a Regrouping's standings between the keepers of a `--join`.
#pragma once

#include "launch/join/join.h"
#include "launch/net/door.h"
#include "launch/net/way_finder.h"
#include "launch/peers/name_watch.h"
#include "launch/process/presence.h"
#include "protocol/job/calls.h"
#include "protocol/job/regrouping.h"

namespace sluice::launch {

// A keeper's card, as JSON. The hosts are in numbers, and loopback is keeper 0's host.
struct Card {
  std::string host_name;
  HostCores cores;
  std::string door_host;
  std::uint16_t door_port = 0;
  std::string link_host;
  std::uint16_t link_port = 0;
  std::string link_cards;  // in hex, if it has listed several; see unpack_cards()
  std::string input_digest;
  Presence presence;

  static Card read(const std::string& text);
};

// Keeper 0 listens at the join's port. With S spares, keepers 1 to S listen too, since one of them
// must be left if the job is to go on. Call advance() after each turn of the loop.
class PeerNetwork : private Calls::Port {
 public:
  using StatusHandler = std::function<void(Door&, Door::Caller, const Message&)>;
  // Throws LaunchError.
  PeerNetwork(const RunOptions& options, const std::string& input_digest, Regrouping& regrouping,
              os::EventLoop& loop, StatusHandler on_status);

  void advance();
  Time deadline() const;
  void knock(std::int64_t round, const std::map<KeeperId, std::string>& cards);
  // Each attempt gets a new port for its links, which closes with its agent.
  void open_link_port();
  AgentSetup take_place(NodeId machine);
  const std::string& trouble() const { return trouble_; }  // with the latest call

 private:
  Message news_for(KeeperId keeper) const;
  Standing take(const Message& message);
  void on_caller_message(Door::Caller caller, const Message& message);
  void on_answer(KeeperId door, const os::SocketAddress& address, const Message& message);
  os::SocketAddress find_first_keeper();
  std::optional<os::SocketAddress> find_door(KeeperId door);
  bool dial(KeeperId door) override;
  void hang_up(KeeperId door) override;
  void knock_at_next_door();
  void beckon_next_missing();
  void await_beckoning();
  void show_card();
  void find_ways();
  Ways ways_to_links(const Card& card) const;
  os::SocketAddress listening_address() const;
  os::SocketAddress link_address_of(const Card& card) const;
  os::SocketAddress address_of(const std::string& host, std::uint16_t port) const;

  const RunOptions& options_;
  const KeeperId self_;
  Regrouping& regrouping_;
  os::EventLoop& loop_;
  const StatusHandler on_status_;
  const Applicant applicant_;  // for its key, and for what all machines must agree on
  Card card_;
  os::FileDescriptor link_listener_;
  OwnCards link_cards_;
  const OwnCards own_cards_;  // for our calls

  std::optional<Door> door_;
  std::map<Door::Caller, KeeperId> callers_;
  Calls calls_{self_, options_.spares, *this};
  std::map<KeeperId, SecureConnection> open_calls_;  // by door
  struct DoorWays {
    os::SocketAddress door;
    WayFinder finder;
    Time heard_at;
  };
  std::map<KeeperId, DoorWays> ways_;  // to doors that have answered
  std::size_t first_calls_ = 0;
  os::SocketAddress first_keepers_address_ = loopback_address();
  NameWatch first_keepers_name_;  // a machine that replaces it may have another address
  bool was_answered_ = false;
  std::string trouble_;
  Time next_pulse_{};
  Message last_told_;
  // A keeper that is started afresh knows only keeper 0. Without that one, the lowest beckons it.
  std::optional<SecureConnection> beckoning_;
  KeeperId beckoned_ = 0;
  std::optional<Door> door_for_beckoning_;
  std::optional<std::pair<KeeperId, os::SocketAddress>> beckoned_by_;
  std::optional<std::pair<KeeperId, Knock>> knock_at_door_;
  std::int32_t knocks_at_doors_ = 0;
  Time next_knock_{};
  std::optional<Knocks> knocks_;  // for a Survey
};

}  // namespace sluice::launch
