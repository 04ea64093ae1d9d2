// Numbers that stand for a job's command and its files. They are the same on every host, and none
// is 0.
#pragma once

#include <span>
#include <string>

#include "base/function_ref.h"
#include "checkpoint/store/files.h"

namespace sluice::checkpoint {

// `sluice run` sets these. The first has the fingerprints of the arguments, of --env, of the
// standard input and of the working directory, and then the date in ns. The second has the folder
// and the words of the rank's command, which a wrapper may hide from the program.
inline constexpr const char* kInputsVariable = "SLUICE_LAUNCH_INPUTS";
inline constexpr const char* kWordsVariable = "SLUICE_LAUNCH_WORDS";
inline constexpr char kEndOfWord = '\x1f';

inline constexpr std::uint64_t kNoFile = 1;
inline constexpr std::uint64_t kPartBytes = 64 * kMiB;

inline std::uint64_t parts_of(std::uint64_t size) {
  return size == 0 ? 1 : (size - 1) / kPartBytes + 1;
}

std::uint64_t fingerprint_of_text(std::string_view text);
std::uint64_t fingerprint_of_words(std::span<const std::string> words);

// Closing any descriptor of a file drops all the locks that the program has on it. So files are
// read on a thread with descriptors of its own. False, with nothing done, if the kernel refuses
// that.
bool with_own_descriptors(FunctionRef<void()> work);

// These give kNoFile for anything but a regular file, and leave a descriptor's position alone.
// Outside with_own_descriptors(), a file that is locked stays open.
std::uint64_t fingerprint_of_part(const Path& path, std::uint64_t part);
// Its size, its date and up to 4 MiB of samples.
std::uint64_t dated_fingerprint(const Path& path);
// That, or its only part.
std::uint64_t fingerprint_of_file(int file);
std::uint64_t fingerprint_of_file(const Path& path);

}  // namespace sluice::checkpoint
