#include "launch/peers/peer_network.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>

#include "launch/control/words.h"
#include "launch/join/join_host.h"
#include "launch/net/cards.h"
#include "launch/net/interfaces.h"
#include "launch/process/descendants.h"
#include "launch/status/status_socket.h"
#include "os/clock.h"
#include "os/host_name.h"

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, attempt, is_counted, restarts_used, overruling, roster,
                                   losses, owed_signals, seed, tickets, cards, first_card)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Standing, keeper, reaches, card, process, ticket, origin,
                                   quiet_ns, age_ns, longest_grace_ns, account, obstacle,
                                   is_stop_certain, has_stop_reached_all, spares_left, stop,
                                   sends_away_until_ns, gives_notice, answer, round, targets,
                                   knocked_round, missed, stamp_ns, your_stamp_ns, your_ticket,
                                   backed_ago_ns, lent_ago_ns, lent_to_any_ago_ns, attempt, seed,
                                   phase, has_accepted, have_all_accepted, sees_it_run, has_enough,
                                   may_run_elsewhere, may_have_run_elsewhere, news, outcome,
                                   is_overruled, is_restart_free, final_code)

namespace launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Card, host_name, cores, door_host, door_port, link_host,
                                   link_port, link_cards, input_digest, presence)

namespace {

constexpr const char* kStandingKey = "standing";
constexpr const char* kPlanKey = "plan";
constexpr const char* kBeckonerKey = "beckoner";  // its number, and its door's port

// A card is JSON, which holds only text.
std::string in_hex(const std::string& bytes) {
  std::string text;
  for (const char byte : bytes) text += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return text;
}

std::string listed_cards(const Card& card) {
  std::string bytes(card.link_cards.size() / 2, '\0');
  sodium_hex2bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(),
                 card.link_cards.data(), card.link_cards.size(), nullptr, nullptr, nullptr);
  return bytes;
}

}  // namespace

Card Card::read(const std::string& text) {
  return text.empty() ? Card{} : Message::parse(text).get<Card>();
}

PeerNetwork::PeerNetwork(const RunOptions& options, const std::string& input_digest,
                         Regrouping& regrouping, os::EventLoop& loop, StatusHandler on_status)
    : options_(options),
      self_(options.join->self),
      regrouping_(regrouping),
      loop_(loop),
      on_status_(std::move(on_status)),
      applicant_(options),
      card_{.host_name = os::host_name(),
            .cores = HostCores::of_this_process(),
            .door_host = host_of(loopback_address()),
            .input_digest = input_digest,
            .presence = Presence::of_this_keeper()},
      own_cards_(find_cards(options.interface, AF_INET)),
      first_keepers_name_(options.join->host, options.join->port) {
  open_link_port();
  if (self_ > options.spares) return;
  const std::uint16_t port = options.join->port;
  try {
    door_.emplace(loop,
                  self_ == 0 ? listen_on(with_port(listening_address(), port))
                             : listen_from(listening_address(), port + 1, options.metrics_port()),
                  applicant_.key, options.keepers(),
                  Door::Handlers{std::bind_front(&PeerNetwork::on_caller_message, this),
                                 [this](Door::Caller caller) {
                                   if (const auto known = callers_.extract(caller))
                                     regrouping_.on_line_closed(known.mapped());
                                 }});
  } catch (const std::system_error& error) {
    throw LaunchError(fmt::format(
        "cannot listen on port {}: {}; give --join another port, and --node-id 0 to one machine",
        port, error.code().message()));
  }
  card_.door_port = door_->port();
  show_card();
}

os::SocketAddress PeerNetwork::listening_address() const {
  return explicit_loopback(*options_.join).value_or(every_interface(own_cards_));
}

os::SocketAddress PeerNetwork::address_of(const std::string& host, std::uint16_t port) const {
  const os::SocketAddress address = resolve(host, port);
  return is_loopback(address)
             ? with_port(explicit_loopback(*options_.join).value_or(first_keepers_address_), port)
             : address;
}

os::SocketAddress PeerNetwork::link_address_of(const Card& card) const {
  return address_of(card.link_host.empty() ? card.door_host : card.link_host, card.link_port);
}

Ways PeerNetwork::ways_to_links(const Card& card) const {
  return ways_to(link_address_of(card), listed_cards(card), own_cards_, false);
}

void PeerNetwork::open_link_port() {
  if (has_abandoned_a_process()) return;  // the next ranks here would get stuck too
  os::SocketAddress address = listening_address();
  if (!options_.interface.empty())
    card_.link_host = host_of(address = interface_address(options_.interface, AF_INET));
  link_cards_ = find_cards(options_.interface, AF_INET);
  const std::uint16_t port = options_.join->port + 1;
  link_listener_ = link_cards_.ports.empty()
                       ? listen_from(address, port, options_.metrics_port())
                       : listen_on_cards(link_cards_, port, options_.metrics_port());
  card_.link_cards = in_hex(listing_of(link_cards_));
  card_.link_port = port_of(local_address(link_listener_.get()));
  show_card();
}

// Without a port for links we can be in no plan.
void PeerNetwork::show_card() { regrouping_.set_card(link_listener_ ? Message(card_).dump() : ""); }

AgentSetup PeerNetwork::take_place(NodeId machine) {
  first_keepers_name_.stop();
  const Plan& plan = regrouping_.plan();
  AgentSetup setup{.job = options_.job,
                   .self = machine,
                   .key = derive_key(applicant_.key, {"job key", plan.seed}),
                   .listener = std::move(link_listener_),
                   .nodes_on_host = 0,
                   .grace = options_.grace,
                   .is_supervised = true,
                   .start_timeout = options_.start_timeout()};
  setup.cards = std::exchange(link_cards_, {});
  if (options_.job.shape.nodes == 1) {
    setup.listener = {};
    setup.cards = {};
  }
  for (const KeeperId keeper : plan.roster) {
    const Card card = Card::read(plan.cards.at(keeper));
    setup.addresses.push_back(link_address_of(card));
    setup.listed_cards.push_back(card.link_cards.empty() ? setup.addresses.back().pack()
                                                         : listed_cards(card));
    setup.host_names.push_back(card.host_name);
    if (card.cores.overlaps(card_.cores)) ++setup.nodes_on_host;
  }
  show_card();
  return setup;
}

Message PeerNetwork::news_for(KeeperId keeper) const {
  Message message{{kStandingKey, regrouping_.standing_for(keeper, os::now())}};
  if (regrouping_.lacks_plan(keeper)) message[kPlanKey] = regrouping_.plan();
  return message;
}

Standing PeerNetwork::take(const Message& message) {
  auto standing = message.at(kStandingKey).get<Standing>();
  const bool has_plan = message.contains(kPlanKey);
  const Plan plan = has_plan ? message.at(kPlanKey).get<Plan>() : Plan{};
  regrouping_.on_heard(standing, has_plan ? &plan : nullptr, os::now());
  return standing;
}

// A call begins as one in a plain join does, so that either kind of job can refuse the other.
void PeerNetwork::on_caller_message(Door::Caller caller, const Message& message) {
  if (message.contains(kStatusKey)) return on_status_(*door_, caller, message);
  SecureConnection& connection = door_->connection(caller);
  if (message.contains(kStandingKey)) {
    const KeeperId keeper = callers_[caller] = take(message).keeper;
    return connection.send(news_for(keeper));
  }
  const auto theirs = message.get<Application>();
  if (theirs.terms == introduction_of(applicant_.application).terms) return;
  if (const auto line = disagreement(applicant_.application, theirs)) {
    connection.send({{kRefusalKey, trouble_ = *line}, {kCallAgainKey, true}});
    connection.hang_up();
  }
}

void PeerNetwork::on_answer(KeeperId door, const os::SocketAddress& address,
                            const Message& message) {
  if (message.contains(kRefusalKey)) {
    trouble_ = message.at(kRefusalKey).get<std::string>();  // the port may still be the last job's
    return;
  }
  was_answered_ = true;
  door_for_beckoning_.reset();
  if (door == 0) first_keepers_address_ = address;
  beckoned_by_.reset();
  const Standing theirs = take(message);
  calls_.on_answer(door, std::min(theirs.reaches, door), os::now());
  const auto known = ways_.find(door);
  if (known != ways_.end()) {
    known->second.heard_at = os::now();
  } else if (!theirs.card.empty()) {
    Ways ways = ways_to(address, listed_cards(Card::read(theirs.card)), own_cards_, true);
    ways_.emplace(door, DoorWays{address, WayFinder(std::move(ways)), os::now()});
  }
}

void PeerNetwork::find_ways() {
  for (auto& [door, ways] : ways_) {
    if (!ways.finder.advance(ways.heard_at, os::now()) || !open_calls_.contains(door)) continue;
    hang_up(door);
    calls_.on_closed(door, os::now());
  }
}

Time PeerNetwork::deadline() const {
  Time earliest = knocks_ ? Knocks::next_look() : kNever;
  if (knock_at_door_) earliest = std::min(earliest, knock_at_door_->second.next_look());
  for (const auto& [door, ways] : ways_)
    earliest = std::min(earliest, ways.finder.deadline(ways.heard_at));
  return earliest;
}

os::SocketAddress PeerNetwork::find_first_keeper() {
  const Standing& own = regrouping_.standing();
  if (!own.awaits_restart() || own.phase != Standing::Phase::kWaiting)
    return first_keepers_address_;
  return first_keepers_name_.ask().value_or(first_keepers_address_);
}

std::optional<os::SocketAddress> PeerNetwork::find_door(KeeperId door) {
  if (beckoned_by_ && beckoned_by_->first == door) return beckoned_by_->second;
  if (door != 0) {
    const Card card = Card::read(regrouping_.plan().cards[door]);
    if (card.door_port == 0) return std::nullopt;
    return address_of(card.door_host, card.door_port);
  }
  if (!was_answered_) {
    await_beckoning();
    const std::vector<os::SocketAddress> all =
        addresses_of(options_.join->host, options_.join->port);
    first_keepers_address_ = all[first_calls_++ % all.size()];
  }
  return find_first_keeper();
}

bool PeerNetwork::dial(KeeperId door) try {
  const std::optional<os::SocketAddress> address = find_door(door);
  if (!address) return false;
  // A machine that replaces it may have other cards.
  if (ways_.contains(door) && ways_.at(door).door.pack() != address->pack()) ways_.erase(door);
  os::FileDescriptor socket = ways_.contains(door)
                                  ? start_connecting_on(ways_.at(door).finder.way())
                                  : start_connecting(*address);
  if (!was_answered_) card_.door_host = host_of(local_address(socket.get()));
  show_card();
  const auto on_closed = [this, door](const SecureConnection::Closure& closure) {
    if (closure.peer_hung_up || closure.error == ECONNRESET || closure.error == ECONNREFUSED)
      regrouping_.on_line_closed(door);
    if (!closure.peer_hung_up)
      trouble_ = closure.wrong_key ? "machine 0 has another secret" : closure.reason;
    calls_.on_closed(door, os::now());
    open_calls_.erase(KeeperId{door});
  };
  const SecureConnection::Handlers handlers{
      std::bind_front(&PeerNetwork::on_answer, this, door, *address), on_closed};
  SecureConnection& call =
      open_calls_
          .try_emplace(door, loop_, std::move(socket), SecureConnection::Role::kCaller,
                       applicant_.key, handlers)
          .first->second;
  call.send(introduction_of(applicant_.application));
  call.send(applicant_.application);
  call.send(news_for(door));
  return true;
} catch (const std::runtime_error& error) {
  trouble_ = error.what();
  open_calls_.erase(door);
  return false;
}

// Or else TCP would deliver what is left after a cut, when it would pass for news of the present.
void PeerNetwork::hang_up(KeeperId door) {
  open_calls_.at(door).discard_undelivered();
  open_calls_.erase(door);
}

void PeerNetwork::knock(std::int64_t round, const std::map<KeeperId, std::string>& cards) {
  Knocks::Targets targets;
  for (const auto& [keeper, card] : cards) {
    if (!card.empty()) targets[keeper] = ways_to_links(Card::read(card));
  }
  knocks_.emplace(round, targets);
}

// The port of its links is the only one that every keeper has, and a reboot leaves it the same.
void PeerNetwork::beckon_next_missing() try {
  beckoning_.reset();
  if (self_ == 0 || !door_ || !was_answered_ || regrouping_.standing().reaches != self_) return;
  do {
    beckoned_ = (std::max(beckoned_, self_) + 1) % options_.keepers();
  } while (beckoned_ != 0 && regrouping_.hears(beckoned_, os::now()));
  const Card card = Card::read(regrouping_.plan().cards[beckoned_]);
  if (beckoned_ == 0 || card.link_port == 0) return;
  beckoning_
      .emplace(loop_, start_connecting(link_address_of(card)), SecureConnection::Role::kCaller,
               applicant_.key,
               SecureConnection::Handlers{[](const Message&) {},
                                          [this](const auto&) { beckoning_.reset(); }})
      .send({{kBeckonerKey, {self_, door_->port()}}});
} catch (const std::runtime_error&) {
  // Its host is out of reach.
}

void PeerNetwork::await_beckoning() {
  if (door_for_beckoning_ || self_ < 2 || options_.spares == 0) return;
  const auto on_message = [this](Door::Caller caller, const Message& message) {
    if (!message.contains(kBeckonerKey)) return;
    const auto [keeper, port] = message.at(kBeckonerKey).get<std::pair<KeeperId, std::uint16_t>>();
    if (keeper > 0 && keeper < self_)
      beckoned_by_.emplace(keeper, with_port(unmapped(door_for_beckoning_->address(caller)), port));
  };
  os::FileDescriptor listener(
      os::checked(fcntl(link_listener_.get(), F_DUPFD_CLOEXEC, 0), "copying a descriptor"));
  door_for_beckoning_.emplace(loop_, std::move(listener), applicant_.key, 1,
                              Door::Handlers{on_message, [](Door::Caller) {}});
}

// A job cannot go on without one of the keepers that have doors.
void PeerNetwork::knock_at_next_door() try {
  if (knock_at_door_ && knock_at_door_->second.answer() == Knock::Answer::kRefused)
    regrouping_.on_gone(knock_at_door_->first);
  knock_at_door_.reset();
  if (!regrouping_.standing().may_run_elsewhere || regrouping_.standing().sees_it_run) return;
  const KeeperId keeper = knocks_at_doors_++ % (options_.spares + 1);
  const Card card = Card::read(regrouping_.plan().cards[keeper]);
  if (keeper == self_ || card.door_port == 0) return;
  knock_at_door_.emplace(keeper, address_of(card.door_host, card.door_port));
} catch (const std::runtime_error&) {
  // Its host is out of reach.
}

void PeerNetwork::advance() {
  if (knock_at_door_) knock_at_door_->second.answer();  // which hangs up
  if (os::now() >= next_knock_) {
    next_knock_ = os::now() + kPulseInterval;
    knock_at_next_door();
    beckon_next_missing();
  }
  find_ways();
  calls_.advance(regrouping_.is_plan_sound(), os::now());
  if (const auto missed = knocks_ ? knocks_->missed() : std::nullopt) {
    regrouping_.on_knocked(knocks_->round(), *missed);
    knocks_.reset();
  }
  const Standing& own = regrouping_.standing();
  Account account = own.account;
  account.written_at_ns = 0;
  const Message gist{own.seed,
                     own.card,
                     own.phase,
                     own.have_all_accepted,
                     own.news,
                     own.final_code,
                     account,
                     own.stop,
                     own.is_stop_certain,
                     own.has_stop_reached_all,
                     own.round,
                     own.knocked_round,
                     regrouping_.orders_given()};
  const bool has_changed = std::exchange(last_told_, gist) != gist;
  if (has_changed || os::now() >= next_pulse_) {
    next_pulse_ = os::now() + kPulseInterval / 2;
    for (auto& [door, call] : open_calls_) call.send(news_for(door));
  }
  if (!has_changed) return;
  for (const auto& [caller, keeper] : callers_) door_->connection(caller).send(news_for(keeper));
}

}  // namespace launch
}  // namespace sluice
