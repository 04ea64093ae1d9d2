// Work on files, on a thread of its own. It makes no MPI call.
//
// A file server may never answer, and such a call cannot be interrupted. So whoever waits gives up
// once the work has stood still for too long. The work may wake at any later time, and so must own
// all that it uses.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>

#include "base/function_ref.h"
#include "checkpoint/store/files.h"

namespace sluice::checkpoint {

// How long a shared folder may take for one call, while so many ranks use it.
Duration patience_for(RankId ranks);

class Chore {
 public:
  // Long work calls this after each step.
  using ShowProgress = FunctionRef<void()>;

  Chore() = default;  // with endless patience
  Chore(Path folder, Duration patience) : folder_(std::move(folder)), patience_(patience) {}

  // It waits for the work before, and fails at once if that stands still.
  void start(std::function<void(ShowProgress)> work);
  // False once the work has ended, or stands still.
  bool is_moving() const;
  void wait() const;
  // Waits, and throws what the work has thrown, once; or that it stands still.
  void finish();

  template <class Work>
  auto run(Work work) {
    if constexpr (std::is_void_v<std::invoke_result_t<Work>>) {
      start([work](ShowProgress) { work(); });
      finish();
    } else {
      const auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
      run([work, result] { result->emplace(work()); });
      return std::move(**result);
    }
  }

 private:
  struct State;

  Path folder_;
  std::optional<Duration> patience_;
  std::shared_ptr<State> state_;
  bool has_turned_work_away_ = false;
};

}  // namespace sluice::checkpoint
