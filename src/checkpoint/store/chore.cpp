#include "checkpoint/store/chore.h"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>

#include "os/blocked_signals.h"
#include "os/clock.h"
#include "os/thread.h"

namespace sluice::checkpoint {

using namespace std::chrono_literals;

Duration patience_for(RankId ranks) { return 15s + ranks * 50ms; }

struct Chore::State {
  bool is_moving(std::optional<Duration> patience) const {
    return !is_done && (!patience || os::now() < moved_at + *patience);
  }

  std::mutex mutex;
  std::condition_variable on_done;
  Time moved_at = os::now();
  bool is_done = false;
  std::exception_ptr failure;
};

void Chore::start(std::function<void(ShowProgress)> work) {
  wait();
  if (state_) {
    const std::scoped_lock lock(state_->mutex);
    has_turned_work_away_ = !state_->is_done;
  }
  if (has_turned_work_away_) return;
  state_ = std::make_shared<State>();
  const auto body = [state = state_, work = std::move(work)] {
    std::exception_ptr failure;
    try {
      work([&] {
        const std::scoped_lock lock(state->mutex);
        state->moved_at = os::now();
      });
    } catch (const std::exception&) {
      failure = std::current_exception();
    }
    const std::scoped_lock lock(state->mutex);
    state->failure = std::exchange(failure, nullptr);
    state->is_done = true;
    state->on_done.notify_all();
  };
  const os::BlockedSignals blocked({SIGSEGV, SIGBUS});
  try {
    os::Thread(body).detach();
  } catch (const std::system_error&) {
    body();  // no thread can be had
  }
}

bool Chore::is_moving() const {
  if (!state_) return false;
  const std::scoped_lock lock(state_->mutex);
  return state_->is_moving(patience_);
}

void Chore::wait() const {
  if (!state_) return;
  std::unique_lock lock(state_->mutex);
  while (state_->is_moving(patience_)) state_->on_done.wait_for(lock, 100ms);
}

void Chore::finish() {
  if (!state_) return;
  wait();
  const std::scoped_lock lock(state_->mutex);
  if (std::exchange(has_turned_work_away_, false) || !state_->is_done) {
    throw std::runtime_error(fmt::format("{} has not answered for {:.0f} s", folder_.native(),
                                         in_seconds(os::now() - state_->moved_at)));
  }
  if (state_->failure) std::rethrow_exception(std::exchange(state_->failure, nullptr));
}

}  // namespace sluice::checkpoint
