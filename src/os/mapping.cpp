#include "os/mapping.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>

#include "os/resource_limits.h"

namespace sluice::os {
namespace {

// A memfd is a file, so `ulimit -f` bounds its size, and growing it further raises SIGXFSZ. System
// V memory is not a file. The memfd then stays empty and only carries the segment's id, as its file
// offset, which needs no write and which every copy of the descriptor shares.
void use_system_v_memory(int memfd, std::size_t bytes) {
  const int id = checked(shmget(IPC_PRIVATE, bytes, SHM_NORESERVE | S_IRUSR | S_IWUSR),
                         "creating shared memory of more than `ulimit -f`");
  // Once removed, it lasts as long as somebody is attached, and Linux still lets others attach. So
  // this process stays attached until it ends.
  const bool is_attached = shmat(id, nullptr, SHM_RDONLY) != MAP_FAILED;
  shmctl(id, IPC_RMID, nullptr);
  checked(is_attached ? lseek(memfd, off_t{id} + 1, SEEK_SET) : -1, "mapping memory");
}

}  // namespace

std::size_t whole_pages(std::size_t bytes) {
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  return (bytes + page - 1) / page * page;
}

void* map_again_for_good(const void* word) {
  const std::size_t page = whole_pages(1);
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(word) % page;
  auto* const start = const_cast<std::byte*>(static_cast<const std::byte*>(word)) - offset;
  void* const again = mremap(start, 0, page, MREMAP_MAYMOVE);
  return again == MAP_FAILED ? nullptr : static_cast<std::byte*>(again) + offset;
}

Mapping::Mapping(std::size_t bytes, std::size_t alignment) {
  if (bytes == 0) return;
  const std::size_t guard = whole_pages(1);
  const std::size_t slack = std::max(alignment, guard) - guard;
  const std::size_t needed = whole_pages(bytes) + 2 * guard;
  auto* const area = static_cast<std::byte*>(
      mmap(nullptr, needed + slack, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  if (area == MAP_FAILED) {
    const int error = errno;
    require_address_space(needed + slack, "this process");
    throw std::system_error(error, std::generic_category(), "mapping memory");
  }
  const std::size_t skipped = -reinterpret_cast<std::uintptr_t>(area + guard) % alignment;
  if (skipped > 0) munmap(area, skipped);
  if (skipped < slack) munmap(area + skipped + needed, slack - skipped);
  bytes_ = {area + skipped + guard, bytes};
}

Mapping::Mapping(std::size_t bytes, std::size_t alignment, int flags, int fd)
    : Mapping(bytes, alignment) {
  if (bytes == 0) return;
  void* start =
      mmap(bytes_.data(), bytes, PROT_READ | PROT_WRITE, flags | MAP_FIXED | MAP_NORESERVE, fd, 0);
  checked(start == MAP_FAILED ? -1 : 0, "mapping memory");
}

Mapping::~Mapping() {
  const std::size_t guard = whole_pages(1);
  if (!bytes_.empty()) munmap(bytes_.data() - guard, bytes_.size() + 2 * guard);
}

void Mapping::make_read_only(Bytes part) {
  checked(mprotect(part.data(), part.size(), PROT_READ), "protecting memory");
}

// Either call may fail, which costs only speed.
void Mapping::prefer_huge_pages(Bytes part) {
  constexpr int kMadvCollapse = 25;  // since Linux 6.1; the other acts only on untouched memory
  if (part.size() < kHugePageBytes) return;
  madvise(part.data(), part.size() / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
  madvise(part.data(), kHugePageBytes, kMadvCollapse);
}

void Mapping::shorten_to(std::size_t bytes) {
  const Bytes rest = bytes_.subspan(bytes);
  if (rest.empty()) return;
  const std::size_t guard = whole_pages(1);
  checked(mprotect(rest.data(), guard, PROT_NONE), "protecting memory");
  munmap(rest.data() + guard, rest.size());
  bytes_ = bytes_.first(bytes);
}

Mapping Mapping::private_memory(std::size_t bytes, std::size_t alignment) {
  return Mapping(bytes, alignment, MAP_PRIVATE | MAP_ANONYMOUS, -1);
}

Mapping Mapping::shared(int fd) {
  struct stat status {};
  checked(fstat(fd, &status), "opening shared memory");
  if (status.st_size > 0)
    return Mapping(static_cast<std::size_t>(status.st_size), 1, MAP_SHARED, fd);

  return segment(static_cast<int>(lseek(fd, 0, SEEK_CUR) - 1));  // see use_system_v_memory()
}

Mapping Mapping::new_segment(std::size_t bytes, int& id, std::size_t alignment) {
  Mapping mapping(bytes, alignment);
  id = checked(shmget(IPC_PRIVATE, bytes, S_IRUSR | S_IWUSR), "creating shared memory");
  const bool is_attached = shmat(id, mapping.bytes_.data(), SHM_REMAP) != MAP_FAILED;
  shmctl(id, IPC_RMID, nullptr);
  checked(is_attached ? 0 : -1, "mapping memory");
  return mapping;
}

Mapping Mapping::segment(int id, std::size_t alignment) {
  shmid_ds segment{};
  checked(shmctl(id, IPC_STAT, &segment), "opening shared memory");
  Mapping mapping(segment.shm_segsz, alignment);
  checked(shmat(id, mapping.bytes_.data(), SHM_REMAP) == MAP_FAILED ? -1 : 0, "mapping memory");
  return mapping;
}

void keep_freed_memory() {
  if (std::getenv("MALLOC_MMAP_THRESHOLD_")) return;  // the user has tuned malloc already
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);  // it no longer adapts once the other is set
}

FileDescriptor create_shared_memory(std::size_t bytes, const char* label) {
  FileDescriptor memory(checked(memfd_create(label, MFD_CLOEXEC), "creating shared memory"));
  checked(fchmod(memory.get(), S_IRUSR | S_IWUSR), "protecting shared memory");
  rlimit file_size{};
  getrlimit(RLIMIT_FSIZE, &file_size);
  if (bytes <= file_size.rlim_cur) {
    checked(ftruncate(memory.get(), static_cast<off_t>(bytes)), "sizing shared memory");
  } else {
    use_system_v_memory(memory.get(), bytes);
  }
  return memory;
}

bool has_inherited_shared_memory() {
  namespace fs = std::filesystem;
  std::error_code error;
  std::error_code ignored;
  for (fs::directory_iterator entry("/proc/self/fd", error), end; !error && entry != end;
       entry.increment(error)) {
    if (fs::read_symlink(*entry, ignored).string().starts_with("/memfd:sluice ")) return true;
  }
  return false;
}

}  // namespace sluice::os
