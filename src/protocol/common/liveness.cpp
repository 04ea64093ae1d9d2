#include "protocol/common/liveness.h"

#include "base/quantity.h"

namespace sluice {

std::optional<SilenceLimit> SilenceLimit::parse(std::string_view text) {
  if (text == "off") return SilenceLimit{kOff};
  const std::optional<Duration> time = parse_duration(text);
  if (!time || *time < SilenceLimit{}.chosen) return std::nullopt;
  return SilenceLimit{std::min(*time, kOff)};
}

std::string SilenceLimit::text() const { return chosen == kOff ? "off" : format_duration(chosen); }

}  // namespace sluice
