#include "launch/join/join.h"

#include <fmt/format.h>

#include "base/build_id.h"
#include "launch/join/launch_notes.h"
#include "launch/net/interfaces.h"
#include "launch/net/sockets.h"
#include "launch/option_values.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

// "1 : 63" for a job of two programs.
std::string rank_counts_of(const RunOptions& options) {
  std::string counts;
  RankId first = 0;
  for (const AppContext& next : options.applications) {
    if (next.first_rank == 0) continue;
    counts += fmt::format("{} : ", next.first_rank - std::exchange(first, next.first_rank));
  }
  return counts + std::to_string(options.job.shape.ranks - first);
}

std::map<std::string, std::string> terms_of(const RunOptions& options) {
  const JobSettings& job = options.job;
  return {{kVersionTerm, fmt::format("{} (build {})", version(), build_id())},
          {"--job-name", options.join->job_name.empty() ? "unset" : options.join->job_name},
          {"the Slurm step", options.join->slurm_step.empty() ? "unset" : options.join->slurm_step},
          {"-n", rank_counts_of(options)},
          {"--nodes", std::to_string(job.shape.nodes)},
          {"--pool", format_size(job.pool_bytes)},
          {"--send-limit", format_size(job.send_limit_bytes)},
          {"--recovery", name_of(job.recovery, kRecoveryNames)},
          {"--bulk", name_of(job.bulk)},
          {"--silence-limit", job.silence_limit.text()},
          {"--routing", name_of(job.routing, kRoutingNames)},
          {"--tree-radix", std::to_string(job.tree_radix)},
          {"--library", name_of(options.library, kLibraryNames)}};
}

std::vector<std::vector<std::string>> commands_of(const RunOptions& options) {
  std::vector<std::vector<std::string>> commands;
  if (!options.join->job_name.empty()) return commands;  // the name says which job this is
  for (const AppContext& each : options.applications) commands.push_back(each.command);
  return commands;
}

// Loopback needs no naming: a machine that machine 0 sees there is reached as machine 0 is.
std::optional<os::SocketAddress> chosen_address(const Applicant& applicant) {
  const std::string& name = applicant.options.interface;
  if (name.empty()) return std::nullopt;
  const os::SocketAddress address = interface_address(name, applicant.join_address.any.sa_family);
  return is_loopback(address) ? std::nullopt : std::optional(address);
}

// Ports next to the join's are the ones that a firewall is likely to let through.
os::FileDescriptor listen_for_links(const Applicant& applicant) {
  const std::uint16_t join_port = applicant.options.join->port;
  const os::SocketAddress address = applicant.link_address.value_or(applicant.listening_address(0));
  if (applicant.options.join->is_by_invitation) return listen_on(address);
  for (std::uint16_t port = join_port + 1; port != 0; ++port) {
    try {
      return listen_on(with_port(address, port));
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::address_in_use) {
        throw LaunchError(fmt::format("cannot listen on port {}: {}; give --join another address",
                                      port, error.code().message()));
      }
    }
  }
  throw LaunchError(fmt::format("no port above {} is free; give --join a lower one", join_port));
}

}  // namespace

Key join_key(const std::string& secret) { return derive_key(Key{}, {"join key", secret}); }

Applicant::Applicant(const RunOptions& options)
    : options(options),
      join_address(resolve(options.join->host, options.join->port)),
      key(join_key(options.join->secret)),
      link_address(chosen_address(*this)),
      link_listener(listen_for_links(*this)),
      application{.terms = terms_of(options),
                  .commands = commands_of(options),
                  .node = options.join->self,
                  .attempt = random_bytes(16),
                  .host_name = os::host_name(),
                  .boot_id = boot_id(),
                  .link_host = link_address ? host_of(*link_address) : "",
                  .link_port = port_of(local_address(link_listener.get()))} {}

os::SocketAddress Applicant::listening_address(std::uint16_t port) const {
  // A host's own name often resolves to loopback on that host alone, so only an explicit loopback
  // address means that the job stays here.
  const std::string& host = options.join->host;
  const bool stays_here =
      is_loopback(join_address) && (host == "localhost" || host == host_of(join_address));
  return with_port(stays_here ? join_address : any_interface(join_address), port);
}

void Applicant::tell_next_launch(const std::string& note, const std::string& text) const {
  if (options.join->is_by_invitation) return;  // another launcher restarts no single machine
  // The last guest to come waits for a whole timeout from then.
  leave_note(note, text, 2 * options.start_timeout());
}

AgentSetup Applicant::take_place_in(const JoinRoster& roster) {
  AgentSetup setup{.job = options.job,
                   .self = application.node,
                   .key = derive_key(key, {"job key", roster.seed}),
                   .listener = std::move(link_listener),
                   .host_names = roster.host_names,
                   .nodes_on_host = roster.nodes_on_host.at(application.node),
                   .grace = options.grace,
                   .start_timeout = options.start_timeout(),
                   .has_path_to_root = roster.can_check_in};
  for (NodeId node = 0; node < options.job.shape.nodes; ++node) {
    const std::uint16_t port = roster.link_ports.at(node);
    const std::string& host = roster.hosts.at(node);
    // A link-local address ends in machine 0's name for the interface, which is not ours.
    const std::size_t zone = application.node == 0 ? std::string::npos : host.find('%');
    os::SocketAddress seen = resolve(host.substr(0, zone), port);
    if (zone != std::string::npos) seen.v6.sin6_scope_id = join_address.v6.sin6_scope_id;
    // Loopback there means machine 0's host, which we reach as we reached machine 0.
    setup.addresses.push_back(is_loopback(seen) ? with_port(join_address, port) : seen);
  }
  return setup;
}

}  // namespace sluice::launch
