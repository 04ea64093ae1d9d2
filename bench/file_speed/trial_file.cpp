#include "file_speed/trial_file.h"

#include <chrono>
#include <fstream>
#include <random>

#include "common/payload.h"

namespace bench {

TrialFile::TrialFile(Group ranks, std::string path, MPI_Info hints)
    : group(ranks), path_(std::move(path)), key_(scramble(std::random_device()())) {
  MPI_Bcast(&key_, 1, MPI_UINT64_T, 0, group.comm);
  constexpr int kMode = MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  if (MPI_File_open(group.comm, path_.c_str(), kMode, hints, &handle) != MPI_SUCCESS) {
    wrong_answer("cannot create {}, which must not exist yet", path_);
  }
  MPI_File_set_errhandler(handle, MPI_ERRORS_ARE_FATAL);
}

TrialFile::~TrialFile() {
  MPI_File_close(&handle);
  MPI_Barrier(group.comm);
}

Word TrialFile::word_at(std::int64_t place) const {
  return static_cast<Word>(scramble(key_ + static_cast<std::uint64_t>(place)));
}

std::vector<Word> TrialFile::load(std::int64_t place, std::int64_t words) const {
  std::vector<Word> found(words);
  std::ifstream stream(path_, std::ios::binary);
  stream.seekg(place * kWordBytes).read(reinterpret_cast<char*>(found.data()), words * kWordBytes);
  if (!stream) wrong_answer("cannot read {}", path_);
  return found;
}

void TrialFile::view(std::int64_t first_word, MPI_Datatype tile) const {
  MPI_Type_commit(&tile);
  MPI_File_set_view(handle, first_word * kWordBytes, MPI_FLOAT, tile, "native", MPI_INFO_NULL);
  MPI_Type_free(&tile);
}

void TrialFile::time(const std::string& name, std::int64_t words,
                     const std::function<void()>& work) const {
  MPI_Barrier(group.comm);
  const auto start = std::chrono::steady_clock::now();
  work();
  const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
  const double seconds = group.maximum(taken.count());
  if (group.rank != 0) return;
  fmt::print("{:32} {:10.1f} MB/s\n", name,
             static_cast<double>(words) * kWordBytes / seconds / 1e6);
  std::fflush(stdout);
}

void TrialFile::settle(std::int64_t words) const {
  MPI_File_sync(handle);
  MPI_Barrier(group.comm);
  MPI_File_sync(handle);
  MPI_Offset bytes = 0;
  MPI_File_get_size(handle, &bytes);
  if (bytes != words * kWordBytes) wrong_answer("the file has {} bytes for {} words", bytes, words);
}

void TrialFile::check(std::int64_t words) const {
  settle(words);
  std::int64_t place = words * group.rank / group.size;
  for (const Word word : load(place, words * (group.rank + 1) / group.size - place)) {
    if (word != word_at(place)) wrong_answer("word {} of the file is wrong", place);
    ++place;
  }
}

}  // namespace bench
