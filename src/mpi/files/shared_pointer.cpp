#include "mpi/files/shared_pointer.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>

#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

std::string hidden_name(const std::filesystem::path& file, std::uint64_t opening) {
  constexpr int kLongestStem = 200;  // so that the whole name is not too long for a file system
  const std::string name = file.filename().string().substr(0, kLongestStem);
  return file.parent_path() / fmt::format(".{}.shfp.{:016x}", name, opening);
}

}  // namespace

SharedPointer::SharedPointer(const DiskFile& file, std::uint64_t opening, MPI_Offset position)
    : count_(hidden_name(file.path(), opening), O_RDWR | O_CREAT), position_less_count_(position) {}

MPI_Offset SharedPointer::advance(const char* call, MPI_Offset etypes) {
  check_job();  // the pointer depends on other ranks
  std::uint64_t count = 0;
  const Bytes stored = std::as_writable_bytes(std::span(&count, 1));
  const DiskFile::Lock lock(call, count_, {0, sizeof count}, Direction::kWrite,
                            DiskFile::Lock::Need::kAlways);
  count_.read(0, stored);
  const auto position = static_cast<MPI_Offset>(position_less_count_ + count);
  count += etypes;
  if (etypes > 0) count_.write(0, stored);
  added_here_ += etypes;
  return position;
}

MPI_Offset SharedPointer::position(CollectiveFileCall& call) {
  return static_cast<MPI_Offset>(position_less_count_ + call.agree({.sum = added_here_}).sum);
}

MPI_Offset SharedPointer::advance_in_rank_order(CollectiveFileCall& call, MPI_Offset etypes) {
  const MPI_Offset start = position(call);
  const std::uint64_t before = call.sum_of_lower_ranks(etypes);
  position_less_count_ += call.agree({.sum = std::uint64_t(etypes)}).sum;
  return static_cast<MPI_Offset>(start + before);
}

void SharedPointer::move_to_first_ranks(CollectiveFileCall& call, MPI_Offset position) {
  const Tally all =
      call.agree({.most = call.is_first_rank() ? std::uint64_t(position) : 0, .sum = added_here_});
  position_less_count_ = all.most - all.sum;
}

// Another rank may have removed it already.
void SharedPointer::remove_hidden_file() {
  if (!count_.was_opened()) return;
  count_.close();
  unlink(count_.path().c_str());
}

}  // namespace sluice::mpi
