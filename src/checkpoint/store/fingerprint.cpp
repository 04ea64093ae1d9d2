#include "checkpoint/store/fingerprint.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <optional>

#include "checkpoint/store/checksum.h"
#include "os/blocked_signals.h"
#include "os/kept_descriptor.h"
#include "os/thread.h"

namespace sluice::checkpoint {
namespace {

constexpr std::uint64_t kSamples = 64;
constexpr std::uint64_t kBlockBytes = 64 * kKiB;

thread_local bool has_own_descriptors = false;

// This kind of query also finds the locks of the process that asks.
bool is_locked(int file) {
  struct flock whole {
    .l_type = F_WRLCK
  };
  return fcntl(file, F_OFD_GETLK, &whole) == 0 && whole.l_type != F_UNLCK;
}

// A part of the file, or else samples. What cannot be read is known by its date.
std::uint64_t fingerprint_of(int file, const struct stat& status,
                             std::optional<std::uint64_t> part) {
  if (!S_ISREG(status.st_mode)) return kNoFile;
  const std::uint64_t size = status.st_size;
  const std::uint64_t start = part.value_or(0) * kPartBytes;
  const std::uint64_t end = part ? std::min(size, start + kPartBytes) : size;
  const std::uint64_t stride =
      part ? kBlockBytes : (std::max(size, kPartBytes) - kBlockBytes) / (kSamples - 1);
  Checksum checksum;
  std::vector<std::byte> block(kBlockBytes);
  ssize_t got = 0;
  for (std::uint64_t at = start; at < end && got >= 0; at += stride) {
    got = TEMP_FAILURE_RETRY(pread(file, block.data(), block.size(), at));
    if (got > 0) checksum.add(std::span(block).first(got));
  }
  const timespec date = part && got >= 0 ? timespec{} : status.st_mtim;
  return fingerprint_of_text(
      fmt::format("{} {} {} {} {}", checksum.digest()[0], size, start, date.tv_sec, date.tv_nsec));
}

std::optional<std::uint64_t> only_part(const struct stat& status) {
  return parts_of(status.st_size) == 1 ? std::optional<std::uint64_t>(0) : std::nullopt;
}

// Opening a pipe or a device could disturb its user.
template <class ChoosePart>
std::uint64_t fingerprint_of(const Path& path, ChoosePart choose_part) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return kNoFile;
  os::FileDescriptor file(TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC)));
  fstat(file.get(), &status);  // NFS renews what it knows of a file as that is opened
  const std::uint64_t fingerprint = fingerprint_of(file.get(), status, choose_part(status));
  if (!has_own_descriptors && is_locked(file.get())) static_cast<void>(file.release());
  return fingerprint;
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

bool with_own_descriptors(FunctionRef<void()> work) {
  bool is_done = false;
  os::Thread thread;
  try {
    const os::BlockedSignals blocked({SIGSEGV, SIGBUS});
    thread = os::Thread([&] {
      has_own_descriptors = os::take_private_descriptor_table({});
      if (!has_own_descriptors) return;
      work();
      is_done = true;
    });
  } catch (const std::system_error&) {
    // No thread can be had.
  }
  thread.join();
  return is_done;
}

std::uint64_t fingerprint_of_part(const Path& path, std::uint64_t part) {
  return fingerprint_of(path, [&](const struct stat&) { return part; });
}

std::uint64_t dated_fingerprint(const Path& path) {
  return fingerprint_of(path, [](const struct stat&) { return std::nullopt; });
}

std::uint64_t fingerprint_of_file(int file) {
  struct stat status {};
  return fstat(file, &status) == 0 ? fingerprint_of(file, status, only_part(status)) : kNoFile;
}

std::uint64_t fingerprint_of_file(const Path& path) { return fingerprint_of(path, only_part); }

}  // namespace sluice::checkpoint
