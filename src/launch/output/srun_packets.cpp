#include "launch/output/srun_packets.h"

#include <algorithm>
#include <charconv>

namespace sluice::launch {
namespace {

// It is followed by a packet's kind, by kEnd, or by the code of a byte.
constexpr char kEscape = '\x10';
constexpr char kEnd = '.';
constexpr std::string_view kEscapedBytes("\x10\n\0", 3);
constexpr std::string_view kCodes = "en0";

}  // namespace

std::string srun_packet(SrunPacket kind, std::string_view body) {
  std::string packet{kEscape, static_cast<char>(kind)};
  packet.reserve(body.size() + body.size() / 16);
  for (const char byte : body) {
    const auto* const escaped = std::ranges::find(kEscapedBytes, byte);
    if (escaped == kEscapedBytes.end()) {
      packet += byte;
    } else {
      packet += {kEscape, kCodes[escaped - kEscapedBytes.begin()]};
    }
  }
  packet += {kEscape, kEnd, '\n'};  // Slurm holds text back until a newline comes
  return packet;
}

void SrunPacketReader::take(std::string_view bytes) {
  for (std::size_t end; (end = bytes.find('\n')) != std::string_view::npos;) {
    unfinished_line_ += bytes.substr(0, end);
    bytes.remove_prefix(end + 1);
    take_line(unfinished_line_);
    unfinished_line_.clear();
  }
  unfinished_line_ += bytes;
}

void SrunPacketReader::finish() {
  if (!unfinished_line_.empty()) take("\n");
  for (auto& [number, machine] : machines_) {
    if (machine.kind == SrunPacket::kText && !machine.body.empty()) pass_on(number, machine);
  }
}

void SrunPacketReader::take_line(std::string_view line) {
  const char* const end = line.data() + line.size();
  const char* const label = line.data() + std::min(line.find_first_not_of(' '), line.size());
  int number = 0;
  const auto [rest, error] = std::from_chars(label, end, number);
  if (error != std::errc{} || !std::string_view(rest, end).starts_with(": ")) {
    return handler_(kSrunItself, SrunPacket::kText, std::string(line) + '\n');
  }
  Machine& machine = machines_[number];
  for (const char byte : std::string_view(rest + 2, end)) {
    if (machine.is_after_escape) {
      machine.is_after_escape = false;
      take_escaped(number, machine, byte);
    } else if (byte == kEscape) {
      machine.is_after_escape = true;
    } else {
      machine.body += byte;
    }
  }
  if (!machine.is_in_packet && !machine.body.empty()) {
    machine.body += '\n';
    pass_on(number, machine);
  }
}

void SrunPacketReader::take_escaped(int number, Machine& machine, char code) {
  if (const std::size_t index = kCodes.find(code); index != std::string_view::npos) {
    machine.body += kEscapedBytes[index];
    return;
  }
  // A writer that was killed leaves its packet without an end.
  if (code == kEnd || !machine.body.empty()) pass_on(number, machine);
  machine.is_in_packet = code != kEnd;
  if (machine.is_in_packet) machine.kind = static_cast<SrunPacket>(code);
}

void SrunPacketReader::pass_on(int number, Machine& machine) {
  handler_(number, machine.kind, machine.body);
  machine.kind = SrunPacket::kText;
  machine.body.clear();
  machine.body.shrink_to_fit();
}

}  // namespace sluice::launch
