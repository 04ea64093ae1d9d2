#include "os/send_guard.h"

#include <linux/net_tstamp.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <ctime>

#include "base/check.h"

namespace sluice::os {

SendGuard::SendGuard(int socket) {
  const sock_txtime times{.clockid = CLOCK_MONOTONIC};
  is_on_ = setsockopt(socket, SOL_SOCKET, SO_TXTIME, &times, sizeof times) == 0;
}

ssize_t SendGuard::send(int socket, msghdr message, int flags) const {
  constexpr std::size_t kNoteBytes = CMSG_SPACE(sizeof(std::uint64_t));
  alignas(cmsghdr) std::array<std::byte, 2 * kNoteBytes> control{};
  if (is_on_) {
    const cmsghdr time{.cmsg_len = CMSG_LEN(sizeof(std::uint64_t)),
                       .cmsg_level = SOL_SOCKET,
                       .cmsg_type = SCM_TXTIME};
    std::memcpy(control.data(), &time, sizeof time);
    SLUICE_CHECK(message.msg_controllen <= kNoteBytes);  // the caller may have one note of its own
    std::copy_n(static_cast<const std::byte*>(message.msg_control), message.msg_controllen,
                &control[kNoteBytes]);
    message.msg_control = control.data();
    message.msg_controllen += kNoteBytes;
  }
  return sendmsg(socket, &message, flags);
}

}  // namespace sluice::os
