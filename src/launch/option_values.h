// The values of options, as users write them.
#pragma once

#include <array>
#include <string_view>

#include "launch/run_options.h"

namespace sluice::launch {

std::string version();

// In the order of each enumeration.
inline constexpr std::array<std::string_view, 3> kRoutingNames{"auto", "direct", "relayed"};
inline constexpr std::array<std::string_view, 2> kRecoveryNames{"global", "local"};
inline constexpr std::array<std::string_view, 2> kLibraryNames{"sluice", "system"};
inline constexpr std::array<std::string_view, 2> kOnDeadlockNames{"warn", "abort"};

template <class Enumeration>
std::string name_of(Enumeration value, std::span<const std::string_view> names) {
  return std::string(names[static_cast<std::size_t>(value)]);
}

// "4096", "256K", "1.5M", "2GiB": all powers of 1,024.
std::optional<std::uint64_t> parse_size(std::string_view text);
std::string format_size(std::uint64_t bytes);

// "10", "2.5s", "500ms", "5m"
std::optional<Duration> parse_duration(std::string_view text);
std::string format_duration(Duration duration);

// "head:7000", "[::1]:7000"
std::optional<HostAndPort> parse_host_and_port(std::string_view text);

}  // namespace sluice::launch
