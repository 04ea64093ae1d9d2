// Programs that stand still in a known state. observer.py holds what the job says against it.
#include <cstdio>

#include "lane.h"
#include "programs.h"
#include "record.h"

namespace audit {
namespace {

constexpr int kLength = 4000;  // sixteen slots exactly, with the header
constexpr int kMessages = 300;

// In pieces, which the launcher must put together before it lets another rank's through.
void print_lines() {
  for (int line = 0; line < 5; ++line) {
    std::printf("line %d %d ", world.rank, line);
    for (int piece = 0; piece < 20; ++piece) {
      std::fputs(std::string(1000, 'a' + world.rank).c_str(), stdout);
      std::fflush(stdout);
      sleep_for(0.0002);
    }
    std::puts("");
  }
}

}  // namespace

// For 8 ranks. Rank 0 stays outside MPI until the flag "go" is up, and ranks 1 and 2 flood it.
void run_tableau() {
  Lane lane("tableau", kLength);
  record_step(1);
  if (world.rank == 0) {
    await_flag("go", 50);
    for (int i = 0; i < 2 * kMessages + 1; ++i) lane.receive({});
    for (int to = 4; to < world.size; ++to) lane.send(to, 0, kLength);
  } else if (world.rank <= 2) {
    for (int i = 0; i < kMessages; ++i) lane.send(0, 0, kLength);
  } else if (world.rank == 3) {
    lane.send(0, 0, kLength, Mode::kSynchronous);
    lane.wait_for_all();
    record_fact("P1", "synchronous_send_waited", flag_is_up("go"), 1, 1);
  } else if (world.rank == 4) {
    while (!lane.poll_and_receive({0})) sleep_for(0.001);
  } else {
    lane.receive({0});
  }
  print_lines();
}

// Every rank sends to the next more than pool and send limit hold, before it receives.
void run_deadlock() {
  Lane lane("ring", kLength);
  record_step(1);
  for (int i = 0; i < kMessages; ++i) lane.send((world.rank + 1) % world.size, 0, kLength);
}

}  // namespace audit
