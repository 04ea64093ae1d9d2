// Numbers that stand for a job's command and its files. They are the same on every host, and none
// is 0.
#pragma once

#include <span>
#include <string>

#include "checkpoint/store/files.h"

namespace sluice::checkpoint {

// `sluice run` sets these. The first is the fingerprints of the arguments, of --env, of the
// standard input and of the working directory. The second has
// the words of the rank's command, which a wrapper may hide from the program.
inline constexpr const char* kInputsVariable = "SLUICE_LAUNCH_INPUTS";
inline constexpr const char* kWordsVariable = "SLUICE_LAUNCH_WORDS";
inline constexpr char kEndOfWord = '\x1f';

inline constexpr std::uint64_t kNoFile = 1;
// Reading a larger one could take as long as the job. Its date and 4 MiB of samples stand for it.
inline constexpr std::uint64_t kLargestFileToRead = 64 * kMiB;

std::uint64_t fingerprint_of_text(std::string_view text);
std::uint64_t fingerprint_of_words(std::span<const std::string> words);
// kNoFile for anything but a regular file. It leaves the descriptor's position alone.
std::uint64_t fingerprint_of_file(int file, std::uint64_t largest_to_read = kLargestFileToRead);
std::uint64_t fingerprint_of_file(const Path& path,
                                  std::uint64_t largest_to_read = kLargestFileToRead);

}  // namespace sluice::checkpoint
