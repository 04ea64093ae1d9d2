// Fetches a job's status. Everything here throws LaunchError with a line for the user.
#pragma once

#include <list>
#include "launch/net/secure_connection.h"
#include "launch/report/report.h"
#include "launch/run_options.h"
#include "launch/status/status_socket.h"
#include "os/socket_address.h"

namespace sluice::cli {

// The id of this user's only job on this host, or of the only one that begins with `wanted`.
// `command` is what the user has typed, such as "status".
std::string choose_local_job(const std::string& wanted, const std::string& command);

struct UnfitAnswer : launch::LaunchError {
  using LaunchError::LaunchError;
};

// One request, put to any number of agents. The first answer counts.
class Inquiry {
 public:
  explicit Inquiry(launch::StatusDetail detail, std::string drained_host = "")
      : detail_(detail), drained_host_(std::move(drained_host)) {}

  // Call one of these, once. There is no answer if the job is not there.
  std::optional<launch::Json> ask_local_job(const std::string& job_id);
  std::optional<launch::Json> ask_remote_job(const launch::HostAndPort& address,
                                             const std::string& secret);

  // After an answer to StatusDetail::kEnd. Returns early once that is known, or all calls are lost.
  std::optional<int> wait_for_exit_code(Time deadline);
  bool has_open_calls() const { return closed_ < connections_.size(); }

 private:
  std::optional<launch::Json> ask_at(const os::SocketAddress& address, const std::string& where,
                                     const std::string& secret);
  void call(os::FileDescriptor socket, const launch::Key& key);
  bool wait(Duration for_greeting);
  std::optional<launch::Json> status() const;

  launch::StatusDetail detail_;
  std::string drained_host_;
  os::EventLoop loop_;
  std::list<launch::SecureConnection> connections_;
  std::size_t closed_ = 0;
  std::optional<launch::Message> answer_;
  bool is_told_to_wait_ = false;
  std::optional<int> exit_code_;
  launch::SecureConnection::Closure closure_;
};

}  // namespace sluice::cli
