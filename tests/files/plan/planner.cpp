#include "files/plan/planner.h"

namespace files {
namespace {

using std::to_string;

std::string text_of(const Hints& hints) {
  std::string text;
  for (const auto& [key, value] : hints) text.append(" ").append(key).append("=").append(value);
  return text;
}

}  // namespace

std::vector<Step> Planner::plan() && {
  scale_.large = random_.one_in(100);
  scale_.far = random_.one_in(20);
  if (scale_.far) {
    const Int base = (Int{1} << 32) - random_.below(scale_.largest_file() / 16);
    add(kAllRanks, "count bytes from " + to_string(base),
        [base](Player& player) { player.base = base; });
  }
  open(true);
  for (Int calls = random_.between(4, scale_.large ? 12 : 40); calls > 0; --calls) add_any_call();
  close();
  add(0, "delete",
      [](Player& player) { expect_success(MPI_File_delete(player.path.c_str(), MPI_INFO_NULL)); });
  return std::move(steps_);
}

void Planner::add(int rank, std::string text, std::function<void(Player&)> play) {
  steps_.push_back({rank, std::move(text), std::move(play)});
}

void Planner::add_any_call() {
  Int draw = random_.below(100);
  const auto percent = [&](Int share) { return (draw -= share) < 0; };
  if (percent(52)) return transfer();
  if (percent(6)) return complete(false);
  if (percent(13)) return ask();
  if (percent(5)) return seek(false);
  if (percent(2)) return seek(views_.identical);
  if (percent(6)) return set_view();
  if (percent(2)) return set_size();
  if (percent(2)) return set_atomicity();
  if (percent(1)) return set_info();
  if (percent(1)) return synchronise_and_check();
  if (percent(2)) return race_for_shared_pointer();
  if (percent(1)) return race_in_atomic_mode();
  if (percent(4)) {
    close();
    return open(false);
  }
  if (!features_.errors) return;
  if (percent(2)) return erroneous_transfer();
  random_.one_in(2) ? erroneous_view() : erroneous_seek();
}

void Planner::open(bool first) {
  mode_ = random_.pick({MPI_MODE_RDWR, MPI_MODE_RDWR, MPI_MODE_RDWR, MPI_MODE_RDWR, MPI_MODE_WRONLY,
                        MPI_MODE_RDONLY});
  std::string text = !can_write() ? "RDONLY" : can_read() ? "RDWR" : "WRONLY";
  const auto add_mode = [&](int mode, const char* name) {
    mode_ |= mode;
    text += name;
  };
  if (first && can_write() && !scale_.far && features_.end_of_file && random_.one_in(3)) {
    add_mode(MPI_MODE_CREATE, " CREATE");
    if (random_.one_in(2)) add_mode(MPI_MODE_EXCL, " EXCL");
  } else if (first) {
    const Int largest = scale_.largest_file();
    contents_ = Contents(random_.bytes(
        features_.end_of_file ? random_.below(largest / random_.pick({2, 8, 32})) : largest));
    add(0, "create a file of " + to_string(contents_.size()) + " bytes without MPI",
        [bytes = contents_.bytes()](Player& player) { player.create_file(bytes); });
  }
  if (random_.one_in(5)) add_mode(MPI_MODE_APPEND, " APPEND");
  barrier();
  const Hints hints = random_hints();
  add(kAllRanks, "open(" + text + ")" + text_of(hints),
      [mode = mode_, hints](Player& player) { player.open(mode, hints); });
  atomic_ = false;
  views_ = {std::vector<View>(ranks_)};
  shared_pointer_ = mode_ & MPI_MODE_APPEND ? contents_.size() : 0;
  pointers_.assign(ranks_, shared_pointer_);
  accesses_.synchronise(contents_.size());
  if (scale_.far || !random_.one_in(mode_ & MPI_MODE_APPEND ? 2 : 8)) set_view();
}

void Planner::close() {
  complete(true);
  add(kAllRanks, "close", [](Player& player) { expect_success(MPI_File_close(&player.file)); });
  barrier();
  check_file();
}

void Planner::set_view() {
  complete(true);
  views_ = random_views(random_, features_, scale_, ranks_, !can_write());
  const Hints hints = random_.one_in(4) ? random_hints() : Hints{};
  for (int rank = 0; rank < ranks_; ++rank) {
    add(rank, "set_view(" + view(rank).text() + ")" + text_of(hints),
        [view = view(rank), hints](Player& player) {
          expect_success(player.set_view(view, hints));
        });
  }
  pointers_.assign(ranks_, 0);
  shared_pointer_ = 0;
}

void Planner::set_size() {
  if (!can_write() || !features_.end_of_file) return;
  synchronise();
  const Int size =
      random_.one_in(8)
          ? 0
          : random_.below(std::min(contents_.size() * 3 / 2 + 100, scale_.largest_file()));
  const bool preallocates = !scale_.far && random_.one_in(3);
  add(kAllRanks, (preallocates ? "preallocate(" : "set_size(") + to_string(size) + ")",
      [=](Player& player) {
        expect_success((preallocates ? MPI_File_preallocate : MPI_File_set_size)(
            player.file, player.base + size));
      });
  contents_.resize(preallocates ? std::max(size, contents_.size()) : size);
  synchronise();
}

void Planner::set_atomicity() {
  synchronise_and_check();
  atomic_ = !atomic_;
  add(kAllRanks, "set_atomicity(" + to_string(atomic_) + ")", [atomic = atomic_](Player& player) {
    expect_success(MPI_File_set_atomicity(player.file, atomic));
    int got = -1;
    expect_success(MPI_File_get_atomicity(player.file, &got));
    expect_equal("the atomicity", got != 0, atomic);
  });
}

void Planner::set_info() {
  const Hints hints = random_hints();
  if (hints.empty()) return;
  complete(true);
  add(kAllRanks, "set_info" + text_of(hints),
      [hints](Player& player) { expect_success(MPI_File_set_info(player.file, Info(hints))); });
}

Hints Planner::random_hints() {
  Hints hints;
  if (!features_.hints || random_.one_in(5)) return hints;
  for (const char* key : {"cb_buffer_size", "ind_rd_buffer_size", "ind_wr_buffer_size"}) {
    const Int size = scale_.large ? random_.pick({20011, 65536, 1000000, 16 << 20})
                                  : random_.pick({7, 32, 61, 100, 256, 1000, 4096, 1 << 20});
    if (!random_.one_in(3)) hints[key] = to_string(size);
  }
  for (const char* key : {"romio_cb_read", "romio_cb_write", "romio_ds_read", "romio_ds_write"}) {
    if (!random_.one_in(3)) hints[key] = random_.pick({"enable", "enable", "disable", "automatic"});
  }
  if (random_.one_in(2)) hints["cb_nodes"] = to_string(random_.between(1, ranks_ + 1));
  if (random_.one_in(2)) hints["cb_config_list"] = random_.pick({"*:1", "*:2", "*:3", "*:*"});
  return hints;
}

}  // namespace files
