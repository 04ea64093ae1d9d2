#include "pmi/client.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>

#include "base/quantity.h"
#include "base/text.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/local_socket.h"
#include "protocol/common/start_timeout.h"

namespace sluice::pmi {
namespace {

constexpr Duration kAnswerLimit = std::chrono::seconds(60);
constexpr Duration kNoticeDelay = std::chrono::seconds(90);
constexpr const char* kBridgedLauncherVariable = "SLUICE_PMIX_LAUNCHER";

int required_number(const char* variable) {
  if (const std::optional<int> number = number_in(variable)) return *number;
  throw std::runtime_error(fmt::format("the launcher did not set {}", variable));
}

std::optional<int> number_of(std::string_view text) {
  int number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec != std::errc{}) return {};
  return number;
}

bool send_line(int socket, const std::string& line) {
  return TEMP_FAILURE_RETRY(send(socket, line.data(), line.size(), MSG_NOSIGNAL)) ==
         std::ssize(line);
}

}  // namespace

std::optional<int> number_in(const char* variable) {
  const char* text = std::getenv(variable);
  return text ? number_of(text) : std::nullopt;
}

std::string setting_in(const char* variable) {
  const char* text = std::getenv(variable);
  return std::string(trimmed(text ? text : ""));
}

bool could_be_a_launchers(int socket) {
  const auto option = [socket](int name) {
    int value = 0;
    socklen_t length = sizeof value;
    return getsockopt(socket, SOL_SOCKET, name, &value, &length) == 0 ? value : -1;
  };
  return option(SO_TYPE) == SOCK_STREAM && option(SO_DOMAIN) == AF_UNIX &&
         os::peer_of(socket).pid != getpid();
}

std::string field(const std::string& line, std::string_view name) {
  const std::size_t found = line.find(fmt::format(" {}=", name));
  if (found == std::string::npos) return "";
  const std::size_t start = found + name.size() + 2;
  return line.substr(start, line.find_first_of(" \n", start) - start);
}

Duration start_timeout(std::int32_t machines) {
  const std::string text = setting_in("SLUICE_JOIN_TIMEOUT");
  if (text.empty()) return default_start_timeout(machines);
  if (const auto timeout = parse_duration(text)) return *timeout;
  throw std::runtime_error(
      fmt::format("SLUICE_JOIN_TIMEOUT must be a time such as 10, 2.5s or 500ms, not '{}'", text));
}

// By default it leaves an agent the time to wait for the lease of an earlier job like ours.
Duration arrival_timeout() {
  using namespace std::chrono_literals;
  if (!setting_in("SLUICE_JOIN_TIMEOUT").empty()) return start_timeout(1);
  const Duration limit = silence_limit().chosen;
  const Duration grace = parse_duration(setting_in("SLUICE_GRACE")).value_or(Duration{});
  return std::max<Duration>(5min,
                            (limit == SilenceLimit::kOff ? Duration{} : limit) + grace + 1min);
}

Client::Client()
    : socket_(required_number(kSocketVariable)),
      rank_(required_number("PMI_RANK")),
      size_(required_number("PMI_SIZE")),
      bridged_launcher_(number_in(kBridgedLauncherVariable)),
      watch_(process(), bridged_launcher_ ? kPmixRankVariable : "PMI_RANK") {
  // Whatever else has the number by now belongs to the program.
  if (!could_be_a_launchers(socket_)) {
    throw std::runtime_error(
        "the launcher's descriptor PMI_FD was closed before MPI_Init; keep it open, and run one "
        "MPI program in each task");
  }
  fcntl(socket_, F_SETFD, FD_CLOEXEC);
}

Client::Client(os::FileDescriptor bridge, pid_t launcher)
    : socket_(bridge.release()),
      rank_(required_number(kPmixRankVariable)),
      size_(0),
      bridged_launcher_(launcher),
      watch_(launcher, kPmixRankVariable) {}

std::vector<std::string> Client::environment() const {
  return {fmt::format("PMI_RANK={}", rank_), fmt::format("PMI_SIZE={}", size_),
          fmt::format("{}={}", kBridgedLauncherVariable,
                      bridged_launcher_ ? std::to_string(*bridged_launcher_) : "")};
}

pid_t Client::process() const {
  return bridged_launcher_ ? *bridged_launcher_ : os::peer_of(socket_).pid;
}

std::string Client::ask(const std::string& request, Duration timeout) {
  const std::string command = request.substr(0, request.find(' '));
  const Time deadline = os::now() + timeout;
  std::string answer;
  // A launcher says nothing unasked, so any input before init is a hang-up.
  const bool is_used_up = command == "init" && os::wait_for_input(socket_, os::now());
  bool is_open = !is_used_up && send_line(socket_, fmt::format("cmd={}\n", request));
  // All ranks share one standard error, and either of these two may be the one that is missing.
  if (is_open && timeout > 2 * kNoticeDelay && command == "barrier_in" &&
      (rank_ == 0 || rank_ == size_ - 1) &&
      !watch_.wait_for_input(socket_, os::now() + (rank_ == 0 ? 1 : 2) * kNoticeDelay)) {
    dprintf(STDERR_FILENO,
            "sluice: rank %d is still waiting for all ranks to call MPI_Init, for at most %s\n",
            rank_, format_duration(timeout).c_str());
  }
  while (is_open && !answer.ends_with('\n')) {
    if (!watch_.wait_for_input(socket_, deadline)) {
      throw std::runtime_error(
          command != "barrier_in"
              ? fmt::format("the launcher did not answer PMI's {}", command)
              : fmt::format("not every rank called MPI_Init within {} of rank {}; if one is only "
                            "slow, raise SLUICE_JOIN_TIMEOUT",
                            format_duration(timeout), rank_));
    }
    char piece[1024];
    const ssize_t bytes = recv(socket_, piece, sizeof piece, 0);
    is_open = bytes > 0;
    if (is_open) answer.append(piece, bytes);
  }
  if (!is_open) {
    throw std::runtime_error("the launcher has hung up; each task can run one MPI program only");
  }
  if (bridged_launcher_ && answer.starts_with(kBridgeFailure)) {
    answer.pop_back();
    throw std::runtime_error(answer.substr(kBridgeFailure.size()));
  }
  if (const std::string code = field(answer, "rc");
      !code.empty() && code != "0" && command != "get") {
    throw std::runtime_error(
        fmt::format("the launcher refused PMI's {}; use `sluice run`", command));
  }
  return answer;
}

const std::string& Client::space() {
  if (space_.empty()) space_ = field(ask("get_my_kvsname", kAnswerLimit), "kvsname");
  return space_;
}

void Client::init() {
  const std::string answer = ask("init pmi_version=1 pmi_subversion=1", kAnswerLimit);
  if (bridged_launcher_) size_ = std::stoi(field(answer, "size"));
}

// Slurm answers -1.
int Client::application() {
  return std::max(0, number_of(field(ask("get_appnum", kAnswerLimit), "appnum")).value_or(0));
}

void Client::put(const std::string& key, const std::string& value) {
  ask(fmt::format("put kvsname={} key={} value={}", space(), key, value), kAnswerLimit);
}

std::optional<std::string> Client::find(const std::string& key, std::optional<int> owner) {
  const std::string whose = bridged_launcher_ && owner ? fmt::format(" owner={}", *owner) : "";
  const std::string answer =
      ask(fmt::format("get kvsname={} key={}{}", space(), key, whose), kAnswerLimit);
  const std::string value = field(answer, "value");
  return field(answer, "rc") == "0" && !value.empty() ? std::optional(value) : std::nullopt;
}

std::string Client::get(const std::string& key, int owner) {
  if (auto value = find(key, owner)) return *value;
  throw std::runtime_error(fmt::format(
      "the launcher has no {}; do all ranks have Sluice in LD_LIBRARY_PATH, and of one version?",
      key));
}

void Client::barrier(Duration timeout) { ask("barrier_in", timeout); }

void Client::finalize() {
  watch_ = StartWatch(0, "");  // tasks may end from here on
  ask("finalize", kAnswerLimit);
  // To the task's later programs this looks like the hang-up that most launchers now make.
  shutdown(std::exchange(socket_, -1), SHUT_RD);
}

void Client::leave_bridge_to_agent() {
  if (!bridged_launcher_) return;
  send_line(socket_, fmt::format("cmd=started rank={} task={}\n", getpid(),
                                 os::task_of(getpid(), process())));
  close(std::exchange(socket_, -1));
}

void Client::abort(int exit_code) const {
  send_line(socket_, fmt::format("cmd=abort exitcode={}\n", exit_code));
}

}  // namespace sluice::pmi
