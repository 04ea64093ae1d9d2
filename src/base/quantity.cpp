#include "base/quantity.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <map>

namespace sluice {
namespace {

using Units = std::map<std::string, double>;

// A number that is not negative, times its unit.
std::optional<double> parse_quantity(std::string_view text, const Units& units) {
  constexpr double kLargest = 1e18;  // fits every integer type that we convert to
  double number = 0;
  const char* const end = text.data() + text.size();
  const auto [rest, error] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  if (error != std::errc{}) return std::nullopt;
  std::string suffix(rest, end);
  std::ranges::transform(suffix, suffix.begin(), [](unsigned char c) { return std::tolower(c); });
  const auto unit = units.find(suffix);
  if (unit == units.end()) return std::nullopt;
  const double value = number * unit->second;
  return value >= 0 && value <= kLargest ? std::optional(value) : std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> parse_size(std::string_view text) {
  Units units{{"", 1}, {"b", 1}};
  double factor = 1;
  for (const std::string prefix : {"k", "m", "g", "t"}) {
    units[prefix] = units[prefix + "b"] = units[prefix + "ib"] = factor *= 1024;
  }
  const std::optional<double> bytes = parse_quantity(text, units);
  return bytes ? std::optional(static_cast<std::uint64_t>(*bytes)) : std::nullopt;
}

std::string format_size(std::uint64_t bytes) {
  const char* unit = "";
  for (const char* larger : {"K", "M", "G"}) {
    if (bytes == 0 || bytes % 1024 != 0) break;
    bytes /= 1024;
    unit = larger;
  }
  return fmt::format("{}{}", bytes, unit);
}

std::optional<Duration> parse_duration(std::string_view text) {
  const std::optional<double> nanoseconds =
      parse_quantity(text, {{"", 1e9}, {"ms", 1e6}, {"s", 1e9}, {"m", 60e9}, {"h", 3600e9}});
  return nanoseconds ? std::optional(Duration(static_cast<std::int64_t>(*nanoseconds)))
                     : std::nullopt;
}

std::string format_duration(Duration duration) {
  return fmt::format("{:g} s", in_seconds(duration));
}

}  // namespace sluice
