#include "shm/tcp_state.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace sluice::shm {

TcpState tcp_state_of(int socket) {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length);
  const std::uint32_t needless = info.tcpi_dsack_dups;
  using std::chrono::microseconds;
  // Until there has been a measurement, the least is the largest number there is.
  return {.least_round_trip = microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          .usual_round_trip = microseconds(info.tcpi_rtt),
          .segments_lost = info.tcpi_total_retrans - std::min(needless, info.tcpi_total_retrans),
          .has_unacknowledged = info.tcpi_unacked > 0,
          .has_unsent = info.tcpi_notsent_bytes > 0,
          .is_repairing = info.tcpi_ca_state != TCP_CA_Open};
}

}  // namespace sluice::shm
