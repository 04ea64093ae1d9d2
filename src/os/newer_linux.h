// What the headers of the oldest system that we build on, RHEL 8, do not have. The kernel that runs
// us may be newer than those headers or not, so each caller copes with a refusal. x86 and ARM share
// these numbers.
#pragma once

namespace sluice::os {

inline constexpr long kPidfdSendSignal = 424;  // Linux 5.1
inline constexpr long kPidfdOpen = 434;        // 5.3
inline constexpr long kCloseRange = 436;       // 5.9
inline constexpr long kPidfdGetfd = 438;       // 5.6
inline constexpr long kEpollPwait2 = 441;      // 5.11

inline constexpr unsigned kCloseRangeUnshare = 2;

// Socket options.
inline constexpr int kUdpSegment = 103;  // 4.18
inline constexpr int kUdpGro = 104;      // 5.0

}  // namespace sluice::os
