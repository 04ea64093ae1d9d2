#include "rank/libfabric/tcp_provider.h"

#include <sys/socket.h>

#include <filesystem>

namespace sluice::libfabric {

bool can_close_during_read(const fi_info& info) {
  constexpr std::uint32_t kMended = FI_VERSION(118, 0);  // how the providers of 1.18 are numbered
  return info.fabric_attr->prov_version >= kMended ||
         (core_provider(info) != "tcp" && core_provider(info) != "net");
}

void hang_up_on(const std::set<RdmEndpoint::Name>& peers) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/fd", error), end;
       !error && entry != end; entry.increment(error)) {
    const int fd = std::stoi(entry->path().filename());
    RdmEndpoint::Name peer{};  // this provider's name for an endpoint is its socket address
    socklen_t length = peer.size();
    if (getpeername(fd, reinterpret_cast<sockaddr*>(peer.data()), &length) == 0 &&
        peers.contains(peer)) {
      shutdown(fd, SHUT_RDWR);
    }
  }
}

}  // namespace sluice::libfabric
