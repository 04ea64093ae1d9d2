#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include "faulty_file_system.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/magic.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

Faults faults;

static char root[PATH_MAX / 2];
static atomic_int has_root;

void enter_faulty_folder(void) {
  int rank;
  char made[PATH_MAX / 2];
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(made, sizeof made, "%s/faults-XXXXXX", getenv("TMPDIR") ? getenv("TMPDIR") : "/tmp");
  if (rank == 0 && !mkdtemp(made)) abort();
  MPI_Bcast(made, sizeof made, MPI_CHAR, 0, MPI_COMM_WORLD);
  if (chdir(made) < 0 || !getcwd(root, sizeof root)) abort();
  has_root = 1;
}

/* Null if the path is elsewhere, and "." for the root itself. */
static const char* below_root(const char* path) {
  if (!has_root || strncmp(path, root, strlen(root)) != 0) return NULL;
  return path[strlen(root)] ? path + strlen(root) + 1 : ".";
}

typedef enum { kElsewhere, kHidden, kProgramsOwn } Kind;

static Kind kind_of(int descriptor) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 || !below_root(path)) return kElsewhere;
  return strrchr(path, '/')[1] == '.' ? kHidden : kProgramsOwn;
}

static int fail_with(int error) {
  errno = error;
  return -1;
}

static int use_up(atomic_int* count) { return *count > 0 && (*count)-- > 0; }

/* The cache of names. */

static const char *_Atomic stale_name, *_Atomic stale_file, *_Atomic stale_folder;

void remember_name(const char* name, const char* stands_for, const char* folder) {
  stale_file = stands_for;
  stale_folder = folder;
  stale_name = name;
}

static int is_named(const char* path, const char* name) {
  return name && below_root(path) && strcmp(below_root(path), name) == 0;
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, int) : 0;
  va_end(rest);
  const OpenHook hook = faults.before_open;
  if (hook && below_root(path)) hook(below_root(path));
  if (faults.are_folders_unreadable && (flags & O_DIRECTORY)) return fail_with(EACCES);
  if (is_named(path, stale_folder)) stale_name = NULL;
  if (is_named(path, stale_name)) path = stale_file;
  char cloned[PATH_MAX];
  if (faults.is_on_clone && below_root(path)) {
    snprintf(cloned, sizeof cloned, "clone/%s", below_root(path));
    return syscall(SYS_openat, AT_FDCWD, cloned, flags, mode);
  }
  return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

/* Which disk a file is on. */

static int is_on_own_disk(int descriptor) {
  return faults.has_many_disks && kind_of(descriptor) == kProgramsOwn;
}

int fstatfs(int descriptor, struct statfs* system) {
  if (syscall(SYS_fstatfs, descriptor, system) < 0) return -1;
  if (is_on_own_disk(descriptor)) system->f_type = EXT4_SUPER_MAGIC;
  if (faults.kind && kind_of(descriptor) != kElsewhere) system->f_type = faults.kind;
  return 0;
}

static void put_on_own_disk(struct stat* status) {
  status->st_dev = faults.are_disks_clones ? 1 : status->st_ino;
  status->st_ino = 12;
}

int fstat(int descriptor, struct stat* status) {
  static atomic_int last_number;
  if (syscall(SYS_fstat, descriptor, status) < 0) return -1;
  if (faults.counts_inodes && kind_of(descriptor) == kHidden) {
    status->st_ino = ++last_number;
    return 0;
  }
  if (is_on_own_disk(descriptor)) put_on_own_disk(status);
  if (faults.inode_shift && kind_of(descriptor) != kElsewhere) status->st_ino += faults.inode_shift;
  return 0;
}

int stat(const char* path, struct stat* status) {
  if (syscall(SYS_newfstatat, AT_FDCWD, path, status, 0) < 0) return -1;
  if (faults.has_many_disks && below_root(path)) put_on_own_disk(status);
  if (below_root(path)) status->st_ino += faults.inode_shift;
  return 0;
}

int statx(int descriptor, const char* path, int flags, unsigned wanted, struct statx* status) {
  if (syscall(SYS_statx, descriptor, path, flags, wanted | STATX_INO, status) < 0) return -1;
  if (!is_on_own_disk(descriptor)) return 0;
  status->stx_mask |= STATX_BTIME;
  status->stx_btime =
      (struct statx_timestamp){.tv_sec = faults.are_disks_clones ? 1 : status->stx_ino};
  status->stx_ino = 12;
  return 0;
}

/* The cache of data. */

typedef struct KeptWrite {
  struct KeptWrite* earlier;
  off_t offset;
  size_t bytes;
  char data[];
} KeptWrite;
static KeptWrite* last_kept;
static off_t trusted_size;

static int is_cached(int descriptor) {
  return faults.caches && kind_of(descriptor) == kProgramsOwn;
}

static void keep(const void* data, size_t bytes, off_t offset) {
  KeptWrite* kept = malloc(sizeof *kept + bytes);
  *kept = (KeptWrite){last_kept, offset, bytes};
  memcpy(kept->data, data, bytes);
  last_kept = kept;
  if (offset + (off_t)bytes > trusted_size) trusted_size = offset + bytes;
}

static void write_back(int descriptor, KeptWrite* kept) {
  if (!kept) return;
  write_back(descriptor, kept->earlier);
  if (syscall(SYS_pwrite64, descriptor, kept->data, kept->bytes, kept->offset) < 0) abort();
  free(kept);
}

static void ask_server(int descriptor) {
  if (!is_cached(descriptor)) return;
  write_back(descriptor, last_kept);
  last_kept = NULL;
  trusted_size = syscall(SYS_lseek, descriptor, 0L, SEEK_END);
}

off_t lseek(int descriptor, off_t offset, int whence) {
  if (whence == SEEK_END && is_cached(descriptor)) return trusted_size + offset;
  return syscall(SYS_lseek, descriptor, offset, whence);
}

static char hidden_copy[256];
static atomic_int has_hidden_copy, is_hidden_copy_changed;

static int has_copy_of_hidden(int descriptor) {
  if (!faults.caches_hidden_files || kind_of(descriptor) != kHidden) return 0;
  if (!has_hidden_copy) syscall(SYS_pread64, descriptor, hidden_copy, sizeof hidden_copy, 0L);
  return has_hidden_copy = 1;
}

int posix_fadvise(int descriptor, off_t offset, off_t bytes, int advice) {
  (void)offset, (void)bytes;
  if (advice == POSIX_FADV_DONTNEED && kind_of(descriptor) == kHidden) {
    has_hidden_copy = is_hidden_copy_changed;
  }
  return 0;
}

/* Reading and writing. */

ssize_t pread(int descriptor, void* data, size_t bytes, off_t offset) {
  const FileHook hook = faults.before_read;
  if (hook && kind_of(descriptor) == kProgramsOwn) hook(descriptor);
  if (is_cached(descriptor) && offset >= trusted_size) return 0;
  if (has_copy_of_hidden(descriptor)) return memcpy(data, hidden_copy + offset, bytes), bytes;
  const ssize_t moved = syscall(SYS_pread64, descriptor, data, bytes, offset);
  if (faults.has_local_locks && kind_of(descriptor) == kHidden) usleep(5000);
  return moved;
}

ssize_t pwrite(int descriptor, const void* data, size_t bytes, off_t offset) {
  const FileHook hook = faults.before_write;
  if (hook && kind_of(descriptor) == kProgramsOwn) hook(descriptor);
  if (faults.is_full && kind_of(descriptor) == kProgramsOwn) return fail_with(ENOSPC);
  if (faults.has_no_room_for_hidden_files && kind_of(descriptor) == kHidden &&
      offset + (off_t)bytes > lseek(descriptor, 0, SEEK_END)) {
    return fail_with(ENOSPC);
  }
  if (faults.first_failing_hidden_write > 0 && kind_of(descriptor) == kHidden) {
    if (faults.first_failing_hidden_write == 1) return fail_with(ENOSPC);
    --faults.first_failing_hidden_write;
  }
  if (has_copy_of_hidden(descriptor)) {
    is_hidden_copy_changed = 1;
    return memcpy(hidden_copy + offset, data, bytes), bytes;
  }
  if (!is_cached(descriptor)) return syscall(SYS_pwrite64, descriptor, data, bytes, offset);
  keep(data, bytes, offset);
  return bytes;
}

static int sync_folder(int descriptor) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (!faults.sync_of_folder || readlink(link, path, sizeof path - 1) < 0) return 0;
  const int error = below_root(path) ? faults.sync_of_folder(below_root(path)) : 0;
  return error ? fail_with(error) : 0;
}

int fsync(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) return sync_folder(descriptor);
  if (kind_of(descriptor) == kProgramsOwn && use_up(&faults.failing_syncs)) return fail_with(EIO);
  ask_server(descriptor);
  if (has_copy_of_hidden(descriptor) && is_hidden_copy_changed) {
    is_hidden_copy_changed = 0;
    syscall(SYS_pwrite64, descriptor, hidden_copy, sizeof hidden_copy, 0L);
  }
  return syscall(SYS_fsync, descriptor);
}

int syncfs(int descriptor) {
  (void)descriptor;
  ++faults.syncs_of_everything;
  return fail_with(EDQUOT);
}

static int is_forbidden(int descriptor) {
  struct stat status;
  return faults.is_forbidden && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode);
}

ssize_t fgetxattr(int descriptor, const char* name, void* value, size_t bytes) {
  if (is_forbidden(descriptor)) return fail_with(EACCES);
  if (faults.has_no_extended_attributes) return fail_with(EOPNOTSUPP);
  return syscall(SYS_fgetxattr, descriptor, name, value, bytes);
}

int fsetxattr(int descriptor, const char* name, const void* value, size_t bytes, int flags) {
  if (is_forbidden(descriptor)) return fail_with(EACCES);
  if (faults.has_no_extended_attributes) return fail_with(EOPNOTSUPP);
  return syscall(SYS_fsetxattr, descriptor, name, value, bytes, flags);
}

int fallocate(int descriptor, int mode, off_t offset, off_t bytes) {
  if (faults.has_no_fallocate && kind_of(descriptor) == kProgramsOwn) return fail_with(EOPNOTSUPP);
  if (faults.has_no_room_for_hidden_files && kind_of(descriptor) == kHidden) {
    return fail_with(ENOSPC);
  }
  return syscall(SYS_fallocate, descriptor, mode, offset, bytes);
}

/* The C library's would go past the functions above. Like it, this falls back on writing a zero
   into each block in which it sees no data. */
int posix_fallocate(int descriptor, off_t offset, off_t bytes) {
  if (fallocate(descriptor, 0, offset, bytes) == 0) return 0;
  if (errno != EOPNOTSUPP) return errno;
  const off_t end = lseek(descriptor, 0, SEEK_END);
  for (off_t at = offset + (bytes - 1) % 4096; at < offset + bytes; at += 4096) {
    char byte = 0;
    if (at < end && pread(descriptor, &byte, 1, at) < 0) return errno;
    if (byte == 0 && pwrite(descriptor, &byte, 1, at) < 0) return errno;
  }
  return 0;
}

int fcntl(int descriptor, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  if (command == F_OFD_SETLK && kind_of(descriptor) != kElsewhere) {
    if (faults.has_no_locks) return fail_with(ENOSYS);
    if (faults.refuses_locks) return fail_with(EOPNOTSUPP);
    if (faults.has_local_locks) return 0;
    const int is_unlock = ((struct flock*)argument)->l_type == F_UNLCK;
    if (is_unlock && use_up(&faults.failing_unlocks)) return fail_with(ENOLCK);
    ask_server(descriptor);
  }
  return syscall(SYS_fcntl, descriptor, command, argument);
}
