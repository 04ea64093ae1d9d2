// A program may start any number of persistent collectives at once, and a large one needs megabytes
// of scratch space. To bound that memory, a communicator runs its large ones one at a time. Each
// rank may have started them in another order, and ranks that chose differently would deadlock. So
// once all ranks have started a collective, rank 0 gives it a ticket, and tickets run in order.
#pragma once

#include <map>

#include "protocol/rank/collective/collectives.h"
#include "rank/tasks.h"

namespace sluice::mpi {

class ScratchQueue {
 public:
  using Ticket = std::uint64_t;
  // A ticket costs as much as an allreduce of 100 kB, and most programs make only a few persistent
  // collectives. So the first that a communicator makes need none.
  static constexpr std::uint32_t kExempt = 4;

  // Gives every rank the same ticket, or else a mismatch: a barrier tells all ranks of that.
  static collective::Step draw(collective::Operation& op, ScratchQueue& queue, Ticket& ticket) {
    co_await collective::barrier(op);
    if (!op.is_sound()) co_return;
    if (op.self() == 0) ticket = queue.issued_++;
    co_await collective::broadcast(op, Buffer{reinterpret_cast<std::byte*>(&ticket), sizeof ticket},
                                   0);
  }

  // If it is not yet this ticket's turn, the task is woken when it is.
  bool may_run(Ticket ticket, Task& task) {
    if (ticket != finished_) waiting_[ticket] = &task;
    return ticket == finished_;
  }

  void finish_turn() {
    if (const auto next = waiting_.extract(++finished_)) next.mapped()->wake();
  }

 private:
  Ticket issued_ = 0;
  Ticket finished_ = 0;
  std::map<Ticket, Task*> waiting_;
};

}  // namespace sluice::mpi
