#include "launch/front/switchboard.h"

#include <fmt/format.h>

#include "base/build_id.h"
#include "launch/net/cards.h"
#include "launch/net/interfaces.h"
#include "launch/process/file_limit.h"

namespace sluice::launch {

FrontDoor::FrontDoor(const RunOptions& options)
    : invitation{.build = std::string(build_id()), .secret = random_text()} {
  // Unless it was forked, a keeper also has two pipes to the forwarder.
  constexpr std::size_t kOwnDescriptors = 20;
  const std::size_t needed =
      options.keepers() * std::size_t{options.has_local_nodes() ? 1U : 3U} + kOwnDescriptors;
  if (raise_file_limit() < needed) {
    throw LaunchError(
        fmt::format("this job's front needs {} open files; raise ulimit -Hn", needed));
  }
  if (options.has_local_nodes()) {
    invitation.socket_name = "sluice-front/" + random_text();
    listener = listen_on_name(invitation.socket_name);
    os::checked(listener.get(), "listening for the keepers");
    return;
  }
  OwnCards own;
  try {
    own = find_cards(options.interface, AF_INET);
  } catch (const LaunchError&) {
    // The machines will say so if the list is bad.
  }
  cards = listing_of(own);
  listener = listen_from(options.is_step_on_own_node() ? loopback_address() : every_interface(own),
                         options.first_port, options.metrics_port(), options.last_port);
  invitation.port = port_of(local_address(listener.get()));
  invitation.patience_ns =
      std::min(options.job.silence_limit.with_slack(), options.start_timeout()).count();
  invitation.network = own_network();
  if (options.is_step_on_own_node()) return;
  invitation.hosts = outward_hosts();
  try {
    if (options.interface.empty()) return;
    // The first card may be dead.
    std::stable_partition(
        invitation.hosts.begin(), invitation.hosts.end(), [&](const std::string& host) {
          return std::ranges::any_of(
              own.ports, [&](const CardPort& port) { return host_of(port.address) == host; });
        });
    invitation.hosts.insert(invitation.hosts.begin(),
                            host_of(interface_address(options.interface, AF_INET)));
  } catch (const LaunchError&) {
    // A login node need not be on the machines' fast network.
  }
}

Switchboard::Switchboard(os::EventLoop& loop, FrontDoor door, KeeperId keepers, Handlers handlers)
    : handlers_(std::move(handlers)),
      cards_(std::move(door.cards)),
      lines_(keepers, std::list<Line>(1)),
      generation_of_(keepers),
      latest_caller_(keepers),
      latest_stamp_(keepers),
      process_of_(keepers),
      door_(loop, std::move(door.listener), door.invitation.key(), keepers,
            {std::bind_front(&Switchboard::on_frame, this),
             std::bind_front(&Switchboard::on_closed, this),
             std::bind_front(&Switchboard::on_hung_up, this)}) {}

void Switchboard::on_frame(Door::Caller caller, const Message& frame) {
  const bool is_new = !keeper_of_.contains(caller);
  const KeeperId keeper =
      is_new ? frame.at(Line::kKeeperKey).get<KeeperId>() : keeper_of_.at(caller);
  if (keeper < 0 || keeper >= std::ssize(lines_) || caller < latest_caller_[keeper]) {
    return door_.connection(caller).hang_up();
  }
  bool is_first_call = false;
  if (is_new) {
    // A login that seemed to fail, and was repeated, may have started a keeper all the same.
    const auto process = frame.at(Line::kProcessKey).get<std::string>();
    const auto generation = frame.at(Line::kGenerationKey).get<std::int32_t>();
    const bool is_successor = generation > generation_of_[keeper];
    is_first_call = latest_caller_[keeper] == 0 || is_successor;
    if (is_first_call) {
      process_of_[keeper] = process;
      generation_of_[keeper] = generation;
    }
    if (is_successor) {
      line(keeper).detach();
      lines_[keeper].emplace_back();
      handlers_.on_successor(keeper, generation);
    }
    if (process != process_of_[keeper]) return door_.connection(caller).hang_up();
  }
  if (frame.contains(Line::kStampKey)) latest_stamp_[keeper] = frame.at(Line::kStampKey);
  const auto answer = [&] {
    return handlers_.on_heard(keeper) ? Message{{Line::kStampKey, latest_stamp_[keeper]}}
                                      : Message::object();
  };
  Line& line = lines_[keeper].back();
  if (is_new) {
    const Door::Caller earlier = std::exchange(latest_caller_[keeper], caller);
    if (keeper_of_.erase(earlier) > 0) door_.connection(earlier).hang_up();
    keeper_of_[caller] = keeper;
    Message first = answer();
    if (!cards_.empty()) first[Line::kCardsKey] = cards_;
    door_.connection(caller).send(first);
    line.attach(door_.connection(caller));
    if (is_first_call) handlers_.on_first_call(keeper);
  } else if (frame.value("word", Word::kReady) == Word::kReady) {
    // For a pulse; and for a keeper that was given up, whose next orders may follow at once.
    line.send_pulse(answer());
  }
  line.on_frame(frame,
                [&](Word word, const Message& body) { handlers_.on_word(keeper, word, body); });
}

void Switchboard::on_closed(Door::Caller caller) {
  const auto keeper = keeper_of_.extract(caller);
  if (!keeper) return;
  line(keeper.mapped()).detach();
  handlers_.on_closed(keeper.mapped());
}

void Switchboard::on_hung_up(Door::Caller caller) {
  if (keeper_of_.contains(caller)) handlers_.on_hung_up(keeper_of_.at(caller));
}

}  // namespace sluice::launch
