#include <array>

#include "files/plan/planner.h"
#include "files/plan/random_types.h"

namespace files {
namespace {

using std::to_string;

enum class Unit { kEtypes, kBytes };

std::function<void(Player&)> expect_answer(Int expected, auto question, Unit unit = Unit::kEtypes) {
  return [=](Player& player) {
    MPI_Offset answer = -1;
    expect_success(question(player.file, &answer));
    expect_equal("the answer", answer, expected + (unit == Unit::kBytes ? player.base : 0));
  };
}

}  // namespace

// Mostly inside the file, and sometimes a little beyond it.
Int Planner::random_offset(const View& view) {
  if (view.empty() || random_.one_in(8)) return 0;
  const Int reach = contents_.size() + scale_.largest_file() / 128;
  return random_.between(0, view.first_offset_from(std::min(reach, scale_.largest_file() * 3 / 4)));
}

void Planner::seek(bool shared) {
  const int rank = shared ? kAllRanks : any_rank();
  const View& seen = view(shared ? 0 : rank);
  if (seen.empty()) return;
  Int& pointer = shared ? shared_pointer_ : pointers_[rank];
  const Int target = random_offset(seen);
  const Int choice = random_.below(features_.end_of_file ? 3 : 2);
  const int whence = std::array{MPI_SEEK_SET, MPI_SEEK_CUR, MPI_SEEK_END}[choice];
  if (whence == MPI_SEEK_END) admit({Access::to_size(shared ? ranks_ : rank)});
  if (shared) use_shared_pointer(kAllRanks);
  const Int offset =
      target - std::array{Int{0}, pointer, seen.first_offset_from(contents_.size())}[choice];
  pointer = target;
  add(rank,
      (shared ? "seek_shared(" : "seek(") + to_string(offset) +
          std::array{", SET)", ", CUR)", ", END)"}[choice] + " to " + to_string(target),
      [=](Player& player) {
        expect_success(
            (shared ? MPI_File_seek_shared : MPI_File_seek)(player.file, offset, whence));
      });
  if (whence != MPI_SEEK_END || shared) return;
  add(rank, "get_position after a seek from the end", expect_answer(target, MPI_File_get_position));
}

void Planner::ask() {
  const int rank = any_rank();
  const View seen = view(rank);
  switch (random_.below(8)) {
    case 0:
      admit({Access::to_size(rank)});
      return add(rank, "get_size",
                 expect_answer(contents_.size(), MPI_File_get_size, Unit::kBytes));
    case 1:
      return add(rank, "get_view", [seen](Player& player) { player.check_view(seen); });
    case 2: {
      if (seen.empty()) return;
      const Int offset = random_.one_in(4) ? random_.below(Int{1} << 33) : random_offset(seen);
      return add(rank, "get_byte_offset(" + to_string(offset) + ")",
                 expect_answer(
                     seen.byte_offset(offset),
                     [offset](MPI_File file, MPI_Offset* answer) {
                       return MPI_File_get_byte_offset(file, offset, answer);
                     },
                     Unit::kBytes));
    }
    case 3: {
      TypeMaker maker{.random = random_,
                      .representation = seen.representation(),
                      .leaves = {basic_type(random_basic(random_)), basic_type(Basic::kLong)},
                      .odd = features_.odd_types};
      const TypePtr type = maker.make(random_.below(4));
      if (type->in_memory().size == 0) return;
      return add(rank, "get_type_extent(" + type->text() + ")", [type, seen](Player& player) {
        MPI_Aint extent = -1;
        expect_success(MPI_File_get_type_extent(player.file, Datatype(*type), &extent));
        expect_equal("the extent", extent, type->layout(seen.representation()).extent());
      });
    }
    case 4:
    case 5:
      if (!views_.identical) return;
      use_shared_pointer(rank);
      return add(rank, "get_position_shared",
                 expect_answer(shared_pointer_, MPI_File_get_position_shared));
    default:
      return add(rank, "get_position", expect_answer(pointers_[rank], MPI_File_get_position));
  }
}

}  // namespace files
