#include "agent/reader_thread.h"

#include "os/agent_bell.h"
#include "os/blocked_signals.h"
#include "os/clock.h"
#include "os/scheduling.h"
#include "os/spin.h"

namespace sluice {
namespace {

// A wake-up takes about half as long as a task.
constexpr Duration kLongestSpin = std::chrono::microseconds(300);
constexpr Duration kLostSlice = os::PreemptionWatch::kShortestGap;

}  // namespace

ReaderThread::ReaderThread(const shm::Segment& segment, int agent_bell, std::optional<int> cpu)
    : segment_(segment), agent_bell_(agent_bell), cpu_(cpu) {
  const os::BlockedSignals blocked({});
  thread_ = os::Thread([this] { run(); }, os::Thread::kShortStack);
}

ReaderThread::~ReaderThread() {
  move_on_to(Stage::kEnding);
  thread_.join();
}

void ReaderThread::move_on_to(Stage stage) {
  if (stage == Stage::kReading || stage == Stage::kCopying) task_.given_at = os::now();
  stage_.store(stage);
  if (stage == Stage::kFree) return;
  if (bell_.is_armed()) borrow_core(true);
  bell_.ring();
}

void ReaderThread::borrow_core(bool is_borrowed) const {
  if (cpu_) segment_.agent().has_reader[*cpu_].store(is_borrowed, std::memory_order_relaxed);
}

void ReaderThread::run() {
  os::CpuSet own;
  if (cpu_) own.add(*cpu_);
  own.confine_calling_thread();
  pthread_setname_np(pthread_self(), "sluice-reader");
  os::prefer_prompt_wakeups();
  std::optional<std::int32_t> lender;
  for (Stage stage; (stage = await_work(lender)) != Stage::kEnding;) {
    work(stage);
    lender = task_.lender;
    stage_.compare_exchange_strong(stage,
                                   stage == Stage::kReading ? Stage::kChecked : Stage::kCopied);
    Flag& asleep = segment_.machine().agent_asleep;
    if (asleep.load() && asleep.exchange(false)) os::ring_agent_bell(agent_bell_);
  }
  borrow_core(false);
}

void ReaderThread::work(Stage stage) {
  const Duration used_before = os::time_on_processor();
  if (stage == Stage::kReading) task_.read->write_read_and_check();
  for (const InboxCopy& copy : task_.copies) {
    const auto [urgency, packets] = copy.finish();
    segment_.board(copy.index).notify(urgency, packets);
  }
  const Duration used = os::time_on_processor() - used_before;
  task_.took += used;
  if (const Duration lost = os::now() - task_.given_at - used; lost > kLostSlice)
    task_.lost += lost;
}

ReaderThread::Stage ReaderThread::await_work(std::optional<std::int32_t> lender) {
  const auto has_work = [&] {
    const Stage stage = stage_.load();
    return stage == Stage::kReading || stage == Stage::kCopying || stage == Stage::kEnding;
  };
  const Time until = os::now() + kLongestSpin;
  while (!has_work()) {
    os::pause_in_spin();
    if (os::now() < until && (!lender || segment_.idle_cpu_of(*lender) == cpu_)) continue;
    borrow_core(false);
    const os::Doorbell::Ticket ticket = bell_.arm();
    if (!has_work()) bell_.sleep(ticket);
    borrow_core(true);
  }
  return stage_.load();
}

}  // namespace sluice
