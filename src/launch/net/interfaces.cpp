#include "launch/net/interfaces.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <set>

#include "launch/net/sockets.h"
#include "launch/run_options.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

struct Interface {
  std::string name;
  os::SocketAddress address;
};

// An entry for each address, those of `family` first. Link-local ones mean nothing to another host.
std::vector<Interface> usable_interfaces(sa_family_t family) {
  ifaddrs* list = nullptr;
  os::checked(getifaddrs(&list), "listing the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  std::vector<Interface> found;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const sa_family_t kind = entry->ifa_addr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if ((kind != AF_INET && kind != AF_INET6) || (entry->ifa_flags & IFF_UP) == 0) continue;
    os::SocketAddress address;
    std::memcpy(&address.v6, entry->ifa_addr,
                kind == AF_INET ? sizeof address.v4 : sizeof address.v6);
    if (kind == AF_INET6 && IN6_IS_ADDR_LINKLOCAL(&address.v6.sin6_addr)) continue;
    found.push_back({entry->ifa_name, address});
  }
  std::stable_partition(found.begin(), found.end(), [&](const Interface& each) {
    return each.address.any.sa_family == family;
  });
  return found;
}

std::string host_of_own_name() try {
  return host_of(resolve(os::host_name(), 0));
} catch (const LaunchError&) {
  return "";
}

}  // namespace

os::SocketAddress interface_address(const std::string& name, sa_family_t family) {
  std::set<std::string> names;
  for (const Interface& each : usable_interfaces(family)) {
    if (each.name == name) return each.address;
    names.insert(each.name);
  }
  refuse_usage(fmt::format(
      "{} has no interface {} that is up and has an address; give --interface one of {}",
      os::host_name(), name, fmt::join(names, ", ")));
}

std::vector<std::string> outward_hosts() {
  std::vector<std::string> hosts;
  sa_family_t family = AF_UNSPEC;
  for (const Interface& each : usable_interfaces(AF_INET)) {
    if (is_loopback(each.address)) continue;
    if (hosts.empty()) family = each.address.any.sa_family;
    if (each.address.any.sa_family == family) hosts.push_back(host_of(each.address));
  }
  if (hosts.size() < 2) return hosts;
  const std::string named = host_of_own_name();
  std::stable_partition(hosts.begin(), hosts.end(),
                        [&](const std::string& host) { return host == named; });
  return hosts;
}

}  // namespace sluice::launch
