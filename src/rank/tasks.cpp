#include "rank/tasks.h"

namespace sluice {

void Task::wake() { owner_->queue_for(*this).include(*this); }

void Tasks::start(Task& task) {
  task.owner_ = this;
  if (!task.is_standing()) ++unfinished_;
  advance(task);
}

bool Tasks::run(bool on_progress_thread) {
  const auto run_all_in = [&](Queue& queue) {
    const bool has_any = !queue.empty();
    while (!queue.empty()) advance(queue.pop_front());
    return has_any;
  };
  const bool ran_any = run_all_in(for_any_);
  return (!on_progress_thread && run_all_in(for_program_)) || ran_any;
}

void Tasks::advance(Task& task) {
  task.advance();
  if (!task.done()) return;
  queue_for(task).exclude(task);  // its own last requests may have woken it
  --unfinished_;
}

}  // namespace sluice
