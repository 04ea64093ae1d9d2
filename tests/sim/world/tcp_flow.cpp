#include "world/tcp_flow.h"

#include "base/mark.h"
#include "world/world.h"

namespace sluice::sim {
namespace {

constexpr std::size_t kSegmentBytes = kFullPacketBytes - kPacketHeaderBytes;
constexpr int kDuplicatesThatShowALoss = 3;
constexpr Duration kLongestTimeout = 120s;

}  // namespace

TcpFlow::TcpFlow(World& world, Bottleneck::Path path, Duration handshake_round_trip,
                 std::function<void(std::size_t)> on_arrival)
    : world_(world),
      path_(path),
      on_arrival_(std::move(on_arrival)),
      round_trip_(handshake_round_trip),
      variation_(handshake_round_trip / 2) {}

void TcpFlow::write(std::size_t bytes) {
  written_ += bytes;
  fill_window();
}

void TcpFlow::discard() {
  first_ = next_to_send_ = next_to_receive_ = end();
  segments_.clear();
  written_ = segmented_ = acknowledged_;
  timeouts_ = 0;
  end_repair();
  restart_timer();
}

void TcpFlow::fill_window() {
  while (next_to_send_ < first_ + static_cast<Number>(window_)) {
    if (next_to_send_ == end()) {
      if (segmented_ == written_) break;
      segments_.push_back({std::min<std::size_t>(kSegmentBytes, written_ - segmented_)});
      segmented_ += segments_.back().bytes;
    }
    send(next_to_send_++);
  }
  if (timeout_at_ == kForever) restart_timer();
}

void TcpFlow::send(Number number) {
  launch(path_.first, path_.second, segments_[number - first_].bytes,
         [this, number, now = world_.timeline.now()] { on_segment(number, now); });
}

void TcpFlow::launch(NodeId from, NodeId to, std::size_t bytes, std::function<void()> on_arrival) {
  if (world_.network.drops(from, to, bytes)) return;
  Bottleneck& bottleneck = world_.bottleneck;
  if (const auto delay = bottleneck.admit(from, bytes, is_a_links_ && bottleneck.spares(path_))) {
    return world_.timeline.after(*delay, std::move(on_arrival));
  }
  if (is_a_links_) bottleneck.on_link_loss(path_);
  if (!std::exchange(repair_end_, end())) bottleneck.begin_repair();
}

void TcpFlow::on_segment(Number number, Instant sent_at) {
  last_segment_ = world_.timeline.now();
  if (number < first_) return;
  segments_[number - first_].has_arrived = true;
  std::size_t bytes = 0;
  while (next_to_receive_ < end() && segments_[next_to_receive_ - first_].has_arrived) {
    bytes += segments_[next_to_receive_++ - first_].bytes;
  }
  launch(path_.second, path_.first, 0,
         [this, expected = next_to_receive_, sent_at] { on_acknowledgement(expected, sent_at); });
  if (bytes > 0) on_arrival_(bytes);
}

void TcpFlow::on_acknowledgement(Number expected, Instant sent_at) {
  last_acknowledgement_ = world_.timeline.now();
  if (expected < first_ || segments_.empty()) return;
  if (expected == first_) return on_duplicate_acknowledgement();
  measure(world_.timeline.now() - sent_at);
  const bool was_window_used = 2.0 * static_cast<double>(next_to_send_ - first_) >= window_;
  for (; first_ < expected; ++first_) {
    acknowledged_ += segments_.front().bytes;
    segments_.pop_front();
    if (was_window_used) window_ += window_ < slow_start_until_ ? 1 : 1 / window_;
  }
  next_to_send_ = std::max(next_to_send_, first_);
  duplicates_ = timeouts_ = 0;
  if (is_a_links_ && acknowledged_ >= kMoreThanAHandshakeBytes) {
    world_.bottleneck.on_link_progress(path_);
  }
  if (repair_end_ <= first_) end_repair();
  if (first_ < recovery_end_) send(first_);  // the next gap of the same window
  restart_timer();
  fill_window();
}

void TcpFlow::on_duplicate_acknowledgement() {
  if (++duplicates_ != kDuplicatesThatShowALoss || first_ < recovery_end_) return;
  SLUICE_MARK("sim: TCP resent a segment without a timeout");
  window_ = slow_start_until_ = std::max(2.0, window_ / 2);
  recovery_end_ = end();
  send(first_);
}

void TcpFlow::measure(Duration round_trip) {
  variation_ += (std::chrono::abs(round_trip - round_trip_) - variation_) / 4;
  round_trip_ += (round_trip - round_trip_) / 8;
}

void TcpFlow::restart_timer() {
  timeout_at_ = kForever;
  if (segments_.empty()) return;
  const Duration first_timeout =
      round_trip_ + std::max(4 * variation_, world_.scenario.racks.least_timeout);
  const Duration timeout = first_timeout * (1 << std::min(timeouts_, 16));
  timeout_at_ = world_.timeline.now() + std::min(timeout, kLongestTimeout);
  await_timer();
}

// Each acknowledgement moves the timeout, so an event that has become too early just waits on.
void TcpFlow::await_timer() {
  if (timeout_at_ >= timer_event_at_) return;
  timer_event_at_ = timeout_at_;
  world_.timeline.at(timer_event_at_, [this, due = timer_event_at_] {
    if (due != timer_event_at_) return;
    timer_event_at_ = kForever;
    timeout_at_ <= due ? on_timeout() : await_timer();
  });
}

void TcpFlow::on_timeout() {
  SIM_TRACE(world_.timeline, "TCP from machine {} to {} times out, with {} bytes to go",
            path_.first, path_.second, backlog_bytes());
  if (timeouts_++ == 0) slow_start_until_ = std::max(2.0, window_ / 2);
  window_ = 1;
  next_to_send_ = first_;
  recovery_end_ = 0;
  duplicates_ = 0;
  restart_timer();
  fill_window();
}

void TcpFlow::end_repair() {
  if (std::exchange(repair_end_, std::nullopt)) world_.bottleneck.end_repair();
}

}  // namespace sluice::sim
