#include "os/mapping.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <cstdlib>
#include <filesystem>

namespace sluice::os {

std::size_t whole_pages(std::size_t bytes) {
  const auto page = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  return (bytes + page - 1) / page * page;
}

Mapping::Mapping(std::size_t bytes, int flags, int fd) {
  if (bytes == 0) return;
  const std::size_t guard = whole_pages(1);
  void* area = mmap(nullptr, bytes + 2 * guard, PROT_NONE,
                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  checked(area == MAP_FAILED ? -1 : 0, "mapping memory");
  bytes_ = {static_cast<std::byte*>(area) + guard, bytes};
  if (mmap(bytes_.data(), bytes, PROT_READ | PROT_WRITE, flags | MAP_FIXED | MAP_NORESERVE, fd,
           0) == MAP_FAILED) {
    const int error = errno;
    munmap(area, bytes + 2 * guard);
    throw std::system_error(error, std::generic_category(), "mapping memory");
  }
}

Mapping::~Mapping() {
  const std::size_t guard = whole_pages(1);
  if (!bytes_.empty()) munmap(bytes_.data() - guard, bytes_.size() + 2 * guard);
}

void Mapping::make_read_only(std::size_t first_bytes) const {
  checked(mprotect(bytes_.data(), first_bytes, PROT_READ), "protecting memory");
}

Mapping Mapping::private_memory(std::size_t bytes) {
  return Mapping(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1);
}

Mapping Mapping::shared(int fd) {
  struct stat status {};
  checked(fstat(fd, &status), "opening shared memory");
  return Mapping(static_cast<std::size_t>(status.st_size), MAP_SHARED, fd);
}

void keep_freed_memory() {
  if (std::getenv("MALLOC_MMAP_THRESHOLD_")) return;  // the user has tuned malloc already
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);  // it no longer adapts once the other is set
}

FileDescriptor create_shared_memory(std::size_t bytes) {
  FileDescriptor memory(checked(memfd_create("sluice", MFD_CLOEXEC), "creating shared memory"));
  checked(fchmod(memory.get(), S_IRUSR | S_IWUSR), "protecting shared memory");
  checked(ftruncate(memory.get(), static_cast<off_t>(bytes)), "sizing shared memory");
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
