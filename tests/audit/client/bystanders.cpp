// Two teams that do not need each other. The workers overflow one another in every round, while the
// bystanders stream long and short messages round a ring. Whatever is done to the bystanders, the
// workers must go on. With two ranks on a machine, the last machine has no worker, and each of the
// others has one.
#include <vector>

#include "lane.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

enum Tag { kWork, kChaff, kLastChaff };

constexpr int kBurst = 8;
constexpr int kLongestResult = 64 * kKiB;
constexpr int kStreamed = 6 * kMiB;
constexpr double kLateSeconds = 0.01;
constexpr double kLongerThanAnEpisodeSeconds = 0.03;

bool is_worker(int rank) { return rank % 2 == 0 && rank < world.size - 2; }

std::vector<int> team(bool workers) {
  std::vector<int> ranks;
  for (int rank = 0; rank < world.size; ++rank) {
    if (is_worker(rank) == workers) ranks.push_back(rank);
  }
  return ranks;
}

bool agree_to_stop(MPI_Comm colleagues) {
  int stop = flag_is_up("stop");
  CHECKED(MPI_Allreduce, MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, colleagues);
  return stop;
}

void work(Lane& results, MPI_Comm colleagues) {
  const std::vector<int> workers = team(true);
  int bystanders_left = team(false).size();
  const auto receive_work = [&] {
    const int tag = results.receive({}).MPI_TAG;
    bystanders_left -= tag == kLastChaff;
    return tag == kWork;
  };
  for (int round = 1; !agree_to_stop(colleagues); ++round) {
    const int collector = workers[round % workers.size()];
    for (int i = 0; i < kBurst; ++i) {
      results.send(collector, kWork, kLongestResult / (1 + i % 3), Mode::kNonblocking);
    }
    if (world.rank == collector) {
      sleep_for(kLateSeconds);
      for (int left = kBurst * workers.size(); left > 0;) left -= receive_work();
      sleep_for(kLongerThanAnEpisodeSeconds);
    }
    results.wait_for_all();
    record("round %d", round);
  }
  while (bystanders_left > 0) receive_work();
}

void stand_by(Lane& stream, Lane& results, MPI_Comm colleagues, int chaff) {
  const std::vector<int> ring = team(false);
  int place = 0;
  MPI_Comm_rank(colleagues, &place);
  const int next = ring[(place + 2) % ring.size()];
  const int previous = ring[(place + ring.size() - 2) % ring.size()];
  std::vector<char> out(kStreamed);
  std::vector<char> in(kStreamed);
  while (!agree_to_stop(colleagues)) {
    for (const int worker : team(true)) {
      for (int i = 0; i < chaff; ++i) results.send(worker, kChaff, kLongestResult / (1 + i));
    }
    for (const int length : {100, kMiB, 200}) {
      stream.post({previous, MPI_ANY_TAG, length});
      stream.send(next, 0, length, Mode::kNonblocking);
    }
    stream.wait_for_all();
    // These are not recorded, so that most of the time is spent in the middle of a transfer.
    for (int i = 0; i < 4; ++i) {
      CHECKED(MPI_Sendrecv, out.data(), kStreamed, MPI_BYTE, next, 1, in.data(), kStreamed,
              MPI_BYTE, previous, 1, stream.communicator(), MPI_STATUS_IGNORE);
    }
  }
  for (const int worker : team(true)) results.send(worker, kLastChaff, kSmallestMessage);
}

void run(int chaff) {
  Lane results("results", kLongestResult);
  Lane stream("stream", 0);
  MPI_Comm colleagues;
  CHECKED(MPI_Comm_split, MPI_COMM_WORLD, is_worker(world.rank), world.rank, &colleagues);
  record_step(1);
  if (is_worker(world.rank)) return work(results, colleagues);
  stand_by(stream, results, colleagues, chaff);
}

}  // namespace

void run_bystanders() { run(0); }
void run_clogging_bystanders() { run(3); }

}  // namespace audit
