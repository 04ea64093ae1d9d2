#include "checkpoint/library/settings.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>

#include <charconv>

#include "base/quantity.h"
#include "checkpoint/store/checksum.h"
#include "checkpoint/store/desk.h"
#include "checkpoint/store/shelf.h"
#include "os/host_name.h"

namespace sluice::checkpoint {
namespace {

std::string own_command() {
  const Path path = "/proc/self/cmdline";
  std::string words(256 * kKiB, '\0');
  words.resize(
      read_fully(open_file(path, O_RDONLY).get(), std::as_writable_bytes(std::span(words)), path));
  return words;
}

// A wrapper may turn one command into many, so the program's own counts as well as the launcher's.
std::uint64_t identify_job() {
  if (const std::string name = variable("SLUICE_CHECKPOINT_NAME"); !name.empty())
    return digest_of(name)[0];
  std::string words = own_command() + std::filesystem::current_path().native();
  const std::string launch = variable(kLaunchVariable);
  words += launch.substr(0, launch.find(':'));
  for (const char* name : {"SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "LSB_JOBINDEX"})
    (words += '\0') += variable(name);
  const Path program = own_command().c_str();
  const std::uint64_t kin =
      digest_of((std::filesystem::current_path() / program.filename()).native())[0];
  return (kin & kKinBits) | (digest_of(words)[0] & ~kKinBits);
}

// Slurm names the switches above a node, and then the node.
std::uint64_t own_rack() {
  std::string rack = variable("SLUICE_CHECKPOINT_RACK");
  if (const std::string path = variable("SLURM_TOPOLOGY_ADDR");
      rack.empty() && path.find('.') != std::string::npos)
    rack = path.substr(0, path.rfind('.'));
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
    settings.job = identify_job();
  });
  settings.shared = team.broadcast(settings.shared.native());
  settings.job = team.broadcast(settings.job);
  settings.is_named = team.broadcast(std::uint64_t{variable("SLUICE_CHECKPOINT_NAME").size()}) != 0;
  const std::string launch = variable(kLaunchVariable);
  settings.run =
      team.broadcast(number_in(launch.substr(launch.find(':') + 1)).value_or(draw_number()));
  settings.share_every = parse_setting(team, "SLUICE_CHECKPOINT_SHARE_EVERY", "a number from 0",
                                       number_from(0, INT32_MAX))
                             .value_or(settings.share_every);
  settings.interval = parse_setting(team, "SLUICE_CHECKPOINT_INTERVAL",
                                    "a time such as 10, 2.5s or 5m", parse_duration);
  settings.resends_messages =
      parse_setting(team, "SLUICE_CHECKPOINT_RESENDS", "0 or 1", number_from(0, 1)) == 1;
  const auto fresh = parse_setting(team, "SLUICE_CHECKPOINT_FRESH", "0 or 1", number_from(0, 1));
  settings.wants_fresh_start = fresh == 1;
  settings.wants_to_resume = fresh == 0 || settings.is_named;
  return settings;
}

}  // namespace sluice::checkpoint
