#include "launch/allocation/srun_output.h"

#include <unistd.h>

#include "launch/output/forwarder.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

constexpr std::size_t kMostHeldBytes = 16 * kMiB;

}  // namespace

int SrunOutput::run(Backlog& backlog) {
  SrunPacketReader reader(std::bind_front(&SrunOutput::on_packet, this));
  while (const std::optional<std::string> bytes = backlog.take(release_at_)) {
    reader.take(*bytes);
    if (os::now() >= release_at_) release_held_text();
  }
  reader.finish();
  release_held_text();
  // A file server may report a full disk only when the file is closed.
  if (close(dup(destination_)) != 0) on_trouble_(errno);
  return goodbyes_;
}

void SrunOutput::on_packet(int machine, SrunPacket kind, std::string_view body) {
  if (kind == SrunPacket::kHello) return greetings_.add(body);
  if (kind == SrunPacket::kGoodbye) {
    ++goodbyes_;
  } else if (kind != SrunPacket::kText) {
    return;  // srun's parent has seen it as it arrived
  }
  if (machine == 0) {
    write(machine, body);
    const bool was_open = std::exchange(has_open_line_, !body.empty() && !body.ends_with('\n'));
    if (!has_open_line_) release_held_text();
    if (has_open_line_ && !was_open) holds_for_line_ = true;
  } else if (holds_for_line_) {
    held_.emplace_back(machine, body);
    release_at_ = std::min(release_at_, os::now() + kPromptTimeout);
    held_bytes_ += body.size();
    if (held_bytes_ > kMostHeldBytes) release_held_text();
  } else {
    write(machine, body);
  }
}

void SrunOutput::write(int machine, std::string_view text) {
  const auto author =
      static_cast<LineSink::Author>(destination_) << 32 | static_cast<std::uint32_t>(machine);
  if (const int error = sink_.write(destination_, author, text)) on_trouble_(error);
}

void SrunOutput::release_held_text() {
  for (const auto& [machine, text] : held_) write(machine, text);
  held_.clear();
  held_bytes_ = 0;
  holds_for_line_ = false;
  release_at_ = kNever;
}

}  // namespace sluice::launch
