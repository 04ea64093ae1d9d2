#include "main_job/bystanders.h"

#include <algorithm>
#include <chrono>
#include <thread>

#include "main_job/traffic.h"

namespace bench {
namespace {

// Without a rest the game would take two cores from the job that it is watching.
constexpr std::chrono::microseconds kRest{500};
constexpr std::int64_t kGameOver = -1;

void check_ball(std::int64_t ball, std::int64_t expected) {
  if (ball != expected) wrong_answer("a bystander got ball {} instead of {}", ball, expected);
}

class StallTimer {
 public:
  void ball_arrived() {
    const double now = MPI_Wtime();
    if (started_) longest_ = std::max(longest_, now - last_);
    started_ = true;
    last_ = now;
  }
  [[nodiscard]] double longest() const { return longest_; }

 private:
  bool started_ = false;
  double last_ = 0;
  double longest_ = 0;
};

}  // namespace

void Bystanders::start() const { MPI_Send(nullptr, 0, MPI_BYTE, server_, kStartTag, world_.comm); }

void Bystanders::stop() const { MPI_Send(nullptr, 0, MPI_BYTE, server_, kStopTag, world_.comm); }

double Bystanders::play() const { return world_.rank == server_ ? serve() : return_balls(); }

double Bystanders::serve() const {
  MPI_Recv(nullptr, 0, MPI_BYTE, 0, kStartTag, world_.comm, MPI_STATUS_IGNORE);
  MPI_Request stop_request = MPI_REQUEST_NULL;
  MPI_Irecv(nullptr, 0, MPI_BYTE, 0, kStopTag, world_.comm, &stop_request);

  StallTimer timer;
  timer.ball_arrived();
  int stopped = 0;
  for (std::int64_t ball = 0; stopped == 0; ++ball) {
    std::int64_t returned = kGameOver;
    MPI_Sendrecv(&ball, 1, MPI_INT64_T, returner_, kPingTag, &returned, 1, MPI_INT64_T, returner_,
                 kPingTag, world_.comm, MPI_STATUS_IGNORE);
    check_ball(returned, ball);
    timer.ball_arrived();
    std::this_thread::sleep_for(kRest);
    MPI_Test(&stop_request, &stopped, MPI_STATUS_IGNORE);
  }
  MPI_Send(&kGameOver, 1, MPI_INT64_T, returner_, kPingTag, world_.comm);
  return timer.longest();
}

double Bystanders::return_balls() const {
  StallTimer timer;
  for (std::int64_t expected = 0;; ++expected) {
    std::int64_t ball = 0;
    MPI_Recv(&ball, 1, MPI_INT64_T, server_, kPingTag, world_.comm, MPI_STATUS_IGNORE);
    timer.ball_arrived();
    if (ball == kGameOver) return timer.longest();
    check_ball(ball, expected);
    MPI_Send(&ball, 1, MPI_INT64_T, server_, kPingTag, world_.comm);
  }
}

}  // namespace bench
