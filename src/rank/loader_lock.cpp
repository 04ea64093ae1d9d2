#include "rank/loader_lock.h"

#include <future>

#include "rank/library_thread.h"

namespace sluice {

void run_without_hanging_on_the_loader(void (*work)()) try {
  if (program_has_one_thread()) return work();
  constexpr Duration kPatience = std::chrono::seconds(1);
  const auto task = std::make_shared<std::packaged_task<void()>>(work);
  const std::future<void> done = task->get_future();
  const os::BlockedSignals blocked({});
  os::Thread thread(as_library_thread("sluice-loader", {}, [task] { (*task)(); }),
                    os::Thread::kShortStack);
  if (done.wait_for(kPatience) == std::future_status::timeout) thread.detach();
} catch (const std::system_error&) {  // no thread could be started
  work();
}

}  // namespace sluice
