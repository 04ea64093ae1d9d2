#include "launch/join/join_host.h"

#include <fmt/format.h>

#include "launch/net/sockets.h"
#include "launch/option_values.h"
#include "launch/process/file_limit.h"
#include "launch/start_notice.h"
#include "launch/status/status_socket.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// A machine that disagrees usually dooms the job, and nobody should wait out the timeout for that.
// But it may be a leftover of another job, so the right machine gets this long to take its seat.
constexpr Duration kDisagreementLimit = 3s;
constexpr Duration kAnswerLimit = 1s;
constexpr std::size_t kSpareDescriptors = 16;

os::FileDescriptor listen_for_guests(const Applicant& own) {
  const std::size_t needed = own.options.job.shape.nodes + kSpareDescriptors;
  if (raise_file_limit() < needed) {
    throw LaunchError(fmt::format("machine 0 needs {} open files; raise ulimit -Hn", needed));
  }
  const std::uint16_t port = own.options.join->port;
  try {
    return listen_on(own.listening_address(port));
  } catch (const std::system_error& error) {
    throw LaunchError(fmt::format(
        "cannot listen on port {}: {}; give --join another port, and --node-id 0 to one machine",
        port, error.code().message()));
  }
}

std::optional<std::string> disagreement(const Application& ours, const Application& theirs) {
  const auto differs = [&](const std::string& name) -> std::optional<std::string> {
    const std::string value = theirs.terms.contains(name) ? theirs.terms.at(name) : "unset";
    if (value == ours.terms.at(name)) return std::nullopt;
    return fmt::format(
        "machine {} ({}) has {} {}, but machine 0 ({}) has {} {}; use the same on every machine",
        theirs.node, theirs.host_name, name, value, ours.host_name, name, ours.terms.at(name));
  };
  // The version first: it may be why the rest differs.
  if (auto line = differs(kVersionTerm)) return line;
  for (const auto& [name, value] : ours.terms) {
    if (auto line = differs(name)) return line;
  }
  return std::nullopt;
}

}  // namespace

JoinHost::JoinHost(const RunOptions& options, os::EventLoop& loop)
    : options_(options),
      loop_(loop),
      own_(options),
      timeout_at_(os::now() + options.start_timeout()),
      seats_{{0, Seat{own_.application, host_of(loopback_address())}}},
      door_(loop, listen_for_guests(own_), own_.key, options.job.shape.nodes,
            {[this](Door::Caller caller, const Message& message) {
               if (message.contains(kStatusKey)) return on_status_request(caller, message);
               on_application(caller, message.get<Application>());
             },
             [this](Door::Caller caller) { on_closed(caller); }}) {}

AgentSetup JoinHost::gather() {
  StartNotice notice(options_);
  while (std::ssize(seats_) < options_.job.shape.nodes) {
    if (os::now() >= deadline()) {
      const std::string line = failure_line();
      answer_everyone({{kRefusalKey, line}});
      throw LaunchError(line);
    }
    if (notice.take_turn(os::now())) {
      notice.print("the join waits for " + name_machines(missing_machines()));
    }
    loop_.run_once(std::min(deadline(), notice.due()));
  }
  const JoinRoster roster = make_roster();
  answer_everyone({{kRosterKey, roster}});
  return own_.take_place_in(roster);
}

void JoinHost::on_application(Door::Caller caller, const Application& application) {
  if (seat_of_.contains(caller)) return;  // a second seat would stay taken after it has hung up
  if (const auto refusal = reason_to_refuse(application)) {
    return answer(caller, {{kRefusalKey, *refusal}});
  }
  if (outcome_) return answer(caller, *outcome_);
  Seat& seat = seats_[application.node];
  if (seat_of_.erase(seat.caller) > 0) door_.connection(seat.caller).hang_up();
  seat = {application, host_of(door_.address(caller)), caller};
  seat_of_[caller] = application.node;
  disagreements_.erase(application.node);
}

void JoinHost::on_status_request(Door::Caller caller, const Message& request) {
  if (on_status_) return on_status_(door_, caller, request);
  const std::vector<NodeId> missing = missing_machines();
  answer(caller,
         {{kRefusalKey,
           missing.empty()
               ? "the job is just starting, or has no status because it runs with --library system"
               : "the job has not begun: the join waits for " + name_machines(missing)}});
}

std::vector<NodeId> JoinHost::missing_machines() const {
  std::vector<NodeId> missing;
  for (NodeId node = 0; node < options_.job.shape.nodes; ++node) {
    if (!seats_.contains(node)) missing.push_back(node);
  }
  return missing;
}

void JoinHost::on_closed(Door::Caller caller) {
  if (const auto left = seat_of_.extract(caller)) seats_.erase(left.mapped());
}

std::optional<std::string> JoinHost::reason_to_refuse(const Application& application) {
  const NodeId node = application.node;
  const auto seat = seats_.find(node);
  const bool is_seated = seat != seats_.end();
  if (is_seated && seat->second.application.attempt == application.attempt) return std::nullopt;
  if (outcome_ && outcome_->contains(kRosterKey)) {
    return fmt::format(
        "the job at {}:{} has already begun, and a machine cannot join or rejoin it; restart the "
        "whole job, or give --join another port",
        options_.join->host, options_.join->port);
  }
  const bool is_in_job = node >= 0 && node < options_.job.shape.nodes;
  if (auto line = disagreement(own_.application, application)) {
    if (is_in_job && !is_seated) {
      disagreements_.try_emplace(node, Disagreement{*line, os::now() + kDisagreementLimit});
    }
    return line;
  }
  if (!is_in_job) return fmt::format("the job has no machine {}; lower --node-id", node);
  if (!is_seated) return std::nullopt;
  claimed_twice_ = node;
  return fmt::format("--node-id {} is taken by {}; give each machine its own", node,
                     seat->second.application.host_name);
}

void JoinHost::answer(Door::Caller caller, const Message& message) {
  door_.connection(caller).send(message);
  door_.connection(caller).hang_up();
}

void JoinHost::answer_everyone(const Message& message) {
  outcome_ = message;
  for (const auto& [caller, node] : std::exchange(seat_of_, {})) answer(caller, message);
  const Time limit = os::now() + kAnswerLimit;
  while (door_.callers_inside() > 0 && os::now() < limit) loop_.run_once(limit);
}

JoinRoster JoinHost::make_roster() const {
  std::map<std::string, std::int32_t> nodes_by_boot;
  for (const auto& [node, seat] : seats_) ++nodes_by_boot[seat.application.boot_id];
  JoinRoster roster{.seed = random_bytes(32)};
  for (const auto& [node, seat] : seats_) {
    roster.host_names.push_back(seat.application.host_name);
    const std::string& chosen = seat.application.link_host;
    roster.hosts.push_back(chosen.empty() ? seat.host : chosen);
    roster.link_ports.push_back(seat.application.link_port);
    roster.nodes_on_host.push_back(nodes_by_boot[seat.application.boot_id]);
  }
  return roster;
}

Time JoinHost::deadline() const {
  Time earliest = timeout_at_;
  for (const auto& [node, found] : disagreements_)
    earliest = std::min(earliest, found.ends_join_at);
  return earliest;
}

std::string JoinHost::failure_line() const {
  if (!disagreements_.empty()) return disagreements_.begin()->second.line;
  const std::vector<NodeId> missing = missing_machines();
  std::string advice = "start every --node-id, or raise --join-timeout";
  if (options_.join->is_by_invitation) {
    advice = fmt::format("set SLUICE_INTERFACE to an interface on which all can reach {}",
                         own_.application.host_name);
  } else if (claimed_twice_) {
    advice = fmt::format("two machines had --node-id {}: give each its own", *claimed_twice_);
  } else if (!door_.wrong_key_from().empty()) {
    advice = fmt::format("a caller from {} had another secret: use the same on every machine",
                         door_.wrong_key_from());
  }
  return fmt::format("the join timed out after {}: {} {} missing; {}",
                     format_duration(options_.start_timeout()), name_machines(missing),
                     missing.size() == 1 ? "is" : "are", advice);
}

std::string name_machines(const std::vector<NodeId>& sorted) {
  constexpr std::size_t kMostRuns = 32;
  std::vector<std::string> runs;
  std::size_t next = 0;
  while (next < sorted.size() && runs.size() < kMostRuns) {
    const NodeId first = sorted[next];
    NodeId last = first;
    while (++next < sorted.size() && sorted[next] == last + 1) ++last;
    runs.push_back(first == last
                       ? fmt::format("{}", first)
                       : fmt::format("{}{}{}", first, last == first + 1 ? ", " : "-", last));
  }
  return fmt::format("machine{} {}{}", sorted.size() == 1 ? "" : "s", fmt::join(runs, ", "),
                     next < sorted.size() ? fmt::format(" and {} more", sorted.size() - next) : "");
}

}  // namespace sluice::launch
