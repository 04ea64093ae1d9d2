// Sizes and times, as users write them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace sluice {

// "4096", "256K", "1.5M", "2GiB": all powers of 1,024.
std::optional<std::uint64_t> parse_size(std::string_view text);
std::string format_size(std::uint64_t bytes);

// "10", "2.5s", "500ms", "5m"
std::optional<Duration> parse_duration(std::string_view text);
std::string format_duration(Duration duration);

}  // namespace sluice
