
#include <fmt/format.h>
#include <poll.h>
#include <sodium.h>

#include <thread>

#include "launch/join/check_in.h"
#include "launch/join/join.h"
#include "launch/net/sockets.h"
#include "launch/option_values.h"
#include "launch/start_notice.h"
#include "os/clock.h"
#include "os/host_name.h"

namespace sluice::launch {
namespace {

using namespace std::chrono_literals;

// Machine 0 knows who is missing, so once we have reached it, its time limit should end the join.
constexpr Duration kAnswerAllowance = 2s;

// Looking a name up can take long during a cut. So we keep to an address that has answered, until
// machine 0 must have given us up, and may have come back at another.
constexpr Duration kAddressLifetime = 30s;

// A call that the network has damaged fails its check just like one with another secret.
constexpr int kFailedChecksOfAWrongSecret = 8;

// A refused call costs machine 0's host about 0.15 ms. Together, the callers keep that to a third
// of a core, and they do not call in step.
Duration longest_pause(std::int32_t nodes) { return std::max<Duration>(100ms, nodes * 600us); }

Duration pause_before_call(int failed_calls, std::int32_t nodes) {
  const Duration pause =
      std::min<Duration>(longest_pause(nodes), 10ms * (1 << std::min(failed_calls, 10)));
  return pause / 2 + pause * randombytes_uniform(500) / 1000;
}

// A call that goes unanswered may be to the wrong address, so the first ones are short. But it may
// also be queued behind a thousand others, and hanging up would only put it at the back again.
Duration greeting_limit(std::size_t unanswered_calls, std::size_t addresses) {
  return 5s * (1 << std::min<std::size_t>(unanswered_calls / addresses, 2));
}

// TCP repeats a dial after a second or more, and would miss a short gap between two cuts. So a
// fresh dial is made at each interval, while the first one stays for a path whose round trip is
// longer. Returns the one that has been answered, or the first when the time is up.
os::FileDescriptor dial_in_haste(const os::SocketAddress& address, Duration interval, Time until) {
  os::FileDescriptor first = start_connecting(address);
  os::FileDescriptor latest;
  while (true) {
    pollfd dials[] = {{first.get(), POLLOUT}, {latest.get(), POLLOUT}};
    poll(dials, std::size(dials), static_cast<int>(interval / 1ms));
    if (dials[0].revents != 0 || os::now() >= until) return first;
    if (dials[1].revents != 0) return latest;
    latest = start_connecting(address);
  }
}

class Guest {
 public:
  Guest(const RunOptions& options, os::EventLoop& loop)
      : options_(options),
        loop_(loop),
        applicant_(options),
        where_(fmt::format("{}:{}", options.join->host, options.join->port)),
        notice_(options),
        deadline_(os::now() + options.start_timeout()) {}

  AgentSetup join() {
    for (int failed_calls = 0; call_each_address(), !roster_; ++failed_calls) {
      if (refusal_) throw LaunchError(*refusal_);
      if (failed_checks_ >= kFailedChecksOfAWrongSecret) throw LaunchError(wrong_secret_line());
      if (os::now() >= deadline_) throw LaunchError(timeout_line());
      consider_notice();
      std::this_thread::sleep_for(pause_before_call(failed_calls, options_.job.shape.nodes));
    }
    AgentSetup setup = applicant_.take_place_in(*roster_);
    setup.is_late = !was_seated_in_this_call_;
    if (roster_->can_check_in && !roster_->links_use_joins_network) {
      const Time first = os::now() + (setup.is_late ? Duration{} : CheckIns::kSlowStart);
      setup.while_starting = std::bind_front(
          &GuestCheckIn::advance, std::make_shared<GuestCheckIn>(applicant_, loop_, first));
    }
    return setup;
  }

 private:
  enum class Purpose : std::uint8_t { kKnock, kApply };

  // Once machine 0 is reached, it speaks for all. So it does under another launcher, where all
  // machines share one standard error.
  void consider_notice() {
    if (!notice_.take_turn(os::now()) || reached_ || options_.join->is_by_invitation) return;
    notice_.print(fmt::format("the join waits for machine 0 at {} ({})", where_, trouble_));
  }

  // A name may become known only later, as a pod's or a cloud node's does.
  std::vector<os::SocketAddress> look_up_machine_zero() try {
    const JoinOptions& join = *options_.join;
    std::vector<os::SocketAddress> addresses = addresses_of(join.host, join.port);
    for (const std::string& host : join.other_hosts) addresses.push_back(resolve(host, join.port));
    address_count_ = addresses.size();
    return addresses;
  } catch (const UnknownHost& error) {
    trouble_ = error.what();
    return reached_ ? std::vector{applicant_.join_address} : std::vector<os::SocketAddress>{};
  }

  void call_each_address() {
    if (os::now() < keeps_address_until_) return call(Purpose::kApply);
    const std::vector<os::SocketAddress> addresses = look_up_machine_zero();
    for (const os::SocketAddress& address : addresses) {
      // Datagrams need all machines to use one family. Machine 0 may have come up only after we
      // tried the first, which therefore gets another turn before we settle for the second.
      const bool only_knocks =
          address.any.sa_family != addresses.front().any.sa_family && !knows_that_it_is_up_;
      applicant_.meet_at(address);
      call(only_knocks ? Purpose::kKnock : Purpose::kApply);
      if (was_greeted_in_this_call_ || os::now() >= deadline_) return;
    }
  }

  os::FileDescriptor dial(Time until) const {
    const os::SocketAddress& address = applicant_.join_address;
    // If the job has begun, machine 0 takes us for lost unless we get through soon.
    const bool has_lost_its_call = !applicant_.application.seated_by.empty();
    os::FileDescriptor socket =
        has_lost_its_call ? dial_in_haste(address, longest_pause(options_.job.shape.nodes), until)
                          : start_connecting(address);
    probe_when_silent(socket, kJoinProbes);
    return socket;
  }

  void call(Purpose purpose) try {
    bool closed = false;
    was_greeted_in_this_call_ = was_seated_in_this_call_ = false;
    const auto on_closed = [&](const SecureConnection::Closure& closure) {
      closed = true;
      trouble_ = closure.reason;
      // Had the job begun with us, the roster would have come first. So machine 0 may restart.
      if (closure.peer_hung_up && was_seated_in_this_call_) applicant_.application.seated_by = {};
      if (closure.wrong_key) ++failed_checks_;
    };
    const Time greeting_due = os::now() + greeting_limit(unanswered_calls_, address_count_);
    SecureConnection connection(
        loop_, dial(std::min(deadline_, greeting_due)), SecureConnection::Role::kCaller,
        applicant_.key, {[&](const Message& answer) { on_answer(answer, connection); }, on_closed});
    if (purpose == Purpose::kApply) {
      connection.send(introduction_of(applicant_.application));
      connection.send(applicant_.application);
    }
    while (!closed && !roster_ && !refusal_) {
      if (connection.was_greeted() && purpose == Purpose::kKnock) break;
      if (connection.was_greeted() && !std::exchange(reached_, true)) {
        deadline_ = os::now() + options_.start_timeout() + kAnswerAllowance;
      }
      const Time until = connection.was_greeted() ? deadline_ : std::min(deadline_, greeting_due);
      if (os::now() >= until) {
        if (connection.was_greeted()) trouble_ = "it still waits for other machines";
        ++unanswered_calls_;
        break;
      }
      consider_notice();
      loop_.run_once(std::min(until, notice_.due()));
    }
    if (!connection.was_greeted()) return;
    was_greeted_in_this_call_ = knows_that_it_is_up_ = true;
    if (purpose == Purpose::kApply) keeps_address_until_ = os::now() + kAddressLifetime;
  } catch (const std::system_error& error) {
    trouble_ = error.code().message();
  }

  void on_answer(const Message& answer, SecureConnection& connection) {
    failed_checks_ = 0;
    if (answer.contains(kSeatedKey)) {
      applicant_.application.seated_by = answer.at(kSeatedKey).get<std::string>();
      was_seated_in_this_call_ = true;
    } else if (answer.contains(kRollCallKey)) {
      connection.send(answer);
    } else if (answer.contains(kCallAgainKey)) {
      put_off_with_ = answer.at(kRefusalKey).get<std::string>();
      put_off_at_ = os::now();
    } else if (answer.contains(kRefusalKey)) {
      refusal_ = answer.at(kRefusalKey).get<std::string>();
    } else {
      roster_ = answer.at(kRosterKey).get<JoinRoster>();
    }
  }

  std::string wrong_secret_line() const {
    return fmt::format(
        "machine 0 at {} has another secret; use the same SLUICE_SECRET or --secret-file on "
        "every machine",
        where_);
  }

  std::string timeout_line() const {
    if (failed_checks_ > 1) return wrong_secret_line();
    const std::string timeout = format_duration(options_.start_timeout());
    if (put_off_with_ && os::now() - put_off_at_ < kAnswerAllowance) {
      return fmt::format("the join timed out after {}: {}", timeout, *put_off_with_);
    }
    if (reached_) {
      return fmt::format(
          "the join timed out after {}: machine 0 at {} did not start the job ({}); its output "
          "says who is missing",
          timeout, where_, trouble_);
    }
    if (options_.join->is_by_invitation) {
      return fmt::format(
          "{} could not reach machine 0 at {} within {} ({}); set SLUICE_INTERFACE to an "
          "interface on which it can",
          os::host_name(), where_, timeout, trouble_);
    }
    return fmt::format(
        "the join timed out after {}: machine 0 is missing at {} ({}); start it there with "
        "--node-id 0, or raise --join-timeout",
        timeout, where_, trouble_);
  }

  const RunOptions& options_;
  os::EventLoop& loop_;
  Applicant applicant_;
  const std::string where_;
  StartNotice notice_;
  Time deadline_;
  std::size_t address_count_ = 1;
  Time keeps_address_until_{};
  bool knows_that_it_is_up_ = options_.join->is_by_invitation;
  std::size_t unanswered_calls_ = 0;
  int failed_checks_ = 0;  // since machine 0 last proved the secret
  bool reached_ = false;
  bool was_greeted_in_this_call_ = false;
  bool was_seated_in_this_call_ = false;
  std::string trouble_ = "no answer";
  std::optional<std::string> put_off_with_;  // the last refusal that said to call again
  Time put_off_at_{};
  std::optional<std::string> refusal_;
  std::optional<JoinRoster> roster_;
};

}  // namespace

AgentSetup join_as_guest(const RunOptions& options, os::EventLoop& loop) {
  return Guest(options, loop).join();
}

}  // namespace sluice::launch
