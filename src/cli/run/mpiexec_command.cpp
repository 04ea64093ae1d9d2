#include "cli/run/mpiexec_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <deque>

#include "launch/option_values.h"

namespace sluice::cli {
namespace {

using launch::refuse_usage;

constexpr const char* kHelp = R"(Usage: mpiexec [-n RANKS] [OPTIONS] PROGRAM [ARG...]

  -n, -np RANKS            How many processes to start (1)
  -genv, -env NAME VALUE   Set a variable for the ranks; also -x NAME=VALUE
  -wdir DIRECTORY          Run in this directory
  -host localhost          Accepted; for several machines, see --join in sluice run --help

Every option of `sluice run` works here too. These change nothing, and are accepted:
  -genvall, -envall, -x NAME, --oversubscribe, --allow-run-as-root

Examples:
  mpiexec -n 64 ./migrate
  mpiexec -n 64 --pool 1M -genv OMP_NUM_THREADS 2 ./migrate
)";

class Translator {
 public:
  explicit Translator(const std::vector<std::string>& arguments)
      : words_(arguments.begin(), arguments.end()) {}

  std::optional<std::vector<std::string>> run() {
    while (!words_.empty() && words_.front().starts_with('-') && words_.front() != "--") {
      flag_ = take();
      if (is({"h", "help"})) return fmt::print("{}", kHelp), std::nullopt;
      if (is({"V", "version"})) return fmt::print("Sluice {}\n", launch::version()), std::nullopt;
      translate_flag();
    }
    if (std::ranges::count(words_, ":") > 0) {
      refuse_usage(
          "several programs in one job (':') are not supported; start them from one script");
    }
    result_.insert(result_.end(), words_.begin(), words_.end());
    return result_;
  }

 private:
  // MPICH's flags have one dash and Open MPI's have two; both take either.
  bool is(std::initializer_list<std::string_view> names) const {
    return std::ranges::count(names, flag_.substr(flag_.starts_with("--") ? 2 : 1)) > 0;
  }

  std::string take() {
    if (words_.empty()) refuse_usage(fmt::format("{} needs a value; see mpiexec --help", flag_));
    std::string word = std::move(words_.front());
    words_.pop_front();
    return word;
  }

  void translate_flag() {
    if (is({"n", "np"})) {
      result_.insert(result_.end(), {"-n", take()});
    } else if (is({"genv", "env", "x"})) {
      std::string assignment = take();
      const bool has_value = assignment.find('=') != std::string::npos;
      if (!has_value && is({"x"})) return;  // ranks inherit every variable anyway
      result_.insert(result_.end(), {"--env", has_value ? assignment : assignment + "=" + take()});
    } else if (is({"wdir", "wd"})) {
      const std::string directory = take();
      if (chdir(directory.c_str()) != 0) {
        refuse_usage(fmt::format("cannot enter {} {}: {}", flag_, directory, std::strerror(errno)));
      }
    } else if (is({"host", "hosts", "H", "f", "hostfile", "machinefile"})) {
      const std::string hosts = take();
      if (hosts.substr(0, hosts.find(':')) == "localhost" && hosts.find(',') == hosts.npos) return;
      refuse_usage(
          "mpiexec does not log into machines; start it on each one with --nodes, --node-id "
          "and --join");
    } else if (is({"bind-to"})) {
      result_.insert(result_.end(), {"--bind-to", take()});
    } else if (!is({"genvall", "envall", "oversubscribe", "allow-run-as-root"})) {
      result_.push_back(flag_);
      const bool value_follows = flag_.starts_with("--") && flag_.find('=') == std::string::npos;
      if (value_follows && !words_.empty()) result_.push_back(take());
    }
  }

  std::deque<std::string> words_;
  std::string flag_;
  std::vector<std::string> result_{"-n", "1"};
};

}  // namespace

std::optional<std::vector<std::string>> translate_mpiexec(
    const std::vector<std::string>& arguments) {
  return Translator(arguments).run();
}

}  // namespace sluice::cli
