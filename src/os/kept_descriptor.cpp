#include "os/kept_descriptor.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <mutex>
#include <set>
#include <string>

#include "os/close_range.h"

namespace sluice::os {
namespace {

// The mark is the signal that the file would raise under O_ASYNC, which we never turn on. The C
// library reserves this signal for itself, so no program chooses it. An inode number would not do:
// all eventfds share one.
constexpr int kMark = 32;

// The mark does not tell our own descriptors apart. So a number is not given out again while its
// owner lives, even if the program has closed it.
class Numbers {
 public:
  int move_up(FileDescriptor fd) {
    constexpr long kUsualLimit = 1024;
    const long limit = std::min(sysconf(_SC_OPEN_MAX), kUsualLimit);
    const long room = std::max(32L, limit / 8);  // for lanes and connections
    const std::lock_guard lock(mutex_);
    int number = static_cast<int>(std::max(limit - room, long{STDERR_FILENO + 1}));
    while ((number = fcntl(fd.get(), F_DUPFD_CLOEXEC, skip_owned(number))) >= 0) {
      if (owned_.insert(number).second) return number;
      close(number++);  // another thread has just taken the number that was chosen
    }
    if (!owned_.insert(fd.get()).second) {
      throw std::system_error(EMFILE, std::generic_category(), "keeping a descriptor");
    }
    return fd.release();
  }
  void give_back(int number) {
    const std::lock_guard lock(mutex_);
    owned_.erase(number);
  }

 private:
  // Returns a number from which the kernel's search for a free one meets none that is owned. A
  // marked descriptor must not appear under such a number even briefly: its owner might use it.
  int skip_owned(int number) const {
    while (!owned_.empty() && number <= *owned_.rbegin() &&
           (owned_.contains(number) || fcntl(number, F_GETFD) >= 0)) {
      ++number;
    }
    return number;
  }

  std::mutex mutex_;
  std::set<int> owned_;
};

Numbers& numbers() {
  static auto* const kNumbers = new Numbers;  // never destroyed: threads may outlive main()
  return *kNumbers;
}

// Whether a file that this thread opens shows up in the main thread's table, which is the one that
// /proc/self has. Every socket has an inode of its own.
bool shares_the_programs_table() {
  const int probe = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  struct stat own {};
  struct stat programs {};
  const bool is_shared = fstat(probe, &own) == 0 &&
                         stat(("/proc/self/fd/" + std::to_string(probe)).c_str(), &programs) == 0 &&
                         own.st_dev == programs.st_dev && own.st_ino == programs.st_ino;
  close_from_to(std::max(probe, 0), probe);
  return is_shared;
}

}  // namespace

void mark_as_ours(int fd) { checked(fcntl(fd, F_SETSIG, kMark), "marking a descriptor"); }

bool is_marked_as_ours(int fd) { return fcntl(fd, F_GETSIG) == kMark; }

KeptDescriptor::KeptDescriptor(FileDescriptor fd) {
  if (!fd) return;
  mark_as_ours(fd.get());
  fd_ = numbers().move_up(std::move(fd));
}

KeptDescriptor::~KeptDescriptor() {
  if (fd_ < 0) return;
  if (is_intact()) close(fd_);
  numbers().give_back(fd_);
}

bool take_private_descriptor_table(std::vector<int> kept) {
  // Containers often forbid unshare(), and old kernels lack close_range(). valgrind reports that
  // this close_range() has succeeded and does nothing, and we would then close the program's files.
  const bool claims_success =
      unshare(CLONE_FILES) == 0 || syscall(kCloseRange, INT_MAX, INT_MAX, kCloseRangeUnshare) == 0;
  if (!claims_success || shares_the_programs_table()) return false;
  std::ranges::sort(kept);
  int next = 0;
  for (const int fd : kept) {
    close_from_to(next, fd - 1);
    next = fd + 1;
  }
  close_from_to(next, INT_MAX);
  return true;
}

FileDescriptor borrow_standard_error() {
  const FileDescriptor process(static_cast<int>(syscall(kPidfdOpen, getpid(), 0)));
  FileDescriptor same(static_cast<int>(syscall(kPidfdGetfd, process.get(), STDERR_FILENO, 0)));
  if (same) return same;
  // Containers forbid that call, and Linux before 5.6 lacks it. This one cannot open a socket.
  return FileDescriptor(
      open("/proc/self/fd/2", O_WRONLY | O_APPEND | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
}

}  // namespace sluice::os
