#include "launch/output/repeated_errors.h"

#include <optional>

namespace sluice::launch {
namespace {

std::optional<std::string_view> error_in(std::string_view line) {
  constexpr std::string_view kLibrary = "sluice: ";
  constexpr std::string_view kRank = "rank ";
  if (!line.starts_with(kLibrary) || !line.ends_with('\n')) return std::nullopt;
  line.remove_prefix(kLibrary.size());
  if (!line.starts_with(kRank)) return line;
  const std::string_view rest = line.substr(line.find_first_not_of("0123456789", kRank.size()));
  return rest.starts_with(": ") ? rest.substr(2) : line;
}

}  // namespace

std::string RepeatedErrors::remove_from(std::string_view text) {
  std::string kept;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    const std::optional<std::string_view> error = error_in(line);
    if (!error || seen_[0].add(*error)) kept += line;
  }
  return kept;
}

}  // namespace sluice::launch
