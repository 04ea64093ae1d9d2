// A keeper's ends of the standard streams that travel over its line. Each takes the place of the
// keeper's own, so that the agent and the forwarder work as they do on one machine.
#pragma once

#include "launch/control/streams.h"
#include "launch/process/pipe.h"
#include "os/clock.h"

namespace sluice::launch {

// Puts one end of a new pipe in the stream's place, and returns the other.
inline os::FileDescriptor divert(int stream) {
  Pipe pipe;
  const bool is_input = stream == STDIN_FILENO;
  os::checked(dup2((is_input ? pipe.reader : pipe.writer).get(), stream), "diverting a stream");
  return std::move(is_input ? pipe.writer : pipe.reader);
}

// Rank 0's input for one attempt. It tells the front how far rank 0 has got with the loan.
class BorrowedInput {
 public:
  BorrowedInput(os::EventLoop& loop, Line& line)
      : line_(line), receiver_(loop, STDIN_FILENO, divert(STDIN_FILENO), line) {}

  void on_data(const Message& body) {
    receiver_.on_data(body);
    filled_at_ = os::now();
  }

  // No event tells that a pipe has been read, so this returns when to call it again.
  Time report() {
    if (reported_ >= kLongestLoan) return kNever;
    const std::size_t read = receiver_.written() - bytes_in_pipe(STDIN_FILENO);
    if (read > reported_) line_.send(Word::kInputRead, reported_ = read);
    if (read == receiver_.written()) return kNever;
    return os::now() +
           std::max<Duration>((os::now() - filled_at_) / 4, std::chrono::milliseconds(1));
  }

 private:
  Line& line_;
  StreamReceiver receiver_;
  std::size_t reported_ = 0;
  Time filled_at_{};
};

}  // namespace sluice::launch
