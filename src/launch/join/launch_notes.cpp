#include "launch/join/launch_notes.h"

#include <linux/keyctl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace sluice::launch {
namespace {

constexpr const char* kKeyType = "user";
constexpr long kUsersKeyring = KEY_SPEC_USER_KEYRING;
constexpr long kThreadsKeyring = KEY_SPEC_THREAD_KEYRING;
constexpr long kLongestText = 256;

// Negative if there is none. It is also linked into `destination`, unless that is 0.
long find_key(const std::string& name, long destination) {
  return syscall(SYS_keyctl, KEYCTL_SEARCH, kUsersKeyring, kKeyType, name.c_str(), destination);
}

}  // namespace

// The key gets its lifetime in a keyring that dies with us, so it can never be left without one.
void leave_note(const std::string& name, const std::string& text, Duration lifetime) {
  const long key =
      syscall(SYS_add_key, kKeyType, name.c_str(), text.data(), text.size(), kThreadsKeyring);
  if (key < 0) return;
  const long seconds = std::chrono::duration_cast<std::chrono::seconds>(lifetime).count() + 1;
  if (syscall(SYS_keyctl, KEYCTL_SET_TIMEOUT, key, seconds) == 0) {
    syscall(SYS_keyctl, KEYCTL_LINK, key, kUsersKeyring);
  }
  syscall(SYS_keyctl, KEYCTL_UNLINK, key, kThreadsKeyring);
}

// Only a key that a keyring of our own leads to may be read, and a service's leads to none.
std::optional<std::string> read_note(const std::string& name) {
  const long key = find_key(name, kThreadsKeyring);
  if (key < 0) return std::nullopt;
  char text[kLongestText];
  const long length = syscall(SYS_keyctl, KEYCTL_READ, key, text, kLongestText);
  syscall(SYS_keyctl, KEYCTL_UNLINK, key, kThreadsKeyring);
  if (length < 0 || length > kLongestText) return std::nullopt;
  return std::string(text, length);
}

void remove_note(const std::string& name) {
  const long key = find_key(name, 0);
  if (key >= 0) syscall(SYS_keyctl, KEYCTL_UNLINK, key, kUsersKeyring);
}

}  // namespace sluice::launch
