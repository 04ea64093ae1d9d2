// Calls that must fail. The model stays as it is, so later steps show that the file and its
// pointers did too. In a collective call, all ranks make the same mistake.
#include "files/plan/planner.h"

namespace files {

void Planner::erroneous_transfer() {
  if (std::ranges::any_of(views_.of_rank, &View::empty)) return;
  Transfer transfer{0, random_form(), 0, Buffer(view(0).etype, 2)};
  const Layout& etype = view(0).etype->in_memory();
  std::string mistake;
  int error_class = MPI_SUCCESS;
  if (!can_write() || !can_read()) {
    mistake = "the file's mode forbids it";
    transfer.form.writes = !can_write();
    if (!can_write()) error_class = MPI_ERR_READ_ONLY;
  } else if (etype.elements > 1 && !random_.one_in(4)) {
    mistake = "it is part of an etype";
    transfer.buffer = Buffer(basic_type(etype.runs[0].basic), 1);
  } else if (random_.one_in(2)) {
    mistake = "its count is negative";
    transfer.buffer.count = -1;
    error_class = MPI_ERR_COUNT;
  } else {
    mistake = "its offset is negative";
    transfer.form.position = Position::kExplicit;
    transfer.offset = -random_.between(1, 3);
  }
  transfer.buffer.bytes = random_.bytes(transfer.buffer.room);
  transfer.number = ++transfers_;
  if (transfer.form.collective) complete(true);
  const int rank = transfer.form.collective ? kAllRanks : any_rank();
  if (transfer.form.position == Position::kShared) use_shared_pointer(rank);
  add(rank, transfer.text() + " must fail: " + mistake,
      [=](Player& player) { player.expect_refusal(transfer, error_class); });
}

void Planner::erroneous_view() {
  complete(true);
  View wrong = view(0);
  wrong.file_type = wrong.etype;
  const auto cells = [&](Ints displacements) {
    return share({.constructor = Constructor::kIndexedBlock,
                  .parts = {wrong.etype},
                  .length = 1,
                  .displacements = std::move(displacements)});
  };
  switch (random_.below(4)) {
    case 0:
      wrong.file_type = cells({0, 3, 1});
      break;
    case 1:
      wrong.file_type = cells({-1, 1});
      break;
    case 2:
      wrong.displacement = -(Int{1} << 33);
      break;
    default:
      wrong.representation_name = "unheard_of";
  }
  add(kAllRanks, "set_view(" + wrong.text() + ") must fail",
      [wrong](Player& player) { expect_error(player.set_view(wrong, {})); });
  set_view();  // the standard does not say that the old one is still in force
}

void Planner::erroneous_seek() {
  const int rank = any_rank();
  const bool relative = random_.one_in(2);
  const Int offset = -1 - (relative ? pointers_[rank] : 0);
  add(rank, "a seek to before the view must fail", [=](Player& player) {
    expect_error(MPI_File_seek(player.file, offset, relative ? MPI_SEEK_CUR : MPI_SEEK_SET));
  });
}

}  // namespace files
