// Draws a sequence of calls for all ranks, and works out from the model what each must give.
//
// Every rank plans the same sequence before it plays its own steps, so the tester sends no messages
// of its own. Where a call's result would depend on timing, a synchronisation is planned before it.
#pragma once

#include <optional>
#include <vector>

#include "files/model/accesses.h"
#include "files/plan/random_views.h"
#include "files/play/player.h"

namespace files {

class Planner {
 public:
  Planner(Int seed, int ranks, const Features& features)
      : random_(seed), ranks_(ranks), features_(features) {}

  std::vector<Step> plan() &&;

 private:
  struct Pending {
    int number;
    int rank;  // or kAllRanks, for a collective
  };

  // planner.cpp: the file as a whole.
  void add(int rank, std::string text, std::function<void(Player&)> play);
  void add_any_call();
  void open(bool first);
  void close();
  void set_view();
  void set_size();
  void set_atomicity();
  void set_info();
  Hints random_hints();

  // ordering.cpp: completion and synchronisation.
  void complete(bool everything);
  void end_split();
  void barrier();
  void synchronise();
  void synchronise_and_check();
  void check_file();
  void admit(const std::vector<Access>& accesses);
  void use_shared_pointer(int rank);

  // transfers.cpp
  Form random_form();
  void transfer();
  Transfer draw_transfer(int rank, Form form, Int offset, const Accesses& companions);
  Access access_of(const Transfer& transfer) const;
  Int etypes_in(const Transfer& transfer) const;
  void fill(Transfer& transfer);
  Outcome outcome_of_read(const Transfer& transfer, const Bytes& data) const;
  void apply(Transfer& transfer);
  void add_start(Transfer transfer);

  // pointers.cpp: seeks and questions.
  Int random_offset(const View& view);
  void seek(bool shared);
  void ask();

  // races.cpp: calls whose order the library chooses.
  void race_for_shared_pointer();
  void race_in_atomic_mode();
  std::vector<Transfer> draw_racers(Form form, Int offset);
  void overwrite(Transfer transfer);

  // errors.cpp
  void erroneous_transfer();
  void erroneous_view();
  void erroneous_seek();

  int any_rank() { return random_.below(ranks_); }
  const View& view(int rank) const { return views_.of_rank[rank]; }
  bool can_read() const { return !(mode_ & MPI_MODE_WRONLY); }
  bool can_write() const { return !(mode_ & MPI_MODE_RDONLY); }

  Random random_;
  const int ranks_;
  const Features features_;
  Scale scale_;
  std::vector<Step> steps_;

  Contents contents_;
  int mode_ = 0;
  bool atomic_ = false;
  Views views_;
  Ints pointers_;
  Int shared_pointer_ = 0;

  Accesses accesses_;
  std::optional<int> shared_pointer_user_;  // since the last barrier
  int transfers_ = 0;
  std::vector<Pending> pending_;
  std::optional<int> split_;  // the number of the split collective that has begun
};

}  // namespace files
