// The srun or ssh processes of a starter.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

namespace sluice::launch {

// The start of a command that runs squeue. The user's filters could hide our job.
inline constexpr const char* kWithoutSqueueFilters =
    "unset SQUEUE_ACCOUNT SQUEUE_LICENSES SQUEUE_NAMES SQUEUE_PARTITION SQUEUE_QOS "
    "SQUEUE_STATES SQUEUE_USERS; ";

// What a shell's command prints, up to 64 KiB. Give it users' text only in variables.
std::string output_of(const std::string& command);

class Commands {
 public:
  explicit Commands(int messages) : messages_(messages) {}
  // Sends SIGTERM to those that are left, and SIGKILL a few seconds later.
  ~Commands();

  // Each gets a session of its own, since it must not get the signals that are sent to our process
  // group. The input must fit a pipe. Throws std::system_error.
  pid_t start(const std::vector<std::string>& words, const std::string& input);
  // False if it was not one of these.
  bool on_exited(pid_t child) { return running_.erase(child) > 0; }
  bool any_left() const { return !running_.empty(); }

 private:
  const int messages_;  // their standard output and error
  std::set<pid_t> running_;
};

}  // namespace sluice::launch
