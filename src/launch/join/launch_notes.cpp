#include "launch/join/launch_notes.h"

#include <linux/keyctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <fstream>

namespace sluice::launch {
namespace {

constexpr const char* kKeyType = "user";
constexpr long kUsersKeyring = KEY_SPEC_USER_KEYRING;
constexpr long kThreadsKeyring = KEY_SPEC_THREAD_KEYRING;
constexpr long kLongestText = 256;

// Unlike one of fork(), this child runs no handlers and sends no SIGCHLD. Its calls change nothing.
bool child_survives_the_calls() {
  const long child = syscall(SYS_clone, 0L, 0L, 0L, 0L, 0L);
  if (child < 0) return false;
  if (child == 0) {
    prctl(PR_SET_DUMPABLE, 0L);
    syscall(SYS_add_key, "", "", nullptr, 0L, 0L);
    syscall(SYS_keyctl, KEYCTL_SEARCH, 0L, "", "", 0L);
    syscall(SYS_exit_group, 0L);
  }
  int status = 0;
  while (waitpid(static_cast<pid_t>(child), &status, __WCLONE) < 0) {
    if (errno != EINTR) return false;
  }
  return status == 0;
}

// A seccomp filter may kill the caller instead of refusing the call, as systemd's do by default.
bool may_touch_keyrings() {
  static const bool kAnswer = prctl(PR_GET_SECCOMP) == 0 || child_survives_the_calls();
  return kAnswer;
}

// Notes count against the user's quota until minutes after they have expired. Its last quarter is
// left to programs that cannot do without keys.
bool is_quota_nearly_used() {
  std::ifstream users("/proc/key-users");
  for (std::string line; std::getline(users, line);) {
    unsigned long user = 0;
    long keys = 0;
    long most_keys = 0;
    long bytes = 0;
    long most_bytes = 0;
    // NOLINTNEXTLINE(cert-err34-c): the kernel has written these numbers
    const int fields = std::sscanf(line.c_str(), "%lu: %*d %*d/%*d %ld/%ld %ld/%ld", &user, &keys,
                                   &most_keys, &bytes, &most_bytes);
    if (fields != 5 || user != geteuid()) continue;
    return keys >= most_keys / 4 * 3 || bytes >= most_bytes / 4 * 3;
  }
  return false;
}

// Not positive if there is none. It is also linked into `destination`, unless that is 0.
long find_key(const std::string& name, long destination) {
  if (!may_touch_keyrings()) return 0;
  return syscall(SYS_keyctl, KEYCTL_SEARCH, kUsersKeyring, kKeyType, name.c_str(), destination);
}

}  // namespace

// The key gets its lifetime in a keyring that dies with us, so it can never be left without one.
void leave_note(const std::string& name, const std::string& text, Duration lifetime) {
  if (!may_touch_keyrings() || is_quota_nearly_used()) return;
  const long key =
      syscall(SYS_add_key, kKeyType, name.c_str(), text.data(), text.size(), kThreadsKeyring);
  if (key <= 0) return;
  const long seconds = std::chrono::duration_cast<std::chrono::seconds>(lifetime).count() + 1;
  if (syscall(SYS_keyctl, KEYCTL_SET_TIMEOUT, key, seconds) == 0) {
    syscall(SYS_keyctl, KEYCTL_LINK, key, kUsersKeyring);
  }
  syscall(SYS_keyctl, KEYCTL_UNLINK, key, kThreadsKeyring);
}

// Only a key that a keyring of our own leads to may be read, and a service's leads to none.
std::optional<std::string> read_note(const std::string& name) {
  const long key = find_key(name, kThreadsKeyring);
  if (key <= 0) return std::nullopt;
  char text[kLongestText];
  const long length = syscall(SYS_keyctl, KEYCTL_READ, key, text, kLongestText);
  syscall(SYS_keyctl, KEYCTL_UNLINK, key, kThreadsKeyring);
  if (length < 0 || length > kLongestText) return std::nullopt;
  return std::string(text, length);
}

void remove_note(const std::string& name) {
  const long key = find_key(name, 0);
  if (key > 0) syscall(SYS_keyctl, KEYCTL_UNLINK, key, kUsersKeyring);
}

}  // namespace sluice::launch
