#include "cli/status/status_client.h"

#include <fmt/format.h>

#include <list>

#include "launch/join/join.h"
#include "launch/net/sockets.h"
#include "launch/status/status_socket.h"
#include "launch/status/wording.h"
#include "os/clock.h"
#include "os/local_socket.h"

namespace sluice::cli {
namespace {

using namespace launch;
using namespace std::chrono_literals;

// An agent that has not greeted us by then may be the silent one, so we turn to more.
constexpr Duration kGreetingTimeout = 150ms;
constexpr Duration kGreetingLimit = 1500ms;
constexpr Duration kAnswerLimit = 5s;

std::string describe_job(const std::string& job_id) try {
  const std::optional<Json> job = Inquiry(StatusDetail::kIdentity).ask_local_job(job_id);
  if (!job) return "has no ranks here just now";
  return fmt::format("{}, {}, for {}", job->at("program").get<std::string>(),
                     counted(job->at("ranks"), "rank", "ranks"),
                     approximate_time(job->at("elapsed_ms")));
} catch (const LaunchError&) {
  return "does not answer";
}

}  // namespace

std::string choose_local_job(const std::string& wanted, const std::string& command) {
  auto jobs = find_local_jobs();
  std::erase_if(jobs, [&](const auto& job) { return !job.first.starts_with(wanted); });
  if (jobs.size() == 1) return jobs.begin()->first;
  if (jobs.empty()) {
    throw LaunchError(fmt::format(
        "no job {}of yours is running on this machine; for one elsewhere, type: sluice {} "
        "--join HOST:PORT --secret-file FILE",
        wanted.empty() ? "" : wanted + " ", command));
  }
  std::string text = fmt::format("you have {} jobs on this machine; type one of:", jobs.size());
  for (const auto& [job_id, nodes] : jobs) {
    text += fmt::format("\n  sluice {} {}    # {}", command, job_id, describe_job(job_id));
  }
  throw LaunchError(text);
}

void Inquiry::call(os::FileDescriptor socket, const Key& key) {
  const auto on_answer = [this](const Message& answer) {
    if (answer.contains(kExitCodeKey)) exit_code_ = answer.at(kExitCodeKey).get<int>();
    if (answer.contains(kWaitKey)) {
      is_told_to_wait_ = true;
      fmt::print("sluice: {} waits: {}\n",
                 drained_host_.empty() ? "the stop" : "the drain of " + drained_host_,
                 answer.at(kWaitKey).get<std::string>());
      std::fflush(stdout);
      return;
    }
    if (!answer_) answer_ = answer;
  };
  const auto on_closed = [this](const SecureConnection::Closure& closure) {
    ++closed_;
    closure_ = closure;
  };
  connections_
      .emplace_back(loop_, std::move(socket), SecureConnection::Role::kCaller, key,
                    SecureConnection::Handlers{on_answer, on_closed})
      .send({{kStatusKey, detail_}, {kDrainedHostKey, drained_host_}});
}

// False if nobody has greeted us in that time, though some calls are still open.
bool Inquiry::wait(Duration for_greeting) {
  const Time began = os::now();
  while (!answer_ && has_open_calls()) {
    const bool is_greeted = std::ranges::any_of(connections_, &SecureConnection::was_greeted);
    const Time deadline =
        began + (is_greeted
                     ? kAnswerLimit + (detail_ == StatusDetail::kStacks ? kTimeForStacks : 0s)
                     : for_greeting);
    if (!is_told_to_wait_ && os::now() >= deadline) return false;
    loop_.run_once(is_told_to_wait_ ? kNever : deadline);
  }
  return true;
}

std::optional<Json> Inquiry::status() const {
  if (!answer_) return std::nullopt;
  if (answer_->contains(kRefusalKey)) throw LaunchError(answer_->at(kRefusalKey));
  Json answer = Json::parse(answer_->at(kStatusTextKey).get<std::string>());
  // Another release may have taken the request for another one.
  const bool fits = detail_ == StatusDetail::kWish
                        ? answer_->contains(kGrantKey)
                        : (answer == Json::object()) == (detail_ == StatusDetail::kEnd);
  if (!fits && !answer.is_null()) {
    throw UnfitAnswer(
        "the job runs on another release of Sluice, and may not have understood; ask it with the "
        "sluice command that started it");
  }
  return answer;
}

std::optional<int> Inquiry::wait_for_exit_code(Time deadline) {
  while (!exit_code_ && has_open_calls() && (loop_.run_once(deadline) > 0 || os::now() < deadline))
    continue;
  return exit_code_;
}

std::optional<Json> Inquiry::ask_local_job(const std::string& job_id) {
  std::vector<NodeId> nodes = find_local_jobs()[job_id];
  // A front has no ranks, but can ask those that have.
  if ((detail_ >= StatusDetail::kEnd || nodes.empty()) && call_for_status(job_id, kKeeperOfHost))
    nodes = {kKeeperOfHost};
  std::string first_agent;
  const Time give_up = os::now() + kGreetingLimit;
  // Machine 0 first, which knows the most; then ever more of the others.
  for (std::size_t next = 0, batch = 1; os::now() < give_up; batch *= 4) {
    for (; next < std::min(nodes.size(), batch); ++next) {
      os::FileDescriptor socket = call_for_status(job_id, nodes[next]);
      if (!socket) continue;
      if (first_agent.empty()) {
        first_agent =
            fmt::format("machine {} (pid {})", nodes[next], os::peer_of(socket.get()).pid);
      }
      call(std::move(socket), kLocalKey);
    }
    if (!wait(kGreetingTimeout)) continue;
    if (std::optional<Json> answer = status()) return answer->is_null() ? std::nullopt : answer;
    if (next < nodes.size()) continue;
    if (find_local_jobs()[job_id].empty()) return std::nullopt;
    throw LaunchError("the job takes no calls just now; ask again");
  }
  if (detail_ == StatusDetail::kWish)
    throw LaunchError("the job does not answer; it may still do as you have asked, once it can");
  if (nodes == std::vector{kKeeperOfHost})
    throw LaunchError("the job's machines do not answer its launcher; ask on one of them");
  throw LaunchError(fmt::format(
      "the agent of {} is silent; see whether it is stopped, or ask on another machine of the job",
      first_agent));
}

std::optional<Json> Inquiry::ask_remote_job(const HostAndPort& address, const std::string& secret) {
  const std::string where = fmt::format("{}:{}", address.host, address.port);
  std::exception_ptr trouble;
  for (const os::SocketAddress& each : addresses_of(address.host, address.port)) {
    try {
      if (std::optional<Json> answer = ask_at(each, where, secret)) return answer;
    } catch (const LaunchError&) {
      if (answer_ || closure_.wrong_key) throw;
      if (!trouble) trouble = std::current_exception();
    }
    connections_.clear();
    closed_ = 0;
  }
  if (trouble) std::rethrow_exception(trouble);
  return std::nullopt;
}

std::optional<Json> Inquiry::ask_at(const os::SocketAddress& address, const std::string& where,
                                    const std::string& secret) {
  // Only a host that says that nobody listens at the port proves that the job is not there.
  const auto no_answer = [&](int error, const std::string& reason) -> std::optional<Json> {
    if (error == ECONNREFUSED) return std::nullopt;
    throw LaunchError(
        fmt::format("no job answers at {} ({}), though one may be running there", where, reason));
  };
  try {
    call(start_connecting(address), join_key(secret));
  } catch (const std::system_error& error) {
    return no_answer(error.code().value(), error.code().message());
  }
  if (!wait(kGreetingLimit)) {
    throw LaunchError(fmt::format(
        "machine 0 at {} is silent; type sluice status on any other machine of the job", where));
  }
  if (closure_.wrong_key) {
    throw LaunchError(fmt::format(
        "the job at {} has another secret; use its SLUICE_SECRET or --secret-file", where));
  }
  if (std::optional<Json> answer = status()) return answer;
  return no_answer(closure_.error, closure_.reason);
}

}  // namespace sluice::cli
