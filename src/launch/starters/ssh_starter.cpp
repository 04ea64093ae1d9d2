// For a list of hosts, ssh runs a keeper on each. The invitation goes on its standard input, where
// `ps` does not show it, and the user's command and variables go over the keeper's own line.
#include <fcntl.h>
#include <fmt/format.h>

#include <cstring>
#include <iostream>
#include <map>

#include "launch/net/interfaces.h"
#include "launch/net/sockets.h"
#include "launch/process/surroundings.h"
#include "launch/starters/commands.h"
#include "launch/starters/login_command.h"
#include "launch/starters/starter.h"
#include "os/clock.h"
#include "os/exit_status.h"

namespace sluice::launch {
namespace {

constexpr std::size_t kMostLogins = 32;
// By default sshd begins to drop logins when ten are under way.
constexpr std::ptrdiff_t kMostLoginsToOneHost = 4;
constexpr int kSshsOwnFailure = 255;
constexpr Duration kLeastPause = std::chrono::seconds(5);
constexpr Duration kPauseForReboot = std::chrono::seconds(10);

// ssh hands its words to the remote user's shell. A plain path stays bare, for commands that do
// not.
std::string quoted_for_shell(const std::string& word) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || std::strchr("/._-+", c);
  };
  if (std::ranges::all_of(word, is_plain)) return word;
  std::string quoted = "'";
  for (const char c : word) quoted += c == '\'' ? std::string(R"('\'')") : std::string(1, c);
  return quoted + "'";
}

class SshStarter : public Starter {
 public:
  SshStarter(const RunOptions& options, Invitation invitation, int messages)
      : hosts_(options.hosts),
        longest_fault_(options.job.silence_limit.chosen),
        invitation_(std::move(invitation)),
        commands_(messages) {
    log_in_to_more();
  }

  // From here on the job does not depend on that ssh.
  void on_first_call(KeeperId keeper) override {
    awaited_.erase(keeper);
    next_return_[keeper] = {};
    std::erase_if(returns_, [keeper](const auto& login) { return login.second == keeper; });
    log_in_to_more();
  }

  void advance(Coordinator& coordinator) override {
    const Time now = os::now();
    for (auto& [keeper, tries] : awaited_) {
      if (now < tries.next || coordinator.is_over()) continue;
      tries.next = kNever;
      log_in(keeper);
    }
    for (auto& [keeper, next] : next_return_) {
      if (now < next || returns_.size() >= kMostLogins || !coordinator.needs_successor(keeper, now))
        continue;
      next = return_to(keeper) ? kNever : now + kPauseForReboot;
    }
  }

  void on_child_exited(const EndedChild& child, Coordinator& coordinator) override {
    commands_.on_exited(child.pid);
    quiet_commands_.on_exited(child.pid);
    const auto login = logins_.extract(child.pid);
    if (const auto vain = returns_.extract(child.pid)) {
      next_return_[vain.mapped()] = os::now() + kPauseForReboot;
      return;
    }
    if (!login || coordinator.is_over()) return;
    const Time now = os::now();
    if (!awaited_.contains(login.mapped())) return coordinator.on_login_ended(login.mapped(), now);
    // Only a few tries, since a refused key gives the same code, and hosts ban those who insist.
    Tries& tries = awaited_[login.mapped()];
    if (os::exit_code_of(child.wait_status) == kSshsOwnFailure &&
        now < tries.first + longest_fault_) {
      tries.next =
          std::min(now + std::max(now - tries.first, kLeastPause), tries.first + longest_fault_);
      return;
    }
    awaited_.erase(login.mapped());
    coordinator.on_gone(login.mapped(),
                        fmt::format("{} {}", child.name, os::describe_exit(child.wait_status)));
    log_in_to_more();
  }

  bool has_processes() const override { return commands_.any_left() || quiet_commands_.any_left(); }

 private:
  struct Tries {
    Time first = os::now();
    Time next = kNever;
  };

  void log_in_to_more() {
    for (KeeperId& next = next_keeper_; next < std::ssize(hosts_) && awaited_.size() < kMostLogins;
         ++next) {
      const auto is_same_host = [&](const auto& other) {
        return hosts_[other.first] == hosts_[next];
      };
      if (std::ranges::count_if(awaited_, is_same_host) >= kMostLoginsToOneHost) return;
      awaited_[next] = {};
      log_in(next);
    }
  }

  void log_in(KeeperId keeper) { log_in(keeper, commands_); }

  bool return_to(KeeperId keeper) try {
    ++invitation_.generation;
    returns_[log_in(keeper, quiet_commands_)] = keeper;
    return true;
  } catch (const std::system_error&) {
    return false;  // the job can do without it
  }

  pid_t log_in(KeeperId keeper, Commands& commands) {
    invitation_.keeper = keeper;
    std::vector<std::string> command{own_program_, kKeeperCommand};
    if (!is_name_of_this_host(hosts_[keeper])) {
      command = login_command_;
      command.insert(command.end(),
                     {hosts_[keeper], quoted_for_shell(own_program_), kKeeperCommand});
    }
    const pid_t login = commands.start(command, Message(invitation_).dump() + "\n");
    logins_[login] = keeper;
    return login;
  }

  const std::vector<std::string>& hosts_;
  const Duration longest_fault_;
  const std::vector<std::string> login_command_ = login_command();
  const std::string own_program_ = own_program_as_called();
  Invitation invitation_;
  KeeperId next_keeper_ = 0;
  Commands commands_;
  std::map<pid_t, KeeperId> logins_;
  std::map<KeeperId, Tries> awaited_;  // logins that have not led to a call yet
  // Further logins, to hosts that were lost and may have rebooted. Most of them fail.
  const os::FileDescriptor nowhere_{open("/dev/null", O_WRONLY | O_CLOEXEC)};
  Commands quiet_commands_{nowhere_.get()};
  std::map<KeeperId, Time> next_return_;
  std::map<pid_t, KeeperId> returns_;
};

}  // namespace

std::unique_ptr<Starter> start_by_ssh(const RunOptions& options, Invitation invitation,
                                      int messages) {
  return std::make_unique<SshStarter>(options, std::move(invitation), messages);
}

bool is_echo_of_invitation(std::string_view line) {
  return line.find(R"("secret":)") != std::string_view::npos;
}

Invitation invitation_from_ssh() try {
  std::string line;
  if (isatty(STDIN_FILENO) == 0) std::getline(std::cin, line);
  auto invitation = Message::parse(line).get<Invitation>();
  // Behind NAT the front does not know the address by which it has just reached us.
  const char* const login = std::getenv("SSH_CONNECTION");
  const std::string seen_as(login ? std::string_view(login, std::strcspn(login, " ")) : "");
  if (!invitation.hosts.empty() && address_in_numbers(seen_as) &&
      std::ranges::count(invitation.hosts, seen_as) == 0)
    invitation.hosts.push_back(seen_as);
  return invitation;
} catch (const Message::exception&) {
  refuse_usage(
      "`sluice run` starts `sluice keeper` by itself, and SLUICE_SSH must pass its input on, "
      "without a terminal; see "
      "sluice --help");
}

}  // namespace sluice::launch
