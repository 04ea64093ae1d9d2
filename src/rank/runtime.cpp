#include "rank/runtime.h"

#include <stdio_ext.h>

#include <cstdio>
#include <cstdlib>
#include <tuple>

#include "os/resource_limits.h"
#include "os/thread_variables.h"
#include "pmi/client.h"
#include "protocol/common/crypto/one_time_tags.h"
#include "rank/hosted/dead_filter.h"
#include "rank/hosted/exit_code.h"
#include "rank/last_words.h"
#include "rank/library_thread.h"
#include "rank/lost_filter.h"
#include "rank/progress_thread.h"
#include "rank/watchdog.h"

namespace sluice {
namespace {

// Under a launcher, standard output is a pipe, for which the C library would hold lines back until
// a block is full, and lose them in a crash. This runs when the library is loaded, so that a
// setvbuf in the program has the last word. If the stream is in use already, it is left alone.
[[gnu::constructor]] void flush_output_by_line() {
  const bool is_launched = std::getenv(shm::kRankVariable) || std::getenv(pmi::kSocketVariable) ||
                           std::getenv(pmi::kPmixRankVariable);
  if (is_launched && __fbufsize(stdout) == 0) std::setvbuf(stdout, nullptr, _IOLBF, 0);
}

}  // namespace

struct Runtime::Parts {
  // Tells the agent of the new phase, and waits until the whole job has reached it.
  bool pass(Runtime& runtime, shm::RankPhase phase, const std::atomic<bool>& passed) {
    Call call(runtime, phase == shm::RankPhase::kJoined ? "MPI_Init" : "MPI_Finalize");
    engine.publish_status();
    attachment.beat();
    attachment.advance_to(phase);
    const bool succeeded = call.wait([&] { return passed.load() || !attachment.has_agent(); });
    if (phase == shm::RankPhase::kJoined) engine.wait_clock().start();
    engine.publish_status();
    return succeeded;
  }

  Attachment attachment = Attachment::from_environment();
  ExitCodeGuard exit_code_guard{attachment};
  LostFilterGuard lost_filter_guard{attachment};
  Engine engine{attachment};
  std::optional<Watchdog> watchdog{std::in_place, attachment, engine};
  std::optional<ProgressThread> progress_thread{std::in_place, attachment, engine};
};

Runtime::Runtime() : parts_(std::make_unique<Parts>()) {
  os::allocate_thread_variables();
  // A library that is loaded later would take address space that the program has counted on.
  if (shape().nodes > 1) link::guard_against_the_programs_openssl(os::is_address_space_limited());
  parts_->pass(*this, shm::RankPhase::kJoined, parts_->attachment.agent().started);
}

Runtime::~Runtime() = default;

RankId Runtime::rank() const { return parts_->attachment.rank(); }
const JobShape& Runtime::shape() const { return parts_->attachment.facts().job.shape; }
std::span<const RankId> Runtime::world_order() const { return parts_->attachment.world_order(); }
int Runtime::world_rank() const { return parts_->attachment.world_rank(); }
bool Runtime::ranks_spin() const {
  return parts_->attachment.facts().cores != shm::CoreSupply::kShort;
}
bool Runtime::reorders_grids() const { return parts_->attachment.facts().job.reorders_grids; }
Duration Runtime::round_trip() const { return parts_->attachment.agent().round_trip.load(); }
bool Runtime::has_failed() const { return parts_->engine.has_failed(); }
Runtime::Moment Runtime::moment_without_news() const {
  return parts_->engine.moment_without_news();
}

std::string Runtime::failure() const { return parts_->attachment.segment().failure_cause(); }

void Runtime::expect_other_threads() {
  // Another thread may hold the dynamic loader's lock while it waits for this one.
  if (shape().nodes > 1) link::guard_against_the_programs_openssl(/*must_load_nothing_later=*/true);
}

void Runtime::expect_calls_from_any_thread() {
  const std::lock_guard lock(parts_->engine.mutex());
  parts_->engine.publisher().expect_calls_from_any_thread();
}

os::Thread Runtime::start_background_thread(const char* name, std::function<void()> body) {
  // It is counted before it starts, or a caller that waits for it might be taken for blocked.
  const auto counted = std::make_shared<Engine::BackgroundThread>(parts_->engine);
  return start_library_thread(name, {SIGSEGV, SIGBUS},
                              cpus_for_moving_data(parts_->attachment.facts()),
                              [counted, body = std::move(body)] { counted->run(body); });
}

bool Runtime::finalize(const CallBalance& calls) {
  if (Call call(*this, "MPI_Finalize"); call.ok()) {
    call.endpoint().finalize();
    std::ignore =
        call.wait([&] { return call.endpoint().may_end(); });  // pass() tells of a failure
    parts_->attachment.board().call_balance.store(calls);
  }
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  parts_->attachment.note_whether_sigterm_is_expected(blocked);
  if (!parts_->pass(*this, shm::RankPhase::kFinalizing, parts_->attachment.agent().finalized)) {
    return false;
  }
  // Another launcher returns when the ranks have exited, and by then the agents must have too.
  if (parts_->attachment.agent_line()) {
    if (has_printed_to_a_dead_filter()) parts_->attachment.machine().has_lost_a_filter.store(true);
    parts_->watchdog->take_leave();
    if (has_failed()) return false;
  }
  parts_->progress_thread.reset();
  parts_->watchdog.reset();
  parts_->engine.close_connections();
  return true;
}

void Runtime::print_fatal_error(std::string_view error) const {
  sluice::print_fatal_error(parts_->attachment, error);
}

void Runtime::fail(std::string_view what) { parts_->engine.fail(what); }

void Runtime::abort(int exit_code, const std::string& what) {
  parts_->engine.abort(exit_code, what);
}

Runtime::Call::Call(Runtime& runtime, const char* name) : engine_(runtime.parts_->engine) {
  engine_.enter_call();
  engine_.publisher().on_call(name);
}

Runtime::Call::~Call() { engine_.leave_call(); }

Endpoint& Runtime::Call::endpoint() { return engine_.endpoint(); }
bool Runtime::Call::ok() const { return !engine_.has_failed(); }
bool Runtime::Call::wait(FunctionRef<bool()> done) {
  return wait(done, [] { return 1; });
}
bool Runtime::Call::wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing) {
  return engine_.wait(done, receives_missing);
}
bool Runtime::Call::test(FunctionRef<bool()> done) { return engine_.test(done); }
WaitClock& Runtime::Call::wait_clock() const { return engine_.wait_clock(); }
bool Runtime::Call::has_packet() const { return engine_.has_packet(); }
Runtime::Moment Runtime::Call::moment_of_rest() const { return engine_.moment_of_rest(); }
void Runtime::Call::catch_up(FunctionRef<bool()> has_enough) { engine_.catch_up(has_enough); }
void Runtime::Call::allow_batch() { engine_.allow_batch(); }

void Runtime::Call::start(Task& task) { engine_.start(task); }

}  // namespace sluice
