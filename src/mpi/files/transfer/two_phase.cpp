#include "mpi/files/transfer/two_phase.h"

#include "base/check.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

bool has_work(const Access* access) {
  return access && access->has_more() && access->is_increasing();
}

FileRange range_of(const Batch& batch) {
  FileRange range = *batch.runs();
  for (RunCursor run = batch.runs(); run; ++run) range.end = (*run).end;
  return range;
}

}  // namespace

void TwoPhase::update_hints(CollectiveFileCall& call, MPI_Info info) {
  const Hints before = hints_;
  hints_.update(call, info);
  if (hints_ == before && !aggregators_.empty()) return;
  call.run_or_fail_job([&] { aggregators_ = hints_.aggregators(call.ranks()); });
  own_turn_ = std::ranges::find(aggregators_, call.ranks().rank()) - aggregators_.begin();
}

// If the ranks' ranges are longer together than the range that holds them all, some are
// interleaved.
bool TwoPhase::is_worthwhile(Direction direction, const Tally& all) const {
  const Hints::Use use =
      direction == Direction::kRead ? hints_.two_phase_reads : hints_.two_phase_writes;
  if (all.most == 0 || use == Hints::Use::kNever) return false;
  return use == Hints::Use::kAlways || all.sum > all.most - all.least;
}

// A short range is shared among the aggregators too. Windows begin at multiples of their length, so
// that aggregators do not contend for the stripes of a parallel file system.
std::uint64_t TwoPhase::window_bytes_for(FileRange range) const {
  const std::uint64_t stripes = (range.bytes() - 1) / aggregators_.size() / kMiB + 1;
  return std::min<std::uint64_t>(stripes * kMiB, hints_.window_bytes);
}

// Where in the file a rank still has work. The sum is of the ranges' lengths, and may wrap around,
// so only `most` says whether any work is left.
Tally TwoPhase::work_left_in(Access* access) const {
  // Each piece takes a round, so a rank that has the file does such an access by itself.
  if (access && !disk_.was_opened() && !atomic_mode_.is_on()) access->keep_to_increasing_piece();
  if (!has_work(access)) return {};
  const FileRange range = access->range_left();
  return {range.start, range.end, range.bytes()};
}

void TwoPhase::run(CollectiveFileCall& call, Access* access) {
  Tally all = call.agree(work_left_in(access));
  SLUICE_CHECK(access);
  // Only a lock around each rank's whole access can make it atomic.
  const bool is_two_phase = !atomic_mode_.is_on() && is_worthwhile(access->direction(), all);
  if (!is_two_phase || !access->is_increasing()) {
    call.attempt([&] { access->run_alone(disk_, atomic_mode_); });
  }
  if (!is_two_phase) {
    call.agree();
    return;
  }
  const bool is_write = access->direction() == Direction::kWrite;
  bool mends = false;
  if (is_write) has_unsynced_writes_ = true;
  if (is_write && has_work(access)) {
    call.attempt([&] { mends = atomic_mode_.is_torn(call.name(), access->footprint().range()); });
  }
  const std::uint64_t window_bytes = window_bytes_for({all.least, all.most});
  std::unique_ptr<Buffers> buffers(spare_buffers_.exchange(nullptr));
  call.attempt([&] {
    if (!buffers) buffers = std::make_unique<Buffers>();
    if (is_aggregator()) buffers->window.reserve(window_bytes);
  });
  while ((all = call.agree(work_left_in(access))).most > 0) {
    const Plan plan{{all.least, all.most}, window_bytes, *buffers};
    call.run_or_fail_job([&] { run_round(call, *access, plan); });
  }
  buffers.reset(spare_buffers_.exchange(buffers.release()));
  if (is_write) {
    if (mends) call.attempt([&] { atomic_mode_.mend(call.name(), access->footprint()); });
    call.agree();
  }
}

void TwoPhase::run_round(CollectiveFileCall& call, Access& access, const Plan& plan) {
  const std::size_t turns = aggregators_.size();
  const std::uint64_t first_window = plan.left.start / plan.window_bytes;
  std::vector<std::uint64_t> bytes_by_turn(turns);
  std::vector<Share> shares;
  const std::uint64_t own_bytes = has_work(&access) ? access.bytes_left() : 0;
  for (std::uint64_t shared = 0; shared < own_bytes; shared += shares.back().bytes) {
    const std::uint64_t window = access.offset_after(shared) / plan.window_bytes;
    if (window >= first_window + turns) break;
    const std::uint64_t bytes = access.bytes_before((window + 1) * plan.window_bytes) - shared;
    shares.push_back({aggregators_[window % turns], bytes});
    bytes_by_turn[window % turns] = bytes;
  }
  call.add_up(bytes_by_turn);

  const std::uint64_t served_bytes = is_aggregator() ? bytes_by_turn[own_turn_] : 0;
  if (served_bytes > 0) {
    const std::uint64_t window = first_window + (own_turn_ + turns - first_window % turns) % turns;
    plan.buffers.window.move_to({std::max(window * plan.window_bytes, plan.left.start),
                                 std::min((window + 1) * plan.window_bytes, plan.left.end)});
  }
  exchange(call, access, plan.buffers, shares, served_bytes);
}

void TwoPhase::exchange(CollectiveFileCall& call, Access& access, Buffers& buffers,
                        std::span<Share> shares, std::uint64_t served_bytes) {
  const Direction direction = access.direction();
  Window& window = buffers.window;
  const auto on_disk = [&](FunctionRef<void()> work) {
    call.attempt(
        [&] { run_locked(call.name(), disk_, window.range(), direction, LockNeed::kOnNfs, work); });
  };
  // A window of which little is wanted is not read whole.
  constexpr std::uint64_t kMostReadPerByteWanted = 16;
  const bool is_loaded = direction == Direction::kRead && served_bytes > 0 &&
                         served_bytes >= window.range().bytes() / kMostReadPerByteWanted;
  bool is_torn = false;
  if (direction == Direction::kRead && served_bytes > 0) {
    call.attempt([&] { is_torn = atomic_mode_.is_torn(call.name(), window.range()); });
  }
  const auto serve = [&](const Batch& batch) {
    if (is_torn) call.attempt([&] { atomic_mode_.refuse_if_torn(call.name(), range_of(batch)); });
    std::size_t present = 0;
    if (direction == Direction::kWrite) {
      window.put(batch);
    } else if (is_loaded) {
      present = window.fill(batch);
    } else {
      on_disk([&] { present = disk_.read(batch.runs(), batch.data()); });
    }
    return present;
  };

  Client client(call, buffers.client, access, shares);
  Server server(call, buffers.server, direction, served_bytes);
  if (is_loaded) on_disk([&] { window.load(disk_); });
  while (true) {
    server.start_more();
    client.start_more();
    if (client.is_done() && server.is_done()) break;
    bool has_news = false;  // a look tells of it only once
    Call(call.name()).wait([&] { return has_news = has_news || server.look() || client.look(); });
    server.go_on(serve);
    client.go_on();
  }
  if (direction == Direction::kWrite && served_bytes > 0) {
    on_disk([&] { window.store(disk_, buffers.server.front().batch); });
  }
}

}  // namespace sluice::mpi
