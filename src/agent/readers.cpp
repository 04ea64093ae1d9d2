#include "agent/readers.h"

#include <sched.h>

#include "os/clock.h"

namespace sluice {
namespace {

using namespace std::chrono_literals;

// Together they are faster than a rank can receive.
constexpr std::size_t kMostAtOnce = 6;
// The load is the time spent on long reads, less a share of all time.
constexpr int kShareOfTimeForgiven = 4;
constexpr Duration kLoadToShare = 300us;
constexpr Duration kHighestLoad = 1ms;
// A rank that is slower than one read in this time needs no readers.
constexpr Duration kLongestHold = 250us;
// A reader that another program keeps from its core holds up a whole inbox. One such time may be a
// daemon's, so the pause that follows grows only as it happens again.
constexpr Duration kMostTimeLost = 8ms;
constexpr Duration kShortestPause = 16ms;
constexpr Duration kLongestPause = 1s;
constexpr Duration kLossRecursWithin = 100ms;
constexpr Duration kStaysReceiverFor = 5ms;
constexpr std::size_t kMuchBytes = 16 * kKiB;

}  // namespace

Readers::Readers(const shm::Segment& segment, Network& network, SharedRanks& ranks, int agent_bell,
                 int spare_cores)
    : segment_(segment),
      network_(network),
      ranks_(ranks),
      agent_bell_(agent_bell),
      spare_cores_(spare_cores),
      receives_until_(segment.rank_count()) {}

bool Readers::advance(Time now) {
  // Until then the agent's owner may be forking ranks, and a thread would be in its way.
  if (!segment_.agent().started.load()) return false;
  weigh_load(now);
  if (busy_.empty() && !network_.has_deferred_read()) [[likely]]
    return false;
  bool is_held = false;
  for (Busy& busy : busy_) {
    ReaderThread& reader = *busy.reader;
    const Stage stage = reader.stage();
    if (stage == Stage::kCopied) finish(reader);
    if (stage != Stage::kChecked) continue;
    const std::size_t bytes = reader.task().read->batch.bytes();
    if (bytes >= kMuchBytes) {
      is_held = is_held || must_wait_for_room(bytes, now);
      if (is_held) continue;
    }
    deliver(reader, now);
  }
  std::erase_if(busy_, [](const Busy& busy) { return busy.reader->stage() == Stage::kFree; });
  show_copies();
  hand_out_reads(now);
  return true;
}

bool Readers::has_news() const {
  return std::ranges::any_of(busy_,
                             [&](const Busy& busy) {
                               const Stage stage = busy.reader->stage();
                               return stage == Stage::kCopied ||
                                      (stage == Stage::kChecked && held_until_ == kNever);
                             }) ||
         (busy_.empty() && network_.has_deferred_read());
}

// If no reader finishes, the load falls and the agent reads the other links itself.
Time Readers::deadline() const {
  return std::min(held_until_, network_.has_deferred_read() ? weighed_at_ + kHighestLoad : kNever);
}

void Readers::weigh_load(Time now) {
  const Duration forgiven = (now - std::exchange(weighed_at_, now)) / kShareOfTimeForgiven;
  load_ =
      std::clamp(load_ + network_.take_time_in_long_reads() - forgiven, Duration{}, kHighestLoad);
  lost_ = std::max(lost_ - forgiven, Duration{});
  if (lost_ > kMostTimeLost) {
    const bool has_recurred = now < paused_until_ + kLossRecursWithin;
    if (now >= paused_until_)
      pause_ =
          has_recurred ? std::clamp(4 * pause_, kShortestPause, kLongestPause) : kShortestPause;
    paused_until_ = now + pause_;
    lost_ = {};
  }
  const ReaderUse use = segment_.facts().job.readers;
  is_sharing_ =
      use == ReaderUse::kAlways ||
      (use == ReaderUse::kAutomatic && segment_.facts().cores != shm::CoreSupply::kShort &&
       now >= paused_until_ && load_ > (is_sharing_ ? Duration{} : kLoadToShare));
  network_.defer_long_reads(is_sharing_ && (!busy_.empty() || find_free_reader(now)));
}

void Readers::finish(ReaderThread& reader) {
  ReaderThread::Task& task = reader.task();
  load_ += std::exchange(task.took, {});
  lost_ += std::exchange(task.lost, {});
  task.copies.clear();
  task.read.reset();
  reader.move_on_to(Stage::kFree);
}

// What finds an inbox full goes into a queue, which costs the agent's own thread two copies. Credit
// would then keep that queue from ever running empty.
bool Readers::must_wait_for_room(std::size_t bytes, Time now) {
  const std::size_t ring = segment_.ring_bytes();
  const auto most_held = static_cast<std::uint32_t>(ring - std::min(bytes + kMaxPayload, ring / 2));
  bool lacks_room = false;
  for (std::int32_t index = 0; index < segment_.rank_count() && !lacks_room; ++index) {
    lacks_room = now < receives_until_[index] && segment_.writers_hold_back(index) &&
                 segment_.inbox(index).holds_more_than(most_held);
  }
  const bool waits = lacks_room && now < held_until_ && !segment_.agent().is_stopped();
  held_until_ = waits ? std::min(held_until_, now + kLongestHold) : kNever;
  return waits;
}

void Readers::deliver(ReaderThread& reader, Time now) {
  ReaderThread::Task& task = reader.task();
  ranks_.leave_copies_to(&task.copies);
  network_.take_back(*task.read);
  ranks_.leave_copies_to(nullptr);
  if (task.copies.empty()) return finish(reader);

  std::uint64_t inboxes = 0;
  std::size_t bytes = 0;
  std::int32_t last = 0;
  for (const InboxCopy& copy : task.copies) {
    inboxes |= SharedSet::bit(copy.index);
    bytes = (std::exchange(last, copy.index) == copy.index ? bytes : 0) + sizeof copy.header +
            copy.payload.size();
    if (bytes >= kMuchBytes) receives_until_[copy.index] = now + kStaysReceiverFor;
  }
  std::ranges::find(busy_, &reader, &Busy::reader)->inboxes = inboxes;
  show_copies();
  reader.move_on_to(Stage::kCopying);
}

void Readers::show_copies() const {
  std::uint64_t inboxes = 0;
  for (const Busy& busy : busy_) inboxes |= busy.inboxes;
  segment_.agent().copies_into.store(inboxes);
}

void Readers::hand_out_reads(Time now) {
  while (is_sharing_ && network_.has_deferred_read() && busy_.size() < kMostAtOnce) {
    ReaderThread* const reader = find_free_reader(now);
    if (!reader) break;
    std::optional<LentRead> read = network_.lend_deferred_read();
    if (!read) continue;
    reader->task().read.emplace(std::move(*read));
    busy_.push_back({reader});
    reader->move_on_to(Stage::kReading);
  }
  const bool goes_on = is_sharing_ && !busy_.empty();
  // A recovery, and the end of the job, need their words at once.
  network_.hold_short_writes(goes_on && !segment_.agent().is_stopped() &&
                             !segment_.agent().finalized.load() &&
                             !segment_.machine().has_failed());
  if (!goes_on) network_.end_deferrals();
}

std::optional<int> Readers::cpu_lent_by(std::int32_t index, Time now) const {
  return now < receives_until_[index] ? std::nullopt : segment_.idle_cpu_of(index);
}

// It looks in a fixed order, so that few cores are borrowed and their threads stay awake.
ReaderThread* Readers::find_free_reader(Time now) {
  int on_spare_cores = 0;
  for (ReaderThread& reader : threads_) {
    if (reader.cpu()) continue;
    if (reader.stage() == Stage::kFree) return &reader;
    ++on_spare_cores;
  }
  if (on_spare_cores < spare_cores_ && can_start_threads_) return start_reader(std::nullopt);

  const int own_cpu = sched_getcpu();
  for (std::int32_t index = segment_.rank_count() - 1; index >= 0; --index) {
    const std::optional<int> cpu = cpu_lent_by(index, now);
    if (!cpu || cpu == own_cpu) continue;
    const auto found = std::ranges::find(threads_, cpu, &ReaderThread::cpu);
    ReaderThread* const reader = found != threads_.end() ? &*found : start_reader(cpu);
    if (!reader || reader->stage() != Stage::kFree) continue;
    reader->task().lender = index;
    return reader;
  }
  return nullptr;
}

ReaderThread* Readers::start_reader(std::optional<int> cpu) try {
  return can_start_threads_ ? &threads_.emplace_back(segment_, agent_bell_, cpu) : nullptr;
} catch (const std::system_error&) {
  can_start_threads_ = false;  // only speed depends on them
  return nullptr;
}

std::optional<int> Readers::core_for_agent(Time now) const {
  if (!is_sharing_) return std::nullopt;
  const int own_cpu = sched_getcpu();
  std::optional<int> better;
  for (std::int32_t index = segment_.rank_count() - 1; index >= 0; --index) {
    const std::optional<int> cpu = cpu_lent_by(index, now);
    if (!cpu || segment_.agent().has_reader[*cpu].load(std::memory_order_relaxed)) continue;
    if (cpu == own_cpu) return std::nullopt;
    better = cpu;
  }
  return better;
}

}  // namespace sluice
