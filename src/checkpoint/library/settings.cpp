#include "checkpoint/library/settings.h"

#include <fmt/format.h>
#include <sys/random.h>

#include <algorithm>
#include <charconv>

#include "base/quantity.h"
#include "checkpoint/store/checksum.h"
#include "checkpoint/store/format.h"
#include "os/host_name.h"

namespace sluice::checkpoint {
namespace {

// Slurm names the switches above a node, and then the node, whose name may have dots too.
std::string slurms_switches() {
  const std::string path = variable("SLURM_TOPOLOGY_ADDR");
  const std::string pattern = variable("SLURM_TOPOLOGY_ADDR_PATTERN");
  const std::string node = variable("SLURMD_NODENAME");
  if (!node.empty() && ("." + path).ends_with("." + node))
    return path.substr(0, path.size() - node.size());
  std::size_t end = 0;
  for (auto left = std::ranges::count(pattern.empty() ? path : pattern, '.'); left > 0; --left)
    end = path.find('.', end) + 1;
  return path.substr(0, end);
}

std::uint64_t own_rack() {
  std::string rack = variable("SLUICE_CHECKPOINT_RACK");
  if (rack.empty()) rack = slurms_switches();
  return digest_of(rack.empty() ? os::host_name() : rack)[0];
}

template <class Parse>
auto parse_setting(const Team& team, const char* name, const char* expected, Parse parse) {
  const std::string text = team.broadcast(variable(name));
  const auto value = text.empty() ? std::nullopt : parse(text);
  if (!text.empty() && !value)
    throw Refusal(fmt::format("{} must be {}, not '{}'", name, expected, text));
  return value;
}

auto number_from(std::int64_t least, std::int64_t most) {
  return [=](const std::string& text) {
    const std::optional<std::int64_t> number = number_in(text);
    return number >= least && number <= most ? number : std::nullopt;
  };
}

}  // namespace

std::uint64_t draw_number() {
  std::uint64_t number = std::chrono::system_clock::now().time_since_epoch().count();
  [[maybe_unused]] const ssize_t drawn = getrandom(&number, sizeof number, 0);
  return number;
}

std::string variable(const char* name) {
  const char* const value = std::getenv(name);
  return value ? value : "";
}

std::optional<std::int64_t> number_in(const std::string& text) {
  std::int64_t value = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc{} && *rest == '\0' ? std::optional(value) : std::nullopt;
}

Settings Settings::read(const Team& team) {
  Settings settings{.rack = own_rack()};
  team.do_together([&] {
    if (const Path local = variable("SLUICE_CHECKPOINT_LOCAL"); !local.empty())
      settings.local = absolute(local);
    if (team.rank() != 0) return;
    if (const Path shared = variable("SLUICE_CHECKPOINT_SHARED"); !shared.empty())
      settings.shared = absolute(shared);
  });
  settings.shared = team.broadcast(settings.shared.native());
  settings.share_every = parse_setting(team, "SLUICE_CHECKPOINT_SHARE_EVERY", "a number from 0",
                                       number_from(0, INT32_MAX))
                             .value_or(settings.share_every);
  settings.interval = parse_setting(team, "SLUICE_CHECKPOINT_INTERVAL",
                                    "a time such as 10, 2.5s or 5m", parse_duration);
  settings.resends_messages =
      parse_setting(team, "SLUICE_CHECKPOINT_RESENDS", "0 or 1", number_from(0, 1)) == 1;
  const auto fresh = parse_setting(team, "SLUICE_CHECKPOINT_FRESH", "0 or 1", number_from(0, 1));
  settings.wants_fresh_start = fresh == 1;
  settings.wants_to_resume =
      fresh == 0 || !team.broadcast(variable("SLUICE_CHECKPOINT_NAME")).empty();
  settings.insists_on =
      parse_setting(team, "SLUICE_CHECKPOINT_RESUME", "a checkpoint's name", stamp_named)
          .value_or(Stamp{});
  return settings;
}

}  // namespace sluice::checkpoint
