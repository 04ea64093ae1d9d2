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

// One request, put to any number of agents. The first answer counts.
class Inquiry {
 public:
  explicit Inquiry(StatusDetail detail) : detail_(detail) {}

  void call(os::FileDescriptor socket, const Key& key) {
    const auto on_answer = [this](const Message& answer) { answer_ = answer; };
    const auto on_closed = [this](const SecureConnection::Closure& closure) {
      ++closed_;
      closure_ = closure;
    };
    connections_
        .emplace_back(loop_, std::move(socket), SecureConnection::Role::kCaller, key,
                      SecureConnection::Handlers{on_answer, on_closed})
        .send({{kStatusKey, detail_}});
  }

  // False if nobody has greeted us in that time, though some calls are still open.
  bool wait(Duration for_greeting) {
    const Time began = os::now();
    while (!answer_ && closed_ < connections_.size()) {
      const bool is_greeted = std::ranges::any_of(connections_, &SecureConnection::was_greeted);
      const Time deadline = began + (is_greeted ? kAnswerLimit : for_greeting);
      if (os::now() >= deadline) return false;
      loop_.run_once(deadline);
    }
    return true;
  }

  std::optional<Json> status() const {
    if (!answer_) return std::nullopt;
    if (answer_->contains(kRefusalKey)) throw LaunchError(answer_->at(kRefusalKey));
    return Json::parse(answer_->at(kStatusTextKey).get<std::string>());
  }
  const SecureConnection::Closure& closure() const { return closure_; }

 private:
  StatusDetail detail_;
  os::EventLoop loop_;
  std::list<SecureConnection> connections_;
  std::size_t closed_ = 0;
  std::optional<Message> answer_;
  SecureConnection::Closure closure_;
};

std::string describe_job(const std::string& job_id) try {
  const std::optional<Json> job = ask_local_job(job_id, StatusDetail::kIdentity);
  if (!job) return "has just ended";
  return fmt::format("{}, {}, for {}", job->at("program").get<std::string>(),
                     counted(job->at("ranks"), "rank", "ranks"),
                     approximate_time(job->at("elapsed_ms")));
} catch (const LaunchError&) {
  return "does not answer";
}

}  // namespace

std::string choose_local_job(const std::string& wanted) {
  auto jobs = find_local_jobs();
  std::erase_if(jobs, [&](const auto& job) { return !job.first.starts_with(wanted); });
  if (jobs.size() == 1) return jobs.begin()->first;
  if (jobs.empty()) {
    throw LaunchError(fmt::format(
        "no job {}of yours is running on this machine; for one elsewhere, type: sluice status "
        "--join HOST:PORT --secret-file FILE",
        wanted.empty() ? "" : wanted + " "));
  }
  std::string text = fmt::format("you have {} jobs on this machine; type one of:", jobs.size());
  for (const auto& [job_id, nodes] : jobs) {
    text += fmt::format("\n  sluice status {}    # {}", job_id, describe_job(job_id));
  }
  throw LaunchError(text);
}

std::optional<Json> ask_local_job(const std::string& job_id, StatusDetail detail) {
  const std::vector<NodeId> nodes = find_local_jobs()[job_id];
  Inquiry inquiry(detail);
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
      inquiry.call(std::move(socket), kLocalKey);
    }
    if (!inquiry.wait(kGreetingTimeout)) continue;
    if (std::optional<Json> status = inquiry.status()) return status;
    if (next < nodes.size()) continue;
    if (!find_local_jobs().contains(job_id)) return std::nullopt;
    throw LaunchError("the job takes no calls just now; ask again");
  }
  throw LaunchError(fmt::format(
      "the agent of {} is silent; see whether it is stopped, or ask on another machine of the job",
      first_agent));
}

std::optional<Json> ask_remote_job(const HostAndPort& address, const std::string& secret,
                                   StatusDetail detail) {
  const std::string where = fmt::format("{}:{}", address.host, address.port);
  // Only a host that says that nobody listens at the port proves that the job is not there.
  const auto no_answer = [&](int error, const std::string& reason) -> std::optional<Json> {
    if (error == ECONNREFUSED) return std::nullopt;
    throw LaunchError(
        fmt::format("no job answers at {} ({}), though one may be running there", where, reason));
  };
  Inquiry inquiry(detail);
  try {
    inquiry.call(start_connecting(resolve(address.host, address.port)), join_key(secret));
  } catch (const std::system_error& error) {
    return no_answer(error.code().value(), error.code().message());
  }
  if (!inquiry.wait(kGreetingLimit)) {
    throw LaunchError(fmt::format(
        "machine 0 at {} is silent; type sluice status on any other machine of the job", where));
  }
  if (inquiry.closure().wrong_key) {
    throw LaunchError(fmt::format(
        "the job at {} has another secret; use its SLUICE_SECRET or --secret-file", where));
  }
  if (std::optional<Json> status = inquiry.status()) return status;
  return no_answer(inquiry.closure().error, inquiry.closure().reason);
}

}  // namespace sluice::cli
