// The values of options, as users write them.
#pragma once

#include <array>
#include <string_view>

#include "base/quantity.h"
#include "launch/run_options.h"

namespace sluice::launch {

std::string version();

// In the order of each enumeration.
inline constexpr std::array<std::string_view, 3> kReaderUseNames{"auto", "always", "off"};
inline constexpr std::array<std::string_view, 3> kRoutingNames{"auto", "direct", "relayed"};
inline constexpr std::array<std::string_view, 3> kRecoveryNames{"global", "strict", "local"};
inline constexpr std::array<std::string_view, 2> kLibraryNames{"sluice", "system"};
inline constexpr std::array<std::string_view, 2> kOnDeadlockNames{"warn", "abort"};
inline constexpr std::array<std::string_view, 3> kBindToNames{"core", "numa", "none"};
inline constexpr std::array<std::string_view, 2> kSwitchNames{"off", "on"};

template <class Enumeration>
std::string name_of(Enumeration value, std::span<const std::string_view> names) {
  return std::string(names[static_cast<std::size_t>(value)]);
}

// "tcp", "libfabric", "libfabric:verbs"
std::optional<BulkTransport> parse_bulk_transport(std::string_view text);
std::string name_of(const BulkTransport& transport);

// "head:7000", "[::1]:7000"
std::optional<HostAndPort> parse_host_and_port(std::string_view text);

}  // namespace sluice::launch
