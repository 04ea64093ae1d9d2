// The small value types that every layer shares.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace sluice {

using RankId = std::int32_t;  // a process, numbered as in MPI_COMM_WORLD
using NodeId = std::int32_t;  // a machine

using ConnectionId = std::uint64_t;  // a TCP connection; never used twice

using Bytes = std::span<std::byte>;
using ConstBytes = std::span<const std::byte>;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;

// A reading of one machine's monotonic clock. Two machines' readings are never compared.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Time kNever = Time::max();

inline double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace sluice
