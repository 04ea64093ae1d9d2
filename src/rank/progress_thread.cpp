#include "rank/progress_thread.h"

#include "rank/library_thread.h"

namespace sluice {

ProgressThread::ProgressThread(const Attachment& attachment, Engine& engine)
    : attachment_(attachment),
      engine_(engine),
      // A fault in one of the program's buffers must reach its handler, and the kernel kills a
      // process whose thread has blocked that.
      thread_(start_library_thread("sluice", {SIGSEGV, SIGBUS},
                                   cpus_for_moving_data(attachment.facts()), [this] { run(); })) {}

ProgressThread::~ProgressThread() {
  quit_.store(true);
  attachment_.board().progress_bell.ring_anyway();
  thread_.join();
}

bool ProgressThread::is_needed() const {
  return attachment_.board().needs_attention.load() && engine_.mutex().threads_in_calls() == 0;
}

void ProgressThread::run() {
  os::Doorbell& bell = attachment_.board().progress_bell;
  while (!quit_.load()) {
    if (is_needed()) {
      const std::lock_guard lock(engine_.mutex());
      if (is_needed()) engine_.serve();
    } else {
      const os::Doorbell::Ticket ticket = bell.arm();
      if (!is_needed() && !quit_.load()) bell.sleep(ticket);
    }
  }
}

}  // namespace sluice
