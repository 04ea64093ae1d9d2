#include "mpi/files/transfer/disk_file.h"

#include <linux/limits.h>
#include <linux/magic.h>
#include <strings.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/check.h"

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

bool has_prefix(std::string_view name, std::string_view prefix) {
  return name.size() >= prefix.size() &&
         strncasecmp(name.data(), prefix.data(), prefix.size()) == 0;
}

// A program written for MPICH may put the kind of file system before a name, as in "nfs:image" or
// "NFS:image".
std::string path_in(std::string_view name) {
  for (const std::string_view prefix : {"ufs:", "nfs:", "lustre:", "gpfs:"}) {
    if (has_prefix(name, prefix)) name.remove_prefix(prefix.size());
  }
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(name, error);
  return error ? std::string(name) : path.string();
}

// Forces NFS's locks around every access, so that machines see each other's writes. That gains no
// speed, and was not measured on NFS. It is off because NFS is recognised by itself, and other file
// systems need no such locks. Turn it on for one that caches as NFS does under another name.
// See journal/files-of-our-own.md.
bool is_said_to_be_on_nfs(std::string_view name) {
  const char* const forced = std::getenv("ROMIO_FSTYPE_FORCE");
  return has_prefix(name, "nfs:") || (forced && has_prefix(forced, "nfs:"));
}

// An NFS client trusts what it remembers of a folder's names for up to a minute, or until the
// folder is opened. Another machine may have made or renamed the file, or any folder above it.
void refresh_folders_above(const std::filesystem::path& file) {
  std::filesystem::path folder;
  for (const std::filesystem::path& part : file.parent_path()) {
    const int opened = open((folder /= part).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (opened >= 0) close(opened);
  }
}

std::uint64_t birth_of(int descriptor) {
  struct statx more {};
  if (statx(descriptor, "", AT_EMPTY_PATH, STATX_BTIME, &more) != 0 ||
      (more.stx_mask & STATX_BTIME) == 0) {
    return 0;
  }
  return std::uint64_t(more.stx_btime.tv_sec) * std::nano::den + more.stx_btime.tv_nsec;
}

std::uint64_t generation_of(int descriptor) {
  alignas(file_handle) std::array<unsigned char, sizeof(file_handle) + MAX_HANDLE_SZ> bytes{};
  auto* const handle = reinterpret_cast<file_handle*>(bytes.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount = 0;
  if (name_to_handle_at(descriptor, "", handle, &mount, AT_EMPTY_PATH) != 0) return 0;
  std::uint64_t sum = 0;
  for (const unsigned char byte : bytes) sum = sum * 257 + byte;
  return sum;
}

// File systems of other kinds, such as many that use FUSE, make up their own inode numbers on each
// machine. An overlay's change when a file is first written. And 9P passes for the kind that its
// server has, but tells no time of birth.
FileIdentity identity_of(int descriptor, const struct stat& status, std::uint32_t kind) {
  constexpr std::uint32_t kLustre = 0x0bd00bd0;
  constexpr std::uint32_t kGpfs = 0x47504653;
  constexpr std::uint32_t kZfs = 0x2fc12fc1;
  const auto is_one_of = [&](std::initializer_list<std::uint32_t> kinds) {
    return std::ranges::count(kinds, kind) > 0;
  };
  if (is_one_of({NFS_SUPER_MAGIC, kLustre, kGpfs})) {
    return {.inode = status.st_ino, .is_on_nfs = kind == NFS_SUPER_MAGIC};
  }
  if (!is_one_of({EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC})) {
    return {.is_on_own_disk =
                is_one_of({OVERLAYFS_SUPER_MAGIC, RAMFS_MAGIC, F2FS_SUPER_MAGIC, kZfs})};
  }
  FileIdentity identity{.inode = status.st_ino, .is_on_own_disk = true};
  identity.birth = birth_of(descriptor);
  if (identity.birth != 0) identity.device = status.st_dev;
  return identity;
}

// Runs a system call again if a signal has interrupted it.
auto uninterrupted(const auto& system_call) {
  while (true) {
    const auto result = system_call();
    if (result >= 0 || errno != EINTR) return result;
  }
}

// Short runs that lie close together are read in one piece, gaps and all, by way of an image.
struct RunGroup {
  static constexpr std::uint64_t kLongestGap = 8 * kKiB;
  static constexpr std::uint64_t kLongestImage = 256 * kKiB;

  // Takes at least one run from the cursor.
  explicit RunGroup(RunCursor& runs) : first(runs), range(*runs), bytes(range.bytes()) {
    for (++runs; runs; ++runs) {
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

void fail_on_file(const std::string& path, int system_error) {
  fail(class_of_system_error(system_error), "{}: {}", path,
       std::generic_category().message(system_error));
}

Likeness FileIdentity::likeness_to(const FileIdentity& other) const {
  const auto differ = [](std::uint64_t a, std::uint64_t b) { return a != 0 && b != 0 && a != b; };
  if (differ(inode, other.inode) || differ(device, other.device) || differ(birth, other.birth)) {
    return Likeness::kOther;
  }
  return inode == 0 || other.inode == 0 ? Likeness::kUnknown : Likeness::kSame;
}

DiskFile::DiskFile(std::string_view name, int flags)
    : path_(path_in(name)), flags_(flags), is_on_nfs_(is_said_to_be_on_nfs(name)) {}

DiskFile::DiskFile(const DiskFile& beside, std::string path, int access)
    : path_(std::move(path)),
      flags_(access | O_NOFOLLOW),
      permissions_(0600),
      is_on_nfs_(beside.is_on_nfs_) {}

DiskFile::~DiskFile() {
  if (was_opened()) ::close(descriptor_);
}

void DiskFile::fail_with(int system_error) const { fail_on_file(path_, system_error); }

void DiskFile::refresh_name() const {
  refresh_folders_above(path_);
  std::error_code error;
  const std::filesystem::path real = std::filesystem::weakly_canonical(path_, error);
  if (!error && real != path_) refresh_folders_above(real);
}

void DiskFile::remove(std::string_view name) {
  const DiskFile file(name, 0);
  file.refresh_name();
  if (unlink(file.path_.c_str()) < 0) file.fail_with(errno);
}

void DiskFile::open(int extra_flags) {
  SLUICE_CHECK(!was_opened());
  refresh_name();
  const int opened = uninterrupted(
      [&] { return ::open(path_.c_str(), flags_ | extra_flags | O_CLOEXEC, permissions_); });
  if (opened < 0) fail_with(errno);
  struct statfs system {};
  is_on_nfs_ |= fstatfs(opened, &system) == 0 && system.f_type == NFS_SUPER_MAGIC;
  struct stat status {};
  is_regular_ = fstat(opened, &status) == 0 && S_ISREG(status.st_mode);
  identity_ = is_regular_ ? identity_of(opened, status, system.f_type) : FileIdentity();
  if (is_regular_ && is_on_nfs_ && identity_.inode == 0 && !identity_.is_on_own_disk) {
    identity_.doubtful_inode = status.st_ino;
  }
  shown_inode_ = status.st_ino;
  local_identity_ = identity_;
  if (identity_.is_on_own_disk && identity_.inode == 0) {
    local_identity_.inode = status.st_ino;
    local_identity_.birth = birth_of(opened);
  }
  is_on_overlay_ = system.f_type == OVERLAYFS_SUPER_MAGIC;
  generation_ = identity_.inode != 0 && identity_.birth == 0 ? generation_of(opened) : 0;
  descriptor_ = opened;
}

// Another thread may be about to use the descriptor's number, so that must not become free.
void DiskFile::give_up(const Error& reason) {
  if (refusal_class_ != MPI_SUCCESS) return;
  refusal_text_ = reason.what();
  refusal_class_ = reason.error_class;
  if (!was_opened()) return;
  const int useless = ::open("/", O_PATH | O_CLOEXEC);
  if (useless < 0) return close();
  dup3(useless, descriptor_, O_CLOEXEC);
  ::close(useless);
}

int DiskFile::descriptor() {
  if (refusal_class_ != MPI_SUCCESS) throw Error(refusal_class_, refusal_text_);
  return descriptor_;
}

std::optional<bool> DiskFile::is_at(const std::string& path) {
  struct stat own {};
  struct stat named {};
  if (fstat(descriptor(), &own) < 0 || stat(path.c_str(), &named) < 0) return std::nullopt;
  return own.st_dev == named.st_dev && own.st_ino == named.st_ino;
}

std::uint64_t DiskFile::inode_on_same_disk(const std::string& path) {
  struct stat own {};
  struct stat named {};
  if (fstat(descriptor(), &own) < 0 || stat(path.c_str(), &named) < 0) return 0;
  return own.st_dev == named.st_dev ? named.st_ino : 0;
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
    const RunGroup group(runs);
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
  for (; runs; ++runs) {
    const FileRange run = *runs;
    write(run.start, in.first(run.bytes()));
    in = in.subspan(run.bytes());
  }
}

std::uint64_t DiskFile::size() {
  const off_t end = lseek(descriptor(), 0, SEEK_END);
  if (end < 0) fail_with(errno);
  return end;
}

void DiskFile::resize(std::uint64_t bytes) {
  if (uninterrupted([&] { return ftruncate(descriptor(), off_t(bytes)); }) < 0) fail_with(errno);
}

// Not posix_fallocate, which would fall back on writing zeroes among the file's data.
bool DiskFile::try_to_reserve(std::uint64_t bytes) {
  if (bytes == 0) return true;
  if (uninterrupted([&] { return fallocate(descriptor(), 0, 0, off_t(bytes)); }) == 0) return true;
  if (errno != EOPNOTSUPP && errno != ENOSYS) fail_with(errno);
  return false;
}

void DiskFile::fill_with_zeroes(FileRange range) {
  const std::vector<std::byte> zeroes(Batch::kMostBytes);
  for (; range.start < range.end; range.start += zeroes.size()) {
    write(range.start, std::span(zeroes).first(std::min(zeroes.size(), range.bytes())));
  }
}

// Linux reports a failed write-back only once, and does not try that data again. So a later fsync
// would succeed without it. Devices have nothing to flush, and say EINVAL.
void DiskFile::sync() {
  if (!was_opened() || !is_writable()) return;
  if (uninterrupted([&] { return fsync(descriptor()); }) < 0 && errno != EINVAL) {
    sync_error_ = errno;
  }
  if (sync_error_ != 0) fail_with(sync_error_);
}

// Whoever has created a file does this before writing, so one that holds data does not need it.
// File systems that cannot sync a folder say so in many ways, and are no reason to fail.
void DiskFile::sync_name_if_new() {
  struct stat status {};
  if (!is_regular_ || (fstat(descriptor(), &status) == 0 && status.st_size > 0)) return;
  std::error_code ignored;
  const std::filesystem::path own = std::filesystem::canonical(path_, ignored).parent_path();
  // The program may have just made the folders too, though hardly one that it cannot read.
  for (std::filesystem::path name = own;; name = name.parent_path()) {
    const int folder = ::open(name.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    // It may let a user create files and not read it. The error may be any file's, even another
    // user's.
    if (folder < 0 && name == own) syncfs(descriptor());
    if (folder < 0) return;
    const int error = uninterrupted([&] { return fsync(folder); }) < 0 ? errno : 0;
    ::close(folder);
    if (error == EIO || error == ENOSPC || error == EDQUOT) fail_with(error);
    if (!name.has_relative_path() || inode_on_same_disk(name.parent_path()) == 0) return;
  }
}

void DiskFile::forget_cached_data() { posix_fadvise(descriptor(), 0, 0, POSIX_FADV_DONTNEED); }

// NFS and FUSE may answer from a cache, and an overlay would copy the whole file to label it.
// Failed jobs leave their labels behind, and ext4 has room for about 4 KiB.
bool DiskFile::can_bear_label(const std::string& name) {
  constexpr ssize_t kMostBytesOfNames = 512;
  return identity_.inode != 0 && !is_on_nfs_ && access(path_.c_str(), W_OK) == 0 &&
         fgetxattr(descriptor(), name.c_str(), nullptr, 0) < 0 && errno == ENODATA &&
         flistxattr(descriptor(), nullptr, 0) < kMostBytesOfNames;
}

// Reading a label takes the right to read the file, which may have been lost. Listing them does
// not.
bool DiskFile::has_label(const std::string& name) {
  const ssize_t read =
      uninterrupted([&] { return fgetxattr(descriptor(), name.c_str(), nullptr, 0); });
  if (read >= 0 || errno == ENODATA || errno == EOPNOTSUPP) return read >= 0;
  std::string names(XATTR_LIST_MAX, '\0');
  const auto list = [&] { return flistxattr(descriptor(), names.data(), names.size()); };
  if (uninterrupted(list) < 0) fail_with(errno);
  return names.find(name) != std::string::npos;
}

int DiskFile::add_label(const std::string& name) {
  const auto add = [&] { return fsetxattr(descriptor(), name.c_str(), "", 0, XATTR_CREATE); };
  return uninterrupted(add) == 0 ? 0 : errno;
}

std::vector<DiskFile::Label> DiskFile::labels(std::string_view prefix) {
  std::vector<Label> found;
  if (flistxattr(descriptor(), nullptr, 0) <= 0) return found;
  const auto names = std::make_unique_for_overwrite<char[]>(XATTR_LIST_MAX);
  const ssize_t listed = flistxattr(descriptor(), names.get(), XATTR_LIST_MAX);
  for (ssize_t at = 0; at < listed;) {
    const std::string_view name(&names[at]);
    if (char text[PATH_MAX]; name.starts_with(prefix)) {
      const ssize_t length = fgetxattr(descriptor(), &names[at], text, sizeof text);
      if (length > 0) found.push_back({std::string(name), std::string(text, length)});
    }
    at += std::ssize(name) + 1;
  }
  return found;
}

bool DiskFile::set_label(const std::string& name, const std::string& text) const {
  return setxattr(path_.c_str(), name.c_str(), text.data(), text.size(), 0) == 0;
}

bool DiskFile::remove_label(const std::string& name) const {
  return removexattr(path_.c_str(), name.c_str()) == 0;
}

int DiskFile::control_lock(int command, struct flock& request) {
  return uninterrupted([&] { return fcntl(descriptor(), command, &request); }) == 0 ? 0 : errno;
}

// With one mutex, a thread that locks again at once would always beat the one that it has woken.
std::unique_lock<std::mutex> DiskFile::exclude_other_threads() {
  const std::lock_guard is_next(next_to_lock_);
  return std::unique_lock(locking_);
}

}  // namespace sluice::mpi
