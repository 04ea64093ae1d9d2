#include "stopwatch/rally.h"

#include <algorithm>

namespace bench {
namespace {

constexpr double kShortestGapTurns = 5;
constexpr int kBallTag = 0;
constexpr int kLogTag = 1;

}  // namespace

// Both begin as if they had sent the ball before their first, and the first rank has its answer.
Rally::Rally(const Group& pair, double turn_ms)
    : pair_(pair), turn_ms_(turn_ms), out_{pair.rank - 2, 0} {
  if (pair_.rank == 0) {
    in_.number = -1;
  } else {
    MPI_Irecv(&in_, sizeof in_, MPI_BYTE, 0, kBallTag, pair_.comm, &receive_);
  }
}

void Rally::take_turn(bool is_last) {
  const double begin = now_ms();
  int has_ball = 0;
  MPI_Test(&receive_, &has_ball, MPI_STATUS_IGNORE);
  if (has_ball != 0) hit(is_last);
  const double end = now_ms();
  turns_.push_back({{begin, end}, out_.number});
  sleep_until(end + turn_ms_);
}

// The second rank returns the last ball too, so that the first keeps taking turns until then.
void Rally::hit(bool is_last) {
  if (in_.number != out_.number + 1) {
    wrong_answer("ball {} came in place of ball {}", in_.number, out_.number + 1);
  }
  MPI_Wait(&send_, MPI_STATUS_IGNORE);
  is_over_ = in_.is_last != 0;
  out_ = {in_.number + 1, is_last || is_over_ ? 1 : 0};
  if (is_over_ && pair_.rank == 0) return;
  const int other = 1 - pair_.rank;
  if (!is_over_) MPI_Irecv(&in_, sizeof in_, MPI_BYTE, other, kBallTag, pair_.comm, &receive_);
  MPI_Isend(&out_, sizeof out_, MPI_BYTE, other, kBallTag, pair_.comm, &send_);
}

std::vector<Gap> Rally::finish() {
  MPI_Wait(&send_, MPI_STATUS_IGNORE);
  if (pair_.rank == 1) {  // a synchronous send, so that the log takes no room in a small pool
    MPI_Ssend(turns_.data(), static_cast<int>(turns_.size() * sizeof(Turn)), MPI_BYTE, 0, kLogTag,
              pair_.comm);
    return {};
  }
  MPI_Status status;
  MPI_Probe(1, kLogTag, pair_.comm, &status);
  std::vector<Turn> others(bytes_received(status) / sizeof(Turn));
  MPI_Recv(others.data(), static_cast<int>(bytes_received(status)), MPI_BYTE, 1, kLogTag,
           pair_.comm, MPI_STATUS_IGNORE);
  std::vector<Gap> gaps;
  add_gaps(turns_, others, gaps);
  add_gaps(others, turns_, gaps);
  return gaps;
}

void Rally::add_gaps(const std::vector<Turn>& sender, const std::vector<Turn>& receiver,
                     std::vector<Gap>& gaps) const {
  for (auto first = sender.begin(); first != sender.end();) {
    const std::int64_t ball = first->last_sent;
    const auto next = std::ranges::upper_bound(sender, ball, {}, &Turn::last_sent);
    const auto receipt = std::ranges::upper_bound(receiver, ball, {}, &Turn::last_sent);
    if (ball >= 0 && receipt != receiver.end()) {
      Gap gap{.whole = {first->time.begin, receipt->time.end}, .proven = std::nullopt};
      const double last_vain_poll = receipt == receiver.begin() ? 0 : (receipt - 1)->time.begin;
      for (auto turn = first; turn != next && turn->time.end < last_vain_poll; ++turn) {
        gap.proven = Span{first->time.end, turn->time.begin};
      }
      if (gap.proven || gap.whole.length() > kShortestGapTurns * turn_ms_) gaps.push_back(gap);
    }
    first = next;
  }
}

}  // namespace bench
