#include "cli/run/port_range.h"

#include <fmt/format.h>

#include <regex>

namespace sluice::cli {
namespace {

// In the order in which MPICH's launcher looks at them.
constexpr std::string_view kVariables[] = {
    "MPIR_CVAR_CH3_PORT_RANGE", "MPIR_PARAM_CH3_PORT_RANGE", "MPICH_CH3_PORT_RANGE",
    "MPIR_CVAR_PORTRANGE",      "MPIR_CVAR_PORT_RANGE",      "MPIR_PARAM_PORTRANGE",
    "MPIR_PARAM_PORT_RANGE",    "MPICH_PORTRANGE",           "MPICH_PORT_RANGE",
    "MPIEXEC_PORTRANGE",        "MPIEXEC_PORT_RANGE"};

// As the ranks would see it, since -genv may set it too.
std::string value_of(const std::string& name, const launch::RunOptions& options) {
  const char* value = std::getenv(name.c_str());
  for (const std::string& assignment : options.environment) {
    if (assignment.starts_with(name + "=")) value = assignment.c_str() + name.size() + 1;
  }
  return value ? value : "";
}

}  // namespace

void apply_port_range(launch::RunOptions& options, bool is_launcher) {
  if (options.first_port != 0) return;
  for (const std::string_view name : kVariables) {
    const std::string value = value_of(std::string(name), options);
    if (value.empty() || (!is_launcher && name.starts_with("MPIEXEC_"))) continue;
    static const std::regex kRange(R"(\s*(\d{1,5}):(\d{1,5})\s*)");
    std::smatch ends;
    const bool has_form = std::regex_match(value, ends, kRange);
    const int first = has_form ? std::stoi(ends[1]) : 0, last = has_form ? std::stoi(ends[2]) : -1;
    if (first == 0 && last == 0) return;  // MPICH's way to say any port
    if (first == 0 || first > last || last > UINT16_MAX) {
      launch::refuse_usage(
          fmt::format("{} must be FIRST:LAST, such as 7000:7100, not '{}'", name, value));
    }
    options.first_port = static_cast<std::uint16_t>(first);
    options.last_port = static_cast<std::uint16_t>(last);
    return;
  }
}

}  // namespace sluice::cli
