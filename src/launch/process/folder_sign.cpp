#include "launch/process/folder_sign.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>

#include "launch/net/keys.h"
#include "launch/net/sockets.h"
#include "os/clock.h"
#include "protocol/job/lease.h"

namespace sluice::launch {
namespace {

// Longer than a short fault between the holder and its file server.
constexpr Duration kLongestStandstill = SilenceLimit{}.deadline();
constexpr mode_t kJobIsOver = S_IXUSR;

// Another user may have taken the name, as in /tmp.
os::FileDescriptor open_own_folder(const std::string& path) {
  os::FileDescriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (fstat(folder.get(), &status) != 0 || status.st_uid != geteuid()) return {};
  return folder;
}

void hold(const std::string& path, const std::string& name, const std::shared_future<void>& end,
          std::atomic<bool>& is_job_over) {
  os::FileDescriptor folder;
  os::FileDescriptor file;
  bool was_unmarked = false;  // some file systems give every file the same mode
  do {
    // Whoever finds the folder empty, or us stopped for long, removes it.
    if (faccessat(folder.get(), name.c_str(), F_OK, 0) != 0) {
      mkdir(path.c_str(), S_IRWXU);
      folder = open_own_folder(path);
      file =
          os::FileDescriptor(openat(folder.get(), name.c_str(),
                                    O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
      flock(file.get(), LOCK_EX | LOCK_NB);
    }
    // Unlike a write, this goes to the server at once and needs no free block.
    std::ignore = ftruncate(file.get(), lseek(file.get(), 0, SEEK_END) + 1);
    struct stat status {};
    const bool is_marked = fstat(file.get(), &status) == 0 && (status.st_mode & kJobIsOver) != 0;
    if (is_marked && was_unmarked) is_job_over = true;
    was_unmarked = status.st_size > 0 && !is_marked;
  } while (end.wait_for(kPulseInterval) == std::future_status::timeout);
  file = {};
  unlinkat(folder.get(), name.c_str(), 0);
  rmdir(path.c_str());
}

}  // namespace

void FolderSign::put_up() try {
  if (holder_.joinable()) return;
  std::packaged_task<void()> work(
      [path = path_, name = boot_id() + "." + random_text() + "." + job_id_ + "." + task_,
       is_job_over = is_job_over_,
       end = end_.emplace().get_future().share()] { hold(path, name, end, *is_job_over); });
  is_down_ = work.get_future();
  holder_ = std::thread(std::move(work));
} catch (const std::system_error&) {
  // No thread can be made just now. The next call tries again.
}

// The thread should be gone before a keeper forks its next agent.
void FolderSign::take_down() {
  if (!holder_.joinable()) return;
  end_->set_value();
  const bool is_done = is_down_.wait_for(2 * kPulseInterval) == std::future_status::ready;
  is_done ? holder_.join() : holder_.detach();
}

void FolderSign::mark_job_as_over() const {
  const os::FileDescriptor folder = open_own_folder(path_);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.find("." + job_id_ + ".") != std::string::npos)
      fchmodat(folder.get(), name.c_str(), S_IRUSR | S_IWUSR | kJobIsOver, 0);
  }
}

bool FolderSign::is_held(int folder, const std::string& name) {
  const os::FileDescriptor file(openat(folder, name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  struct stat status {};
  if (fstat(file.get(), &status) != 0) return false;
  // On the holder's own host there is no need to wait.
  if (status.st_size > 0 && name.starts_with(boot_id()) &&
      flock(file.get(), LOCK_SH | LOCK_NB) == 0)
    return false;
  Sighting& seen = sightings_[name];
  if (seen.size != status.st_size) seen = {status.st_size, os::now()};
  return os::now() - seen.since < kLongestStandstill;
}

bool FolderSign::is_up(bool counts_other_tasks) {
  // NFS remembers that a name was missing, until its folder is opened.
  open_own_folder(std::filesystem::path(path_).parent_path());
  const os::FileDescriptor folder = open_own_folder(path_);
  if (!folder) return false;
  bool is_any_held = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (is_held(folder.get(), name)) {
      is_any_held |= counts_other_tasks || name.ends_with(task_);
    } else {
      unlinkat(folder.get(), name.c_str(), 0);
    }
  }
  if (!is_any_held) rmdir(path_.c_str());
  return is_any_held;
}

}  // namespace sluice::launch
