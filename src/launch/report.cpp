#include "launch/report.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cmath>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "launch/option_values.h"
#include "os/file_descriptor.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

// Rounded up to a microsecond: a recovery's time is never understated.
double milliseconds(Duration duration) {
  return static_cast<double>(std::chrono::ceil<std::chrono::microseconds>(duration).count()) / 1e3;
}

Json describe(const Stall& stall, const std::vector<std::string>& host_names) {
  if (stall.kind == Stall::Kind::kNone) return nullptr;
  const bool is_named = static_cast<std::size_t>(stall.node) < host_names.size();
  return {{"machine", stall.node},
          {"host", is_named ? host_names[stall.node] : ""},
          {"kind", stall.kind == Stall::Kind::kTimer  ? "timer"
                   : stall.kind == Stall::Kind::kLink ? "link"
                                                      : "drain"},
          {"ms", milliseconds(stall.length)}};
}

Json describe_each(const auto& recoveries, const std::vector<std::string>& host_names) {
  Json list = Json::array();
  for (const RecoveryRecord& recovery : recoveries) {
    list.push_back({{"began_ms", milliseconds(recovery.began)},
                    {"total_ms", milliseconds(recovery.total())},
                    {"alert_ms", milliseconds(recovery.alert)},
                    {"drain_ms", milliseconds(recovery.drain)},
                    {"resume_ms", milliseconds(recovery.resume)},
                    {"first_rank", recovery.first_rank},
                    {"stall", describe(recovery.stall, host_names)}});
  }
  return list;
}

Json describe(const Measurements& measured, const std::vector<std::string>& host_names) {
  const RankCounters& ranks = measured.totals.ranks;
  const LinkCounters& links = measured.totals.links;
  const RecoveryLog& log = measured.recoveries;
  return {{"recoveries", log.count()},
          {"recovery_ms",
           {{"p50", milliseconds(log.percentile(0.50))},
            {"p99", milliseconds(log.percentile(0.99))},
            {"max", milliseconds(log.longest())}}},
          {"recoveries_over_100ms", log.over_budget()},
          {"quiesced_ms", milliseconds(log.quiesced())},
          {"held_ms", milliseconds(Duration(ranks.held_ns))},
          {"overflow_episodes", ranks.overflow_episodes},
          {"messages_delivered", ranks.messages_delivered},
          {"messages_rejected", ranks.messages_rejected},
          {"bytes_delivered", ranks.bytes_delivered},
          {"bytes_resent", ranks.bytes_resent},
          {"pool_peak_bytes", ranks.pool_peak_bytes},
          {"send_copy_peak_bytes", ranks.send_copy_peak_bytes},
          {"agent_peak_rss_bytes", measured.totals.agent_peak_rss_bytes},
          {"links_peak", links.links},
          {"reconnects", links.reconnects},
          {"corrupt_frames", links.corrupt_frames},
          {"strangers_dropped", links.strangers_dropped},
          {"slow_recoveries", describe_each(log.slow(), host_names)},
          {"latest_recoveries", describe_each(log.latest(), host_names)}};
}

// A device or a pipe, such as /dev/stdout, is written to and never replaced.
bool is_special(const std::string& path) {
  std::error_code ignored;
  return path.starts_with("/dev/fd/") || path.starts_with("/dev/std") ||
         fs::is_other(path, ignored);
}

void write_to(const fs::path& file, int flags, std::string_view text) {
  const os::FileDescriptor fd(
      os::checked(open(file.c_str(), O_WRONLY | O_CLOEXEC | flags, 0666), "open"));
  while (!text.empty()) {
    text.remove_prefix(os::checked(write(fd.get(), text.data(), text.size()), "write"));
  }
}

// A new file beside the report, which is removed unless it takes the report's place.
class Draft {
 public:
  explicit Draft(const std::string& path)
      : target_(fs::weakly_canonical(path)),
        draft_(fmt::format("{}.{}.tmp", target_.string(), getpid())) {}
  ~Draft() { unlink(draft_.c_str()); }

  void write(std::string_view text) const { write_to(draft_, O_CREAT | O_EXCL, text); }
  void publish() const { fs::rename(draft_, target_); }

 private:
  fs::path target_;
  fs::path draft_;
};

LaunchError cannot_write(const std::string& path, const std::error_code& why) {
  return LaunchError(fmt::format("cannot write the report {}: {}; give --report another path", path,
                                 why.message()));
}

}  // namespace

std::string report_json(const Report& report) {
  Json json = {{"version", version()},
               {"ranks", report.job.shape.ranks},
               {"nodes", report.job.shape.nodes},
               {"pool_bytes", report.job.pool_bytes},
               {"send_limit_bytes", report.job.send_limit_bytes},
               {"recovery", name_of(report.job.recovery, kRecoveryNames)},
               {"routing", name_of(report.job.routing, kRoutingNames)},
               {"tree_radix", report.job.tree_radix},
               {"elapsed_ms", milliseconds(report.elapsed)},
               {"exit_code", report.exit_code},
               {"fatal_error", report.verdict ? Json(report.verdict->cause) : Json(nullptr)}};
  if (report.measurements) json.update(describe(*report.measurements, report.host_names));
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

void check_report_path(const std::string& path) try {
  if (fs::is_directory(path)) throw std::system_error(EISDIR, std::generic_category());
  if (is_special(path)) {
    os::checked(access(path.c_str(), W_OK), "access");
  } else {
    Draft(path).write("");
  }
} catch (const std::system_error& error) {
  throw cannot_write(path, error.code());
}

void write_report(const std::string& path, const Report& report) try {
  if (is_special(path)) return write_to(path, O_APPEND, report_json(report));
  const Draft draft(path);
  draft.write(report_json(report));
  draft.publish();
} catch (const std::system_error& error) {
  throw cannot_write(path, error.code());
}

}  // namespace sluice::launch
