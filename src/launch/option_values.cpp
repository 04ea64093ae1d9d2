#include "launch/option_values.h"

#include <charconv>

namespace sluice::launch {

std::string version() { return SLUICE_VERSION; }

std::optional<HostAndPort> parse_host_and_port(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || colon == 0) return std::nullopt;
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  std::uint16_t port = 0;
  const auto [rest, error] = std::from_chars(text.begin() + colon + 1, text.end(), port);
  if (error != std::errc{} || rest != text.end() || port == 0) return std::nullopt;
  return HostAndPort{std::string(host), port};
}

}  // namespace sluice::launch
