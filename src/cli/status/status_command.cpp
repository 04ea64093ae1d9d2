// `sluice status`, `drain` and `stop`: their options, and how they show what status_client.h has
// fetched.

#include <thread>

#include "cli/status/status_client.h"
#include "cli/subcommand.h"
#include "cli/summary.h"
#include "launch/net/keys.h"
#include "launch/option_values.h"
#include "os/clock.h"

namespace sluice::cli {
namespace {

using namespace launch;

constexpr auto kRefreshInterval = std::chrono::seconds(2);
constexpr const char* kClearScreen = "\033[H\033[2J";

struct StatusOptions {
  std::string job;
  std::string join;
  std::string secret_file;
  // Both only choose the form of the output, so there is no gain to measure. They are off because a
  // person usually wants one look. Turn on `watch` to follow a job, and `json` for a script.
  // See journal/status.md.
  bool watch = false;
  bool json = false;
  // It stops each rank for some milliseconds. Turn it on for a job that hangs. See
  // journal/stacks.md.
  bool stacks = false;
};

using Fetch = std::function<std::optional<Json>(Inquiry&)>;

Fetch find_job(const StatusOptions& options) {
  if (options.join.empty()) {
    return [id = options.job](Inquiry& inquiry) { return inquiry.ask_local_job(id); };
  }
  const std::optional<HostAndPort> address = parse_host_and_port(options.join);
  if (!address) {
    refuse_usage(fmt::format("--join must be HOST:PORT, not '{}'", options.join));
  }
  const std::string secret = options.secret_file.empty() ? take_secret_from_environment()
                                                         : read_secret_file(options.secret_file);
  if (secret.empty()) {
    refuse_usage("--join needs the job's secret; set SLUICE_SECRET or give --secret-file");
  }
  return [where = *address, secret](Inquiry& inquiry) {
    return inquiry.ask_remote_job(where, secret);
  };
}

void print(const Json& status, const StatusOptions& options) {
  if (options.json) {
    fmt::print("{}\n", status.dump(options.watch ? -1 : 2));
  } else if (options.watch && isatty(STDOUT_FILENO) != 0) {
    fmt::print("{}{}", kClearScreen, describe_status(status));
  } else {
    fmt::print("{}{}", describe_status(status), options.watch ? "\n" : "");
  }
  flush_output();
}

// False if the job is not there.
bool look_once(const Fetch& fetch, const StatusOptions& options) {
  Inquiry inquiry(options.stacks ? StatusDetail::kStacks
                  : options.json ? StatusDetail::kFull
                                 : StatusDetail::kBrief);
  const std::optional<Json> status = fetch(inquiry);
  if (status) print(*status, options);
  return status.has_value();
}

[[noreturn]] void fail_to_find(const StatusOptions& options) {
  throw LaunchError(
      options.join.empty()
          ? "the job has just ended"
          : fmt::format("no job answers at {}; give --join the address that sluice run was given",
                        options.join));
}

// No agent answers for such a job, but it must not be taken for ended. False if it has ended.
bool show_job_without_ranks(const StatusOptions& options) {
  if (!options.join.empty() || !find_local_jobs().contains(options.job)) return false;
  if (options.json) {
    fmt::print("{}\n", Json{{"job", options.job}, {"state", "no ranks here"}}.dump(2));
  } else {
    fmt::print(
        "Job {} has no ranks on this machine just now. It is starting, restarting or ending, "
        "or this machine is a spare.\n",
        options.job);
  }
  flush_output();
  return true;
}

// A watch outlasts a machine's silence. Returns the job's exit code, if the job has told it.
std::optional<int> watch(const Fetch& fetch, const StatusOptions& options) {
  std::optional<Inquiry> end(std::in_place, StatusDetail::kEnd);
  if (!fetch(*end)) fail_to_find(options);
  while (true) {
    std::string trouble;
    try {
      if (!end->has_open_calls() && !fetch(end.emplace(StatusDetail::kEnd))) return std::nullopt;
      if (!look_once(fetch, options)) trouble = "the job takes no calls just now";
    } catch (const LaunchError& error) {
      trouble = error.what();
    }
    if (!trouble.empty() && !end->wait_for_exit_code(Time{})) {
      std::fprintf(stderr, "sluice: %s\n", trouble.c_str());
    }
    const Time next_look = os::now() + kRefreshInterval;
    if (const std::optional<int> code = end->wait_for_exit_code(next_look)) return code;
    std::this_thread::sleep_for(next_look - os::now());
  }
}

void add_choice_of_job(CLI::App& app, StatusOptions& options) {
  CLI::Option* job = app.add_option("JOB", options.job, "Which job, if you have several here");
  app.add_option("--join", options.join, "Ask a job elsewhere, at the address that it was given")
      ->type_name("HOST:PORT")
      ->excludes(job);
  app.add_option("--secret-file", options.secret_file, "That job's secret; or set SLUICE_SECRET")
      ->type_name("FILE")
      ->envname("SLUICE_SECRET_FILE");
}

// One earlier release grants a wish in the words with which an older one ignores it. Only the older
// one also says that to the drain of a host that cannot exist.
bool understands_wishes(const Fetch& fetch) try {
  Inquiry inquiry(StatusDetail::kWish, "no such host");
  return !fetch(inquiry);
} catch (const UnfitAnswer&) {
  return false;
} catch (const LaunchError&) {
  return true;
}

void make_wish(StatusOptions options, const std::string& command, const std::string& drained_host) {
  start_libsodium();
  if (options.join.empty()) options.job = choose_local_job(options.job, command);
  const Fetch fetch = find_job(options);
  try {
    Inquiry inquiry(StatusDetail::kWish, drained_host);
    if (!fetch(inquiry)) fail_to_find(options);
  } catch (const UnfitAnswer&) {
    if (!understands_wishes(fetch)) throw;
  }
}

}  // namespace

void drain_host(const std::vector<std::string>& arguments) {
  StatusOptions options;
  std::string host;
  CLI::App app(
      "Has a job's ranks write a checkpoint, and restarts it with a spare in place of HOST",
      "sluice drain");
  app.add_option("HOST", host, "Its name, as the list of hosts or sluice status has it")
      ->required();
  add_choice_of_job(app, options);
  if (!parse_arguments(app, arguments)) return;
  if (host.empty()) refuse_usage("name the host that is to leave the job");
  make_wish(options, "drain " + host, host);
}

void stop_job(const std::vector<std::string>& arguments) {
  StatusOptions options;
  CLI::App app("Ends a whole job: its ranks get SIGTERM and their grace", "sluice stop");
  add_choice_of_job(app, options);
  if (parse_arguments(app, arguments)) make_wish(options, "stop", "");
}

void show_status(const std::vector<std::string>& arguments) {
  StatusOptions options;
  CLI::App app("Shows what a running job's ranks are doing, and waiting for", "sluice status");
  app.add_flag("--watch", options.watch, "Refresh every 2 s, until the job ends");
  app.add_flag("--json", options.json, "The report's fields so far, and the state now");
  app.add_flag("--stacks", options.stacks, "Also group the ranks by their stacks");
  add_choice_of_job(app, options);
  if (!parse_arguments(app, arguments)) return;
  start_libsodium();

  if (options.join.empty()) options.job = choose_local_job(options.job, "status");
  const Fetch fetch = find_job(options);
  if (!options.watch) {
    if (!look_once(fetch, options) && !show_job_without_ranks(options)) fail_to_find(options);
    return;
  }
  const std::optional<int> code = watch(fetch, options);
  if (!code) throw LaunchError("the job can no longer be found, and has not said how it ended");
  if (*code == kEndedAtFinalize) {
    throw LaunchError(
        "all ranks have reached MPI_Finalize, but only the job's launcher learns how they exit; "
        "go by its exit code");
  }
  if (*code != 0)
    throw LaunchError(fmt::format("the job has ended with exit code {}", *code), *code);
  std::fputs("sluice: the job has ended\n", stderr);
}

}  // namespace sluice::cli
