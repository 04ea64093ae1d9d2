#include "launch/output/forwarder.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <unordered_map>

#include "launch/process/file_limit.h"
#include "os/event_loop.h"
#include "os/exit_status.h"
#include "os/local_socket.h"

namespace sluice::launch {
namespace {

constexpr std::size_t kSpareDescriptors = 16;

class Forwarder {
 public:
  Forwarder(os::FileDescriptor intake, LineSink& output, LineSink& error)
      : intake_(std::move(intake)), output_(output), error_(error) {
    loop_.add(intake_.get(), EPOLLIN, [this](std::uint32_t) { take_pipes(); });
  }

  // Returns nothing, except in a forked successor: there it returns the intake.
  os::FileDescriptor run() {
    while (intake_ || !streams_.empty()) {
      loop_.run_once(kNever);
      if (intake_ && is_full()) {
        loop_.remove(intake_.get());
        if (os::checked(fork(), "making a process") == 0) {
          prctl(PR_SET_PDEATHSIG, SIGKILL);
          return std::move(intake_);
        }
        intake_ = {};
      }
    }
    // Our exit must stand for the successor's exit too.
    if (int status = 0; wait(&status) > 0 && status != 0) {
      throw std::runtime_error("a process that forwards it " + os::describe_exit(status));
    }
    // A file server may report a full disk only when the file is closed.
    for (const int fd : {STDOUT_FILENO, STDERR_FILENO}) {
      os::checked(close(dup(fd)), "closing the file");
    }
    return {};
  }

 private:
  struct Stream {
    os::FileDescriptor pipe;
    int destination;
    LineSink::Author author;
    std::string unfinished;
  };

  // The hard limit on open files may be lower than two for each rank.
  bool is_full() const { return streams_.size() + kSpareDescriptors > file_limit_; }

  void take_pipes() {
    while (!is_full() && os::wait_for_input(intake_.get(), Time{})) {
      std::vector<os::FileDescriptor> pipes = os::receive_descriptors(intake_.get());
      if (pipes.empty()) {
        loop_.remove(intake_.get());
        intake_ = {};
        return;
      }
      add_stream(pipes.at(0).release(), STDOUT_FILENO);
      add_stream(pipes.at(1).release(), STDERR_FILENO);
    }
  }

  void add_stream(int pipe, int destination) {
    Stream& stream = streams_[pipe] = {os::FileDescriptor(pipe), destination, ++last_author_};
    loop_.add(pipe, EPOLLIN, [this, &stream](std::uint32_t) { copy_from(stream); });
  }

  void copy_from(Stream& stream) {
    const int pipe = stream.pipe.get();
    const ssize_t count = read(pipe, chunk_.data(), chunk_.size());
    if (count <= 0) {
      flush(stream);
      loop_.remove(pipe);
      streams_.erase(pipe);
      return;
    }
    const std::string_view text(chunk_.data(), count);
    const std::size_t whole_lines = text.rfind('\n') + 1;  // 0 if there is none
    if (whole_lines > 0) {
      stream.unfinished += text.substr(0, whole_lines);
      flush(stream);
    }
    stream.unfinished += text.substr(whole_lines);
    if (stream.unfinished.size() > kLongestLine) flush(stream);
  }

  void flush(Stream& stream) {
    LineSink& sink = stream.destination == STDOUT_FILENO ? output_ : error_;
    const int error =
        sink.write(stream.destination, stream.author, std::exchange(stream.unfinished, {}));
    stream.unfinished.shrink_to_fit();
    if (error != 0 && !std::exchange(has_warned_, true)) {
      error_.write(
          STDERR_FILENO, ++last_author_,
          fmt::format("sluice: the ranks' output is being lost: {}\n", std::strerror(error)));
    }
  }

  os::EventLoop loop_;
  os::FileDescriptor intake_;
  LineSink& output_;
  LineSink& error_;
  const std::size_t file_limit_ = raise_file_limit();
  LineSink::Author last_author_ = static_cast<LineSink::Author>(getpid()) << 32;
  bool has_warned_ = false;
  std::unordered_map<int, Stream> streams_;
  std::array<char, 64 * kKiB> chunk_;
};

}  // namespace

void forward_output(os::FileDescriptor intake, LineSink& output, LineSink& error) {
  while (intake) intake = Forwarder(std::move(intake), output, error).run();
}

bool send_to_forwarder(int intake, const RankStreams& streams) {
  const std::array pipes{streams.output.reader.get(), streams.error.reader.get()};
  if (os::send_descriptors(intake, pipes)) return true;
  if (errno == EAGAIN || errno == ETOOMANYREFS) return false;
  throw std::system_error(errno, std::generic_category(), "reaching the output process");
}

}  // namespace sluice::launch
