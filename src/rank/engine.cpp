#include "rank/engine.h"

#include <fmt/format.h>
#include <sched.h>

#include <functional>

#include "os/clock.h"
#include "rank/last_words.h"
#include "rank/libfabric/libfabric_device.h"
#include "rank/spinning.h"

namespace sluice {
namespace {

constinit thread_local bool is_background_thread = false;

void sleep_until(Time deadline, os::Doorbell& bell, os::Doorbell::Ticket ticket) {
  if (deadline == kNever) return bell.sleep(ticket);
  bell.sleep(ticket, std::max(deadline - os::now(), Duration{}));
}

// A condition may act, as when it claims a message, so once it holds it is not run again. The
// caller must then be told, and before the mutex is released, since another thread could make it
// untrue.
class Latch {
 public:
  explicit Latch(FunctionRef<bool()> condition) : condition_(condition) {}
  bool operator()() const { return holds_ || (holds_ = condition_()); }
  bool has_held() const { return holds_; }

 private:
  FunctionRef<bool()> condition_;
  mutable bool holds_ = false;
};

}  // namespace

Engine::Engine(const Attachment& attachment)
    : attachment_(attachment),
      board_(attachment.board()),
      inbox_(attachment.inbox()),
      pool_(os::Mapping::private_memory(attachment.facts().job.pool_bytes)),
      send_area_(os::Mapping::private_memory(attachment.facts().job.send_limit_bytes)),
      port_(attachment),
      connections_(attachment),
      rdma_(open_rdma()),
      endpoint_({.self = attachment.rank(),
                 .ranks = attachment.facts().job.shape.ranks,
                 .recovery = attachment.facts().job.recovery,
                 .pool = pool_.bytes(),
                 .send_area = send_area_.bytes(),
                 .connections = &connections_,
                 .rdma = {rdma_.get(), attachment.facts().rdma_key},
                 .on_out_of_memory = [this] { on_out_of_memory(); }},
                port_) {}

Engine::~Engine() = default;

void Engine::BackgroundThread::run(FunctionRef<void()> body) {
  is_background_thread = true;
  body();
}

std::unique_ptr<libfabric::LibfabricDevice> Engine::open_rdma() const {
  try {
    return libfabric::LibfabricDevice::open_if_wanted(attachment_);
  } catch (const libfabric::Unusable& problem) {
    abort(1, problem.what());
  }
}

// The caller is about to return to the program or to sleep, so a watcher must look out for
// completions. After a failure the device is shut down instead, since the program then has all its
// buffers back.
void Engine::leave_rdma() {
  if (!rdma_) return;
  if (has_failed()) return rdma_->shut_down();
  if (rdma_->prepare_to_wait()) rdma_->watch();
}

void Engine::close_connections() {
  connections_.shut_down();
  port_.remote().close_socket();
  if (!rdma_) return;
  rdma_->shut_down();
  rdma_->end_thread();
}

void Engine::start(Task& task) {
  tasks_.start(task);
  publish_tasks();
}

void Engine::publish_tasks() {
  const bool has_tasks = tasks_.has_unfinished();
  if (board_.has_tasks.load() != has_tasks) board_.has_tasks.store(has_tasks);
}

bool Engine::wait(FunctionRef<bool()> done, FunctionRef<int()> receives_missing) try {
  const Latch is_done(done);
  const char* const call = publisher_.call();
  while (!has_failed()) {
    if (is_done()) {
      port_.stop_volunteering();
      return true;
    }
    publisher_.show_call(call);
    connections_.take_watch();
    if (progress(is_done)) continue;
    // Datagrams come in bursts, and within one there is no need to spin and poll for each.
    if (port_.remote().may_have_datagram() && read_socket(is_done)) continue;
    if (is_done.has_held()) continue;
    port_.volunteer_to_copy();
    port_.hurry_receivers();
    if (idle(receives_missing) && !has_failed()) read_socket(is_done);
  }
  return false;
} catch (const std::bad_alloc&) {
  on_out_of_memory();
}

bool Engine::test(FunctionRef<bool()> done) try {
  if (has_failed()) return false;
  const Latch is_done(done);
  if (is_done()) return true;
  if (progress(is_done) || read_socket(is_done) || is_done.has_held()) {
    return !has_failed() && is_done();
  }
  port_.hurry_receivers();
  if (attachment_.facts().cores == shm::CoreSupply::kForAll) return false;
  // The caller is likely to loop. If it kept the mutex while it gave up its core, the rank's other
  // threads would find the mutex taken almost whenever they ran.
  mutex_.unlock();
  sched_yield();
  mutex_.lock();
  return false;
} catch (const std::bad_alloc&) {
  on_out_of_memory();
}

void Engine::catch_up(FunctionRef<bool()> has_enough) try {
  progress(has_enough);
  if (!has_failed()) read_socket(has_enough);  // a task may have failed the job
} catch (const std::bad_alloc&) {
  on_out_of_memory();
}

void Engine::leave_call() try {
  // A message may as well stay in the inbox: if its receive comes soon, that saves it a copy.
  const auto can_wait = [&] {
    return !tasks_.has_unfinished() && inbox_.next_kind() == PacketKind::kMessage;
  };
  if (!has_failed()) {
    progress(can_wait);
    connections_.leave_watch();
  }
  leave_rdma();
  wake_other_waiters();
  keep_tasks_moving();
  // Releasing the mutex also orders this store before the load that follows.
  board_.is_in_call.store(mutex_.threads_in_calls() > 1, std::memory_order_relaxed);
  mutex_.leave();
  // Whoever asked for attention during the call left the progress thread asleep.
  if (board_.needs_attention.load()) board_.demand_attention();
} catch (const std::bad_alloc&) {
  on_out_of_memory();
}

void Engine::serve() try {
  if (has_failed()) return board_.needs_attention.store(false);
  on_progress_thread_ = true;
  progress([] { return false; });
  connections_.leave_watch();
  leave_rdma();
  on_progress_thread_ = false;
  keep_tasks_moving();
} catch (const std::bad_alloc&) {
  on_out_of_memory();
}

// While the program computes, a datagram can wait unless it may move a nonblocking collective on.
void Engine::keep_tasks_moving() {
  DatagramSocket* const socket = port_.remote().socket();
  if (socket && idle_threads_ == 0) socket->wake_on_datagram(tasks_.has_unfinished());
}

// Reads the inbox until has_enough(), and then sends what is due. If somebody has demanded
// attention it reads the whole inbox, since the urgent packet may be anywhere in it.
bool Engine::progress(FunctionRef<bool()> has_enough) {
  bool progressed = false;
  if (board_.needs_attention.load() && board_.needs_attention.exchange(false)) {
    const std::uint32_t recoveries = attachment_.segment().recoveries_of(attachment_.index());
    if (std::exchange(recoveries_seen_, recoveries) != recoveries) endpoint_.on_recovered();
    read_inbox([] { return false; });
    read_datagrams([] { return false; });
    port_.remote().on_attention();
    port_.wake_inbox_waiters();
    if (status_is_due_.load()) publish_status();
    progressed = true;
  } else {
    progressed = read_inbox(has_enough);
  }
  connections_.look();
  return send_what_is_due(progressed);
}

// Reading the shortcuts' socket takes a system call, so it is left until the inbox is empty.
bool Engine::read_socket(FunctionRef<bool()> has_enough) {
  return read_datagrams(has_enough) && send_what_is_due(true);
}

// Returns whether there has been progress, here or before.
bool Engine::send_what_is_due(bool progressed) {
  progressed |= pump();
  while (tasks_.has_unfinished() && tasks_.run(on_progress_thread_ || is_background_thread)) {
    if (has_failed()) return true;  // a task may have failed the job, and freed its requests
    pump();
    publish_tasks();
    progressed = true;
  }
  port_.remote().flush();
  if (progressed) {
    publish_pressure();
    wake_other_waiters();
  }
  return progressed;
}

bool Engine::pump() {
  try {
    return endpoint_.pump();
  } catch (const ProtocolViolation& violation) {
    abort(1, fmt::format("found that another rank broke the protocol: {}", violation.what()));
  }
}

// A nearly full pool is in more danger while the program computes, because a program that is in a
// call is probably about to free slots.
void Engine::publish_pressure() {
  const auto publish = [](auto& hint, auto value) {
    if (hint.load(std::memory_order_relaxed) != value) hint.store(value, std::memory_order_relaxed);
  };
  const PoolPressure pressure = endpoint_.pressure(on_progress_thread_);
  publish(board_.pool_pressure, pressure);
  publish(board_.nears_overflow, pressure != PoolPressure::kLow && on_progress_thread_);
}

bool Engine::read_inbox(FunctionRef<bool()> has_enough) {
  std::uint32_t packets = 0;
  for (; inbox_.has_packet() && !has_enough(); ++packets) {
    if (packets == shm::PacketRing::kCells) {  // a flood must not keep the replies from going out
      board_.needs_attention.store(true);
      break;
    }
    const std::optional<shm::PacketRing::Packet> packet = inbox_.front();
    if (!packet) [[unlikely]] {
      report_damage("its inbox");
      break;
    }
    const auto deliver = std::bind_front(&Endpoint::on_packet, &endpoint_);
    try {
      port_.is_local(packet->header.source)
          ? deliver(packet->header, packet->payload)
          : port_.remote().shortcuts().on_carried(packet->header, packet->payload, deliver);
    } catch (const ProtocolViolation& violation) {
      abort(1, fmt::format("found that rank {} broke the protocol: {}", packet->header.source,
                           violation.what()));
    }
    inbox_.pop(*packet);
  }
  if (packets > 0 && !inbox_.has_packet()) inbox_.rewind();
  return packets > 0;
}

bool Engine::read_datagrams(FunctionRef<bool()> has_enough) {
  try {
    return port_.remote().read_datagrams(has_enough,
                                         std::bind_front(&Endpoint::on_packet, &endpoint_));
  } catch (const ProtocolViolation& violation) {
    abort(1, fmt::format("was sent a datagram that broke the protocol: {}", violation.what()));
  }
}

void Engine::report_damage(std::string_view part) const {
  const std::string what = "found that " + shm::damage_to(part);
  if (!attachment_.has_agent()) abort(1, what);
  attachment_.report_abort(1, what);
}

void Engine::renew_hints() {
  if (has_failed() && !attachment_.machine().has_failed()) report_damage("the job's state");
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    board_.is_in_call.store(mutex_.threads_in_calls() > 0);
    publish_tasks();
    port_.renew_hints();
    // With no agent to audit it.
    if (!attachment_.has_agent() && attachment_.segment().is_damaged(inbox_)) {
      report_damage("its inbox");
    }
  }
  board_.needs_attention.store(true);
  board_.program_bell.ring_anyway();
  if (mutex_.threads_in_calls() == 0) board_.progress_bell.ring_anyway();
}

// Gives up the mutex, and spins or sleeps until there may be something new. It then takes the mutex
// again, and returns true if the new thing is a datagram.
bool Engine::idle(FunctionRef<int()> receives_missing) {
  const std::uint32_t progress_seen = progress_count_.load();
  const SocketConnections::Waiter waiter(connections_);
  const bool awaits_rdma = rdma_ && rdma_->prepare_to_wait();
  const auto has_news = [&] {
    return inbox_.has_packet() || board_.needs_attention.load() ||
           progress_count_.load() != progress_seen || has_failed() || waiter.has_news() ||
           (awaits_rdma && rdma_->has_news());
  };
  const bool shares_core = attachment_.facts().cores == shm::CoreSupply::kShort;
  // Each receive needs a packet of its own, but another thread may be waiting for just one. The
  // count is set under the mutex, so that a thread cannot raise it after another has lowered it.
  if (shares_core) board_.packets_awaited.store(idle_threads_ == 0 ? receives_missing() : 1);
  const Time deadline = endpoint_.deadline();
  DatagramSocket* const socket = port_.remote().socket();
  const auto sleep = [&] {
    if (socket) socket->wake_on_datagram(true);
    waiter.before_sleep();
    if (awaits_rdma) rdma_->watch();
    // Writers only ever lower the count. If it were not set again, it would wrap around in the end.
    if (!shares_core) board_.packets_awaited.store(1);
    const os::Doorbell::Ticket ticket = board_.program_bell.arm();
    if (!has_news()) sleep_until(deadline, board_.program_bell, ticket);
  };
  ++idle_threads_;
  ++unwoken_threads_;
  mutex().unlock();
  bool has_datagram = false;
  if (shares_core || is_background_thread) {
    sleep();
  } else {
    has_datagram = spin_then_sleep(attachment_, socket, has_news, sleep);
  }
  mutex().lock();
  if (progress_count_.load() == progress_seen) --unwoken_threads_;
  if (--idle_threads_ == 0 && socket) socket->wake_on_datagram(false);
  return has_datagram;
}

void Engine::publish_status() {
  status_is_due_.store(false);
  RankCounters counters = endpoint_.counters();
  counters.shortcut_packets = port_.remote().shortcuts().counters().packets;
  counters.shortcut_repeats = port_.remote().shortcuts().counters().repeats;
  board_.counters.store(counters);
  if (has_failed()) return;  // pending requests may be gone
  const Time now = os::now();
  const DatagramSocket* const socket = port_.remote().socket();
  // A signal handler can keep a woken thread from its finished request for any time.
  const bool has_unread_news =
      inbox_.has_packet() || board_.needs_attention.load() || unwoken_threads_ < idle_threads_;
  board_.status.store(
      {now, publisher_.status_from({.now = now,
                                    .endpoint = endpoint_.status(idle_threads_ > 0),
                                    .pool_peak_bytes = endpoint_.take_recent_pool_peak(),
                                    .waiting_threads = idle_threads_,
                                    .background_threads = background_threads_.load(),
                                    .socket_watchers = connections_.thread_count() +
                                                       (rdma_ ? rdma_->thread_count() : 0) +
                                                       (socket ? socket->thread_count() : 0),
                                    .is_in_call = mutex().threads_in_calls() > 0,
                                    .has_unread_news = has_unread_news})});
}

void Engine::wake_other_waiters() {
  if (idle_threads_ == 0) return;
  ++progress_count_;
  unwoken_threads_ = 0;
  board_.program_bell.ring();
}

void Engine::fail(std::string_view what) {
  if (!attachment_.has_agent()) abort(1, what);
  attachment_.report_abort(1, what);
  // The agent writes the cause, which the program may ask for as soon as its call has returned.
  while (!has_failed()) {
    const os::Doorbell::Ticket ticket = board_.program_bell.arm();
    if (!has_failed()) board_.program_bell.sleep(ticket, std::chrono::milliseconds(10));
  }
}

// A wait cannot return an error instead, since the endpoint may have requests on the caller's
// stack.
void Engine::on_out_of_memory() const { abort(1, "ran out of memory for its messages"); }

void Engine::abort(int exit_code, std::string_view what) const {
  static std::mutex one_thread_only;
  one_thread_only.lock();
  attachment_.report_abort(exit_code, what);
  see_abort_announced(attachment_, what);
  std::fflush(nullptr);  // last, since it waits for any thread that is blocked on a stream
  _exit(exit_code);
}

}  // namespace sluice
