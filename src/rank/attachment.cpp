#include "rank/attachment.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/desk_variable.h"
#include "os/agent_bell.h"
#include "os/ancestors.h"
#include "os/clock.h"
#include "os/process_state.h"
#include "os/resource_limits.h"
#include "os/thread.h"
#include "pmi/application_number.h"
#include "pmi/client.h"
#include "pmi/placement.h"
#include "rank/agents_clock.h"
#include "rank/hidden_launcher.h"
#include "rank/loose_binding.h"

namespace sluice {
namespace {

int number_in(const char* variable) {
  if (const std::optional<int> number = pmi::number_in(variable)) return *number;
  throw std::runtime_error(fmt::format("{} is not as `sluice run` set it", variable));
}

os::FileDescriptor inherited(const char* variable) {
  const int fd = number_in(variable);
  if (!os::is_marked_as_ours(fd)) {  // whatever has the number by now belongs to the program
    throw std::runtime_error(
        "a descriptor from `sluice run` was closed before MPI_Init; keep it open");
  }
  fcntl(fd, F_SETFD, FD_CLOEXEC);
  return os::FileDescriptor(fd);
}

Admission admission_by_sluice_run() {
  Admission admission{number_in(shm::kRankVariable), inherited(shm::kSegmentVariable),
                      inherited(shm::kAgentBellVariable)};
  if (const int desk = pmi::number_in(kDeskVariable).value_or(-1); os::is_marked_as_ours(desk))
    fcntl(desk, F_SETFD, FD_CLOEXEC);
  if (const char* order = std::getenv(pmi::kRankOrderVariable)) {
    char* mapping = nullptr;
    const auto ranks = static_cast<int>(std::strtol(order, &mapping, 10));
    admission.world_order = pmi::Placement(mapping, ranks).ids;
    admission.id = admission.world_order.at(admission.id);
  }
  return admission;
}

// The whole need is checked first. Otherwise the user would learn of it one mapping at a time.
shm::Segment map_segment(int fd) {
  constexpr std::size_t kThreads = 2;  // the watchdog and the progress thread
  os::require_address_space(shm::Segment::bytes_that_a_rank_maps(fd) +
                                kThreads * os::Thread::bytes_for(os::Thread::kUsualStack),
                            "this rank");
  shm::Segment segment(fd);
  if (os::is_address_space_limited()) segment.unmap_landing_area();  // only speed depends on it
  return segment;
}

}  // namespace

Attachment Attachment::from_environment() {
  const Launcher nearest = nearest_launcher();
  if (nearest == Launcher::kSluiceRun) {
    pmi::application_number = pmi::number_in(pmi::kApplicationVariable).value_or(0);
    return Attachment(admission_by_sluice_run());
  }
  // A comparison with MPICH would otherwise compare Sluice with itself.
  if (pmi::setting_in("SLUICE_LIBRARY") == "system") {
    throw std::runtime_error(
        "the system's MPI library was asked for, but the program has loaded Sluice; put MPICH's "
        "folder into LD_LIBRARY_PATH, or build the program with MPICH's mpicc");
  }
  if (auto admission = join_other_launcher(nearest)) return Attachment(std::move(*admission));
  if (os::has_inherited_shared_memory()) {  // running alone would give answers that look right
    throw std::runtime_error(
        "something between `sluice run` and the program has cleared the environment; keep the "
        "variables SLUICE_*");
  }
  refuse_to_run_alone_below_a_launcher();
  const shm::MachineFacts alone{.job = {.recovery = RecoveryScope::kLocal}};
  return Attachment({.segment = shm::Segment::create(alone)});
}

Attachment::Attachment(Admission admission)
    : segment_(map_segment(admission.segment.get())),
      index_(admission.id - segment_.first_rank()),
      agent_bell_(std::move(admission.agent_bell)),
      agent_line_(std::move(admission.agent_line)),
      world_order_(std::move(admission.world_order)),
      common_ancestor_(agent_line_ ? admission.launcher : facts().agent_pid) {
  segment_.make_agents_words_read_only();
  if (index_ < 0 || index_ >= segment_.rank_count()) {
    throw std::runtime_error(fmt::format("rank {} does not belong on this machine", rank()));
  }
  if (board().pid.load() == 0) board().pid_namespace = os::pid_namespace_of("self");
  if (board().pid.exchange(getpid()) != 0) {
    throw std::runtime_error(
        "each rank can run one MPI program only; use one `sluice run` for each");
  }
  board().maps_landing_area.store(!segment_.landing_area().empty());
  os::mark_as_rank(facts().agent_pid);
  // The library's threads, which start next, depend on all three.
  if (has_agent()) os::clock_lead = lead_over_agents_clock(*this);
  os::keep_threads_from_reserving_heaps();
  unbind_for_openmp(facts().bound_to);
}

int Attachment::world_rank() const {
  if (world_order_.empty()) return rank();
  return static_cast<int>(std::ranges::find(world_order_, rank()) - world_order_.begin());
}

bool Attachment::must_await_resume() const {
  if (!agent().is_stopped()) return false;
  board().awaits_resume.store(true);
  return agent().is_stopped();
}

void Attachment::wake_agent() const {
  Flag& asleep = machine().agent_asleep;
  if (!asleep.load() || !asleep.exchange(false) || ring_agent_bell()) return;
  owes_wakeup_.store(true);
  watchdog_bell_.ring();
}

bool Attachment::ring_agent_bell() const { return os::ring_agent_bell(agent_bell_.get()); }

void Attachment::pass_on_wakeup() const {
  if (owes_wakeup_.exchange(false)) ring_agent_bell();
}

std::vector<int> Attachment::descriptors() const {
  if (!has_agent()) return {};
  std::vector<int> descriptors{agent_bell_.get()};
  if (agent_line_)
    descriptors.insert(descriptors.end(), {agent_line_->descriptor(), agent_line_->tether()});
  return descriptors;
}

bool Attachment::has_lost_a_descriptor() const {
  return has_agent() &&
         (!agent_bell_.is_intact() || (agent_line_ && agent_line_->descriptor() < 0));
}

void Attachment::advance_to(shm::RankPhase phase) const {
  // An abort that another thread has reported stands.
  auto before = static_cast<shm::RankPhase>(static_cast<int>(phase) - 1);
  board().phase.compare_exchange(before, phase);
  tell_agent();
}

void Attachment::report_abort(int exit_code, std::string_view what) const {
  std::call_once(abort_reported_, [&] {
    board().abort_code = exit_code;
    board().abort_reason.assign(what);
    board().phase.store(shm::RankPhase::kAborted);
    tell_agent();
  });
}

void Attachment::tell_agent() const {
  machine().has_news.store(true);
  wake_agent();
}

// Where ranks share cores, a writer that waits for room costs two more switches of a core.
void Attachment::ask_for_inbox_watch() const {
  if (!has_agent() || facts().cores == shm::CoreSupply::kShort) return;
  if (!machine().wants_inbox_watch.exchange(true)) tell_agent();
}

void Attachment::beat() const { board().heartbeat.store(os::now(), std::memory_order_relaxed); }

void Attachment::note_whether_sigterm_is_expected(const sigset_t& blocked) const {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  const bool is_caught = action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN;
  if (is_caught || sigismember(&blocked, SIGTERM) == 1) machine().expects_sigterm.store(true);
}

}  // namespace sluice
