#include "checkpoint/store/fingerprint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "checkpoint/store/checksum.h"

namespace sluice::checkpoint {
namespace {

constexpr std::uint64_t kSamples = 64;
constexpr std::uint64_t kBlockBytes = 64 * kKiB;

std::uint64_t fingerprint_of(int file, const struct stat& status, std::uint64_t largest_to_read) {
  if (!S_ISREG(status.st_mode)) return kNoFile;
  const std::uint64_t size = status.st_size;
  const bool is_sampled = size > std::max(largest_to_read, kSamples * kBlockBytes);
  const std::uint64_t blocks = is_sampled ? kSamples : (size + kBlockBytes - 1) / kBlockBytes;
  const std::uint64_t stride = is_sampled ? (size - kBlockBytes) / (kSamples - 1) : kBlockBytes;
  Checksum checksum;
  std::vector<std::byte> block(kBlockBytes);
  bool is_read = !is_sampled;
  for (std::uint64_t at = 0; at < blocks; ++at) {
    const ssize_t got = TEMP_FAILURE_RETRY(pread(file, block.data(), block.size(), at * stride));
    if (got < 0) {
      is_read = false;
      break;
    }
    checksum.add(std::span(block).first(got));
  }
  const timespec date = is_read ? timespec{} : status.st_mtim;
  return fingerprint_of_text(
      fmt::format("{} {} {} {}", checksum.digest()[0], size, date.tv_sec, date.tv_nsec));
}

}  // namespace

std::uint64_t fingerprint_of_text(std::string_view text) {
  return std::max(digest_of(text)[0], kNoFile + 1);
}

std::uint64_t fingerprint_of_words(std::span<const std::string> words) {
  std::string text;
  for (const std::string& word : words) (text += word) += '\0';
  return fingerprint_of_text(text);
}

std::uint64_t fingerprint_of_file(int file, std::uint64_t largest_to_read) {
  struct stat status {};
  return fstat(file, &status) == 0 ? fingerprint_of(file, status, largest_to_read) : kNoFile;
}

// Opening a pipe or a device could disturb its user.
std::uint64_t fingerprint_of_file(const Path& path, std::uint64_t largest_to_read) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return kNoFile;
  const os::FileDescriptor file(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  fstat(file.get(), &status);  // NFS renews what it knows of a file as that is opened
  return fingerprint_of(file.get(), status, largest_to_read);
}

}  // namespace sluice::checkpoint
