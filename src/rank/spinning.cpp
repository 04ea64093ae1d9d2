#include "rank/spinning.h"

#include "os/clock.h"
#include "os/spin.h"
#include "os/yielding.h"
#include "rank/loose_binding.h"

namespace sluice {
namespace {

enum class SpinEnd : std::uint8_t { kNews, kHasHelped, kTimeToSleep };

// Offers this thread's core to the agent. True if the agent may be waiting for it.
bool agent_wants_core(const Attachment& attachment) {
  const std::int32_t core = sched_getcpu() + 1;
  shm::show_core(attachment.board().waits_on, core);
  const shm::Segment& segment = attachment.segment();
  return segment.has_reader_on(core) || (attachment.facts().cores == shm::CoreSupply::kForRanks &&
                                         segment.agent_may_wait_for(core));
}

SpinEnd spin_until(os::Spin& spin, LooseBinding& binding, FunctionRef<bool()> has_news,
                   FunctionRef<bool()> help, bool lends_core, const Attachment& attachment) {
  constexpr int kLooksPerClockReading = 8;
  while (true) {
    for (int look = 0; look < kLooksPerClockReading; ++look) {
      if (help()) return SpinEnd::kHasHelped;
      if (has_news()) return SpinEnd::kNews;
      os::pause_in_spin();
    }
    if (lends_core && agent_wants_core(attachment)) spin.give_up();
    const Time now = os::now();
    binding.see(now);
    if (!spin.goes_on(now)) return SpinEnd::kTimeToSleep;
  }
}

}  // namespace

void spin_then_sleep(const Attachment& attachment, FunctionRef<bool()> has_news,
                     FunctionRef<bool()> help, FunctionRef<void()> sleep) {
  thread_local os::WaitHistory history;
  thread_local LooseBinding binding(attachment.facts().bound_to);
  const bool has_network = attachment.facts().job.shape.nodes > 1;
  const bool lends_core = attachment.facts().cores == shm::CoreSupply::kForRanks || has_network;
  // Not in every wait, since the agent keeps writing beside it.
  if (has_network && history.round_trip == Duration{})
    history.round_trip = attachment.agent().round_trip.load();
  binding.before_spin();
  for (SpinEnd end = SpinEnd::kHasHelped; end == SpinEnd::kHasHelped;) {
    os::Spin spin(history);
    end = spin_until(spin, binding, has_news, help, lends_core, attachment);
    binding.after_spin();
    if (end == SpinEnd::kTimeToSleep) {
      sleep();
      binding.after_sleep(attachment.board().program_bell.rung_at(), os::now());
    }
  }
  shm::show_core(attachment.board().waits_on, 0);
}

void yield_then_sleep(FunctionRef<bool()> has_news, FunctionRef<void()> sleep) {
  thread_local os::Yielding yielding;
  yielding.wait(has_news, sleep);
}

}  // namespace sluice
