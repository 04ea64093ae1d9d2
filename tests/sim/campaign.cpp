#include "campaign.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/mark.h"
#include "run_seed.h"

namespace sluice::sim {
namespace {

constexpr unsigned kMostWorkers = 256;
constexpr unsigned kSecondsPerSeed = 120;  // then it is taken for an endless loop

// In memory that all workers share.
struct Board {
  using Counter = std::atomic<std::uint64_t>;
  Counter claimed, seeds, failures, events, messages, recoveries;
  std::array<Counter, kMostWorkers> current_seed;
  std::array<Counter, 1024> seeds_by_mark;
};

void report_failure(Board& board, std::uint64_t seed, std::string_view what) {
  ++board.failures;
  fmt::print("seed {}: {}\n", seed, what);
  std::fflush(stdout);
}

void run_and_record(const Campaign& campaign, Board& board, std::uint64_t seed) {
  for (Mark* mark : all_marks()) mark->hits = 0;
  SeedResult result = run_seed(seed, false);
  if (seed % campaign.replay_every == 0 && run_seed(seed, false).digest != result.digest) {
    result.violation = "its replay was a different run";
  }
  if (!result.violation.empty()) report_failure(board, seed, result.violation);
  board.events += result.events;
  board.messages += result.messages;
  board.recoveries += result.recoveries;
  for (std::size_t i = 0; i < all_marks().size(); ++i) {
    if (all_marks()[i]->hits > 0) ++board.seeds_by_mark[i];
  }
}

pid_t start_worker(const Campaign& campaign, Board& board, unsigned worker) {
  std::fflush(stdout);
  const pid_t process = fork();
  SLUICE_CHECK(process >= 0);
  if (process > 0) return process;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (board.failures < campaign.most_failures) {
    const std::uint64_t index = board.claimed++;
    if (index >= campaign.seeds) break;
    ++board.seeds;
    board.current_seed[worker] = campaign.first_seed + index;
    alarm(kSecondsPerSeed);
    run_and_record(campaign, board, campaign.first_seed + index);
  }
  _exit(0);
}

}  // namespace

Tally run_campaign(const Campaign& campaign) {
  void* memory =
      mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  SLUICE_CHECK(memory != MAP_FAILED);
  Board& board = *new (memory) Board{};
  SLUICE_CHECK(all_marks().size() <= board.seeds_by_mark.size());

  std::map<pid_t, unsigned> workers;
  for (unsigned worker = 0; worker < std::min(campaign.workers, kMostWorkers); ++worker) {
    workers[start_worker(campaign, board, worker)] = worker;
  }
  while (!workers.empty()) {
    int status = 0;
    const auto ended = workers.extract(wait(&status));
    if (ended.empty() || status == 0) continue;
    report_failure(board, board.current_seed[ended.mapped()],
                   WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the process ended");
    workers[start_worker(campaign, board, ended.mapped())] = ended.mapped();
  }

  Tally tally{board.seeds, board.failures, board.events, board.messages, board.recoveries};
  for (std::size_t i = 0; i < all_marks().size(); ++i) {
    tally.seeds_by_mark[all_marks()[i]->name] = board.seeds_by_mark[i];
  }
  munmap(memory, sizeof(Board));
  return tally;
}

}  // namespace sluice::sim
