// How a machine's output crosses srun, when `sluice run` has spread itself over an allocation.
//
// srun cuts output into pieces of 1 KiB and mixes the pieces of different machines. With --label it
// makes a line of each piece, which begins with its machine's number; but nothing shows whether
// that line's end is the program's or srun's. So a machine wraps all that it writes at once in a
// packet, inside which no newline means anything. Lines outside packets, such as srun's own or an
// error before the job, pass as they are.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/types.h"

namespace sluice::launch {

enum class SrunPacket : char {
  kText = 'T',
  kHello = 'H',    // "NODE=PID": the process that now takes signals for this machine
  kGoodbye = 'G',  // nothing of this stream was lost on the way, if this arrives
  // These five are sent on standard error alone.
  kPulse = 'P',       // the machine's `sluice run` is not frozen
  kFailure = 'F',     // the exit code, other than 0, with which it is about to end
  kReport = 'R',      // for a descriptor of the parent's, once all machines have ended
  kInputRead = 'I',   // how many bytes rank 0 has read; see allocation/lent_input.h
  kInputTally = 'C',  // "NODE=PID/fd/N": the pipe that has a copy of each of those reports
};

inline constexpr Duration kSrunPulseInterval = std::chrono::seconds(2);

std::string srun_packet(SrunPacket kind, std::string_view body);

// Reads one of the two streams of `srun --label`.
class SrunPacketReader {
 public:
  static constexpr int kSrunItself = -1;
  using Handler = std::function<void(int machine, SrunPacket kind, std::string_view body)>;

  explicit SrunPacketReader(Handler handler) : handler_(std::move(handler)) {}

  void take(std::string_view bytes);
  // At the stream's end, passes on the text of packets that were cut short.
  void finish();

 private:
  struct Machine {
    bool is_in_packet = false;
    bool is_after_escape = false;
    SrunPacket kind = SrunPacket::kText;
    std::string body;
  };

  void take_line(std::string_view line);
  void take_escaped(int number, Machine& machine, char code);
  void pass_on(int number, Machine& machine);

  const Handler handler_;
  std::string unfinished_line_;
  std::map<int, Machine> machines_;
};

}  // namespace sluice::launch
