#include "rank/last_words.h"

#include <fmt/format.h>

#include <cstdio>
#include <thread>

#include "base/function_ref.h"
#include "os/clock.h"
#include "os/fatal_line.h"

namespace sluice {
namespace {

// A rank speaks itself if the process that was to speak has not done so by then.
constexpr Duration kSpeakersHeadStart = std::chrono::seconds(5);

bool comes_true_in_time(FunctionRef<bool()> condition) {
  const Time deadline = os::now() + kSpeakersHeadStart;
  while (!condition()) {
    if (os::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

bool all_have_aborted(const shm::Segment& segment) {
  for (std::int32_t index = 0; index < segment.rank_count(); ++index) {
    if (segment.board(index).phase.load() != shm::RankPhase::kAborted) return false;
  }
  return true;
}

}  // namespace

void print_fatal_error(const Attachment& attachment, std::string_view error) {
  shm::MachineBoard& machine = attachment.machine();
  // A rank that stays silent waits for the line, since its exit may get the speaker killed.
  if (attachment.agent_line() && !machine.errors_claimed.add(error) &&
      comes_true_in_time([&] { return machine.errors_printed.contains(error); })) {
    return;
  }
  std::fputs(fmt::format("sluice: rank {}: {}\n", attachment.world_rank(), error).c_str(), stderr);
  std::fflush(stderr);
  machine.errors_printed.add(error);
}

void see_abort_announced(const Attachment& attachment, std::string_view what) {
  shm::MachineBoard& machine = attachment.machine();
  if (attachment.has_agent()) {
    // Another launcher may kill the agent when the machine's last rank exits, so that rank stays.
    // The others leave at once, since a launcher may take the first exit code for the job's.
    if (!attachment.agent_line() || !all_have_aborted(attachment.segment())) return;
    // The agent fails its ranks only when it has said what it has to say.
    if (comes_true_in_time([&] { return machine.has_failed(); })) return;
  }
  if (!machine.claim_announcement()) return;
  const std::string cause = fmt::format("rank {} {}", attachment.world_rank(), what);
  std::fprintf(stderr, "sluice: %s\n", os::fatal_line(cause).c_str());
}

}  // namespace sluice
