#include "rank/libfabric/tcp_provider.h"

#include <sys/socket.h>

#include <filesystem>

namespace sluice::libfabric {

bool is_tcp_provider(const fi_info& info) {
  return std::string_view(info.fabric_attr->prov_name).starts_with("tcp");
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
