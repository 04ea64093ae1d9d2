// A file whose every word is a function of its place and of a key that is new each time. So any
// rank can check any part of it, with plain system calls that share no fault with the MPI library.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "common/job.h"

namespace bench {

using Word = std::uint32_t;
inline constexpr int kWordBytes = sizeof(Word);

// All functions but word_at and load are collective.
class TrialFile {
 public:
  // The file must not exist, and is deleted afterwards.
  TrialFile(Group ranks, std::string path, MPI_Info hints);
  ~TrialFile();
  TrialFile(const TrialFile&) = delete;
  TrialFile& operator=(const TrialFile&) = delete;

  [[nodiscard]] Word word_at(std::int64_t place) const;
  [[nodiscard]] std::vector<Word> load(std::int64_t place, std::int64_t words) const;

  // Commits and frees the type.
  void view(std::int64_t first_word, MPI_Datatype tile) const;
  // Prints the rate at which all ranks together moved that many words.
  void time(const std::string& name, std::int64_t words, const std::function<void()>& work) const;
  // Makes what was written visible to all, and checks the file's length.
  void settle(std::int64_t words) const;
  // The same, and then checks every word.
  void check(std::int64_t words) const;

  Group group;
  MPI_File handle = MPI_FILE_NULL;

 private:
  std::string path_;
  std::uint64_t key_;
};

}  // namespace bench
