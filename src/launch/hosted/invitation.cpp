#include "launch/hosted/invitation.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <sstream>

#include "launch/net/interfaces.h"
#include "launch/net/secure_connection.h"
#include "launch/net/sockets.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

constexpr const char* kInvitationKey = "sluice-invitation";  // SECRET,PORT,HOST,HOST...
constexpr std::size_t kMostHosts = 16;                       // a value holds 1,024 characters

std::string host_key(NodeId node) { return fmt::format("sluice-host-{}", node); }

// The same for machines that reach each other on loopback.
std::string own_network() {
  struct stat name_space {};
  stat("/proc/self/ns/net", &name_space);
  return fmt::format("{}-{}", boot_id(), name_space.st_ino);
}

std::vector<std::string> hosts_to_offer(pmi::Client& launcher, const pmi::Placement& placement,
                                        const RunOptions& options) {
  if (!options.interface.empty()) return {host_of(interface_address(options.interface, AF_INET))};
  const std::string network = own_network();
  for (NodeId node = 1; node < options.job.shape.nodes; ++node) {
    if (launcher.get(host_key(node), placement.first_world_rank(node)) == network) continue;
    std::vector<std::string> hosts = outward_hosts();
    if (hosts.empty()) throw LaunchError(os::host_name() + " has no network address but loopback");
    hosts.resize(std::min(hosts.size(), kMostHosts));
    return hosts;
  }
  return {host_of(loopback_address())};
}

}  // namespace

void offer_host(pmi::Client& launcher, NodeId self) { launcher.put(host_key(self), own_network()); }

Invitation::Invitation(pmi::Client& launcher, const pmi::Placement& placement,
                       const RunOptions& options)
    : launcher_(launcher),
      hosts_(hosts_to_offer(launcher, placement, options)),
      secret_(random_text()) {}

JoinOptions Invitation::own_options() const {
  return {.host = hosts_.front(), .secret = secret_, .is_by_invitation = true};
}

void Invitation::send(std::uint16_t port) const {
  launcher_.put(kInvitationKey, fmt::format("{},{},{}", secret_, port, fmt::join(hosts_, ",")));
}

JoinOptions read_invitation(pmi::Client& launcher, NodeId self) {
  std::istringstream invitation(launcher.get(kInvitationKey, 0));
  JoinOptions join{.self = self, .is_by_invitation = true};
  std::getline(invitation, join.secret, ',') >> join.port;
  std::getline(invitation.ignore(), join.host, ',');
  for (std::string host; std::getline(invitation, host, ',');) join.other_hosts.push_back(host);
  return join;
}

}  // namespace sluice::launch
