#include "mpi/files/transfer/disk_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "mpi/objects/process.h"
#include "os/clock.h"

namespace sluice::mpi {
namespace {

int class_of_system_error(int system_error) {
  switch (system_error) {
    case ENOSPC:
      return MPI_ERR_NO_SPACE;
    case EDQUOT:
      return MPI_ERR_QUOTA;
    case EACCES:
    case EPERM:
      return MPI_ERR_ACCESS;
    case EROFS:
      return MPI_ERR_READ_ONLY;
    case ENOENT:
      return MPI_ERR_NO_SUCH_FILE;
    case EEXIST:
      return MPI_ERR_FILE_EXISTS;
    case ENAMETOOLONG:
    case ENOTDIR:
    case EISDIR:
    case ELOOP:
      return MPI_ERR_BAD_FILE;
    case ETXTBSY:
      return MPI_ERR_FILE_IN_USE;
    default:
      return MPI_ERR_IO;
  }
}

// A program written for MPICH may put the kind of file system before a name, as in "nfs:image".
std::string path_in(std::string_view name) {
  for (const std::string_view prefix : {"ufs:", "nfs:", "lustre:", "gpfs:"}) {
    if (name.starts_with(prefix)) name.remove_prefix(prefix.size());
  }
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(name, error);
  return error ? std::string(name) : path.string();
}

bool is_said_to_be_on_nfs(std::string_view name) {
  const char* const forced = std::getenv("ROMIO_FSTYPE_FORCE");
  return name.starts_with("nfs:") || (forced && std::string_view(forced) == "nfs:");
}

// Runs a system call again if a signal has interrupted it.
auto uninterrupted(const auto& system_call) {
  while (true) {
    const auto result = system_call();
    if (result >= 0 || errno != EINTR) return result;
  }
}

// Short runs that lie close together are moved in one piece, gaps and all, by way of an image.
struct RunGroup {
  static constexpr std::uint64_t kLongestGap = 8 * kKiB;
  static constexpr std::uint64_t kLongestImage = 256 * kKiB;

  // Takes at least one run from the cursor.
  RunGroup(RunCursor& runs, bool may_have_gaps) : first(runs), range(*runs), bytes(range.bytes()) {
    for (++runs; runs && may_have_gaps; ++runs) {
      const FileRange run = *runs;
      const std::uint64_t end = std::max(range.end, run.end);
      if (run.start < range.start || run.start > range.end + kLongestGap) break;
      if (end - range.start > kLongestImage) break;
      range.end = end;
      bytes += run.bytes();
    }
  }

  bool is_one_run() const { return bytes == (*first).bytes(); }
  Bytes image_in(std::unique_ptr<std::byte[]>& memory) const {
    if (!memory) memory = std::make_unique_for_overwrite<std::byte[]>(kLongestImage);
    return {memory.get(), range.bytes()};
  }

  RunCursor first;
  FileRange range;
  std::uint64_t bytes;  // of the runs alone
};

}  // namespace

DiskFile::DiskFile(std::string_view name, int flags)
    : path_(path_in(name)), flags_(flags), is_on_nfs_(is_said_to_be_on_nfs(name)) {}

DiskFile::~DiskFile() {
  if (was_opened()) ::close(descriptor_);
}

void DiskFile::fail_with(int system_error) const {
  fail(class_of_system_error(system_error), "{}: {}", path_,
       std::generic_category().message(system_error));
}

void DiskFile::remove(std::string_view name) {
  const DiskFile file(name, 0);
  if (unlink(file.path_.c_str()) < 0) file.fail_with(errno);
}

void DiskFile::open(int extra_flags) {
  const std::lock_guard lock(opening_);
  if (was_opened()) return;
  if (fills_gaps_ && flags_ == O_WRONLY) flags_ = O_RDWR;
  const int opened =
      uninterrupted([&] { return ::open(path_.c_str(), flags_ | extra_flags | O_CLOEXEC, 0666); });
  if (opened < 0) fail_with(errno);
  struct statfs system {};
  is_on_nfs_ |= fstatfs(opened, &system) == 0 && system.f_type == NFS_SUPER_MAGIC;
  descriptor_ = opened;
}

int DiskFile::descriptor() {
  if (!was_opened()) open();
  return descriptor_;
}

// A network file system may report a full disk only now.
void DiskFile::close() {
  if (was_opened() && ::close(descriptor_.exchange(-1)) < 0 && errno != EINTR) fail_with(errno);
}

std::size_t DiskFile::read(std::uint64_t offset, Bytes out) {
  std::size_t done = 0;
  while (done < out.size()) {
    const ssize_t moved = uninterrupted(
        [&] { return pread(descriptor(), &out[done], out.size() - done, off_t(offset + done)); });
    if (moved < 0) fail_with(errno);
    if (moved == 0) break;
    done += moved;
  }
  return done;
}

std::size_t DiskFile::read(RunCursor runs, Bytes out) {
  std::unique_ptr<std::byte[]> memory;
  std::size_t done = 0;
  while (runs) {
    const RunGroup group(runs, true);
    const Bytes part = out.subspan(done, group.bytes);
    const Bytes image = group.is_one_run() ? part : group.image_in(memory);
    std::size_t present = read(group.range.start, image);
    if (!group.is_one_run()) {
      present = FileImage{group.range.start, image.first(present)}.copy_runs(group.first, part);
    }
    done += present;
    if (present < group.bytes) break;
  }
  return done;
}

// A write stops short, with no error, when the disk fills. The next one then finds the error.
void DiskFile::write(std::uint64_t offset, ConstBytes in) {
  while (!in.empty()) {
    const ssize_t moved =
        uninterrupted([&] { return pwrite(descriptor(), in.data(), in.size(), off_t(offset)); });
    if (moved <= 0) fail_with(moved < 0 ? errno : EIO);
    offset += moved;
    in = in.subspan(moved);
  }
}

void DiskFile::write(RunCursor runs, ConstBytes in) {
  std::unique_ptr<std::byte[]> memory;
  while (runs) {
    RunGroup group(runs, fills_gaps_ && (flags_ & O_ACCMODE) == O_RDWR);
    ConstBytes part = in.first(group.bytes);
    in = in.subspan(group.bytes);
    if (group.is_one_run()) {
      write(group.range.start, part);
      continue;
    }
    const Bytes image = group.image_in(memory);
    std::ranges::fill(image.subspan(read(group.range.start, image)), std::byte{0});
    for (RunCursor& next = group.first; !part.empty(); ++next) {
      const FileRange run = *next;
      std::copy_n(part.data(), run.bytes(), &image[run.start - group.range.start]);
      part = part.subspan(run.bytes());
    }
    write(group.range.start, image);
  }
}

std::uint64_t DiskFile::size(const char* call) {
  const Direction allowed = (flags_ & O_ACCMODE) == O_WRONLY ? Direction::kWrite : Direction::kRead;
  const Lock lock(call, *this, {0, 1}, allowed, Lock::Need::kWhereUnsafeWithout);
  const off_t end = lseek(descriptor(), 0, SEEK_END);
  if (end < 0) fail_with(errno);
  return end;
}

void DiskFile::resize(std::uint64_t bytes) {
  if (uninterrupted([&] { return ftruncate(descriptor(), off_t(bytes)); }) < 0) fail_with(errno);
}

void DiskFile::reserve(std::uint64_t bytes) {
  if (bytes == 0) return;
  const auto allocate = [&] {
    return (errno = posix_fallocate(descriptor(), 0, off_t(bytes))) ? -1 : 0;
  };
  if (uninterrupted(allocate) < 0) fail_with(errno);
}

// Devices have nothing to flush.
void DiskFile::sync() {
  if (!was_opened() || (flags_ & O_ACCMODE) == O_RDONLY) return;
  if (uninterrupted([&] { return fsync(descriptor()); }) < 0 && errno != EINVAL) fail_with(errno);
}

DiskFile::Lock::Lock(const char* call, DiskFile& file, FileRange range, Direction direction,
                     Need need)
    : file_(file), range_(range) {
  constexpr Duration kLongestSleep = std::chrono::milliseconds(20);
  file.descriptor();
  const bool is_unsafe = file.is_on_nfs_ || (file.fills_gaps_ && direction == Direction::kWrite);
  if (need != Need::kAlways && !is_unsafe) return;
  among_threads_ = std::unique_lock(file.locking_);
  const Time began = os::now();
  while (!try_to_set(direction == Direction::kRead ? F_RDLCK : F_WRLCK)) {
    if (errno != EAGAIN && errno != EACCES) {
      fail(MPI_ERR_IO, "{} cannot be locked: {}", file.path_,
           std::generic_category().message(errno));
    }
    // Sleeping for a fraction of the time already waited adds at most that fraction to the wait.
    std::this_thread::sleep_for(std::min((os::now() - began) / 8, kLongestSleep));
    const Call fails_if_the_job_has(call);
  }
}

DiskFile::Lock::~Lock() {
  if (among_threads_) try_to_set(F_UNLCK);
}

// The lock belongs to the descriptor. One that belonged to the process would be lost as soon as the
// program closed any other descriptor of the same file.
bool DiskFile::Lock::try_to_set(short type) const {
  struct flock request {
    .l_type = type, .l_whence = SEEK_SET, .l_start = off_t(range_.start),
    .l_len = off_t(range_.bytes())
  };
  return uninterrupted([&] { return fcntl(file_.descriptor_, F_OFD_SETLK, &request); }) == 0;
}

}  // namespace sluice::mpi
