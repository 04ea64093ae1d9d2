#include "launch/allocation/lent_input.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "base/types.h"
#include "launch/output/line_sink.h"
#include "launch/output/srun_packets.h"
#include "launch/process/pipe.h"

namespace sluice::launch {
namespace {

// It fits the smallest pipe.
using Loan = std::array<char, 4 * kKiB>;
constexpr std::size_t kLongestLoan = sizeof(Loan);
constexpr int kUsualPipeBytes = 64 * kKiB;
constexpr Duration kLookEvery = std::chrono::milliseconds(20);

bool wait_for(int fd, short event, int milliseconds = -1) {
  pollfd wanted{.fd = fd, .events = event};
  while (poll(&wanted, 1, milliseconds) < 0 && errno == EINTR) continue;
  return wanted.revents != 0;
}

// Empty at the end, and errno then holds the error or 0. Whoever shares the file may have made it
// nonblocking.
std::string_view read_some(int fd, std::span<char> room) {
  while (true) {
    errno = 0;
    const ssize_t count = read(fd, room.data(), room.size());
    if (count >= 0) return {room.data(), static_cast<std::size_t>(count)};
    if (errno != EAGAIN && errno != EINTR) return {};
    wait_for(fd, POLLIN);
  }
}

// Returns 0, or the error with which the source has ended.
int copy_the_rest(int source, int pipe) {
  std::vector<char> room(kUsualPipeBytes);
  while (true) {
    const std::string_view text = read_some(source, room);
    if (text.empty()) return errno;
    if (write_all(pipe, text) != 0) return 0;
  }
}

std::size_t unread_input() {
  int bytes = 0;
  ioctl(STDIN_FILENO, FIONREAD, &bytes);
  return bytes;
}

mode_t kind_of_input() {
  struct stat input {};
  fstat(STDIN_FILENO, &input);
  return input.st_mode & S_IFMT;
}

// Waits for input, and returns a copy of its beginning. Empty if there is none to be had that way,
// and errno may then say why.
std::string_view peek_at_input(std::span<char> room) {
  wait_for(STDIN_FILENO, POLLIN);
  errno = 0;
  ssize_t count = 0;
  if (const mode_t kind = kind_of_input(); kind == S_IFREG) {
    count = pread(STDIN_FILENO, room.data(), room.size(), lseek(STDIN_FILENO, 0, SEEK_CUR));
  } else if (kind == S_IFSOCK) {
    count = recv(STDIN_FILENO, room.data(), room.size(), MSG_PEEK);
  } else if (const Pipe copy; tee(STDIN_FILENO, copy.writer.get(), room.size(), 0) > 0) {
    count = read(copy.reader.get(), room.data(), room.size());
  }
  return {room.data(), static_cast<std::size_t>(std::max<ssize_t>(count, 0))};
}

// It has room for a report on each byte of the loan.
const Pipe& tally() {
  static const Pipe pipe(O_NONBLOCK);
  return pipe;
}

}  // namespace

bool InputLender::can_lend() {
  const mode_t kind = kind_of_input();
  return kind == S_IFREG || kind == S_IFDIR || kind == S_IFIFO || kind == S_IFSOCK;
}

void InputLender::lend(const os::FileDescriptor& pipe) {
  Loan room;
  // A pipe may get its input a line at a time, so the loan may come in parts.
  while (lent_ < kLongestLoan) {
    const std::string_view part = peek_at_input(std::span(room).subspan(lent_));
    if (part.empty()) {
      if (errno == ECONNRESET || errno == ETIMEDOUT)
        note_error(errno);  // a socket says so only once
      break;
    }
    std::unique_lock lock(mutex_);
    lent_ += part.size();
    if (write_all(pipe.get(), part) != 0) return;
    changed_.wait(lock, [this] { return taken_ == lent_; });
  }
  note_error(copy_the_rest(STDIN_FILENO, pipe.get()));
}

// A job that wants no input may have a descriptor that is not for reading, or an unused socket.
void InputLender::note_error(int error) {
  if (error != 0 && error != EBADF && (lent_ > 0 || kind_of_input() != S_IFSOCK)) error_ = error;
}

void InputLender::on_read(std::size_t bytes_so_far) {
  const std::lock_guard lock(mutex_);
  const std::size_t taken = std::min(bytes_so_far, lent_);
  if (taken <= taken_) return;
  Loan room;
  // Another reader may have emptied a pipe that we share.
  if (wait_for(STDIN_FILENO, POLLIN, 0)) read_some(STDIN_FILENO, {room.data(), taken - taken_});
  taken_ = taken;
  changed_.notify_all();
}

void InputLender::on_tally_opened(std::string_view place) {
  const std::lock_guard lock(mutex_);
  tally_ = place;
}

std::optional<std::string> InputLender::awaited_tally() {
  const std::lock_guard lock(mutex_);
  return taken_ < lent_ ? tally_ : std::nullopt;
}

void InputBorrower::announce_tally() {
  const char* const node = std::getenv("SLURMD_NODENAME");
  const std::string place =
      fmt::format("{}={}/fd/{}", node ? node : "", getpid(), tally().reader.get());
  write_all(STDERR_FILENO, srun_packet(SrunPacket::kInputTally, place));
}

InputBorrower::InputBorrower(Reporter report) : report_(std::move(report)) {
  os::FileDescriptor source(os::checked(fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0), "copying input"));
  Pipe pipe;
  // A pipe of one page has room only when it is empty, so poll tells us when all has been read.
  os::checked(fcntl(pipe.writer.get(), F_SETPIPE_SZ, kLongestLoan), "sizing a pipe");
  os::checked(dup2(pipe.reader.get(), STDIN_FILENO), "replacing the input");
  std::thread(&InputBorrower::pass_on, this, std::move(source), std::move(pipe.writer)).detach();
  std::thread(&InputBorrower::report_each_part, this).detach();
}

void InputBorrower::pass_on(const os::FileDescriptor& source, const os::FileDescriptor& pipe) {
  Loan room;
  while (passed_on_ < kLongestLoan) {
    const std::string_view text = read_some(source.get(), {room.data(), kLongestLoan - passed_on_});
    if (text.empty()) return;
    {
      const std::lock_guard lock(mutex_);
      write_all(pipe.get(), text);  // it is empty, and we hold its other end
      passed_on_ += text.size();
    }
    // A sandbox's pipes may show room sooner.
    while (wait_for(pipe.get(), POLLOUT) && unread_input() > 0)
      std::this_thread::sleep_for(kLookEvery);
    const std::string copy = srun_packet(SrunPacket::kInputRead, std::to_string(read_so_far()));
    std::ignore = write(tally().writer.get(), copy.data(), copy.size());
    const std::lock_guard lock(mutex_);
    is_report_due_ = true;
    part_was_read_.notify_one();
  }
  fcntl(pipe.get(), F_SETPIPE_SZ, kUsualPipeBytes);
  copy_the_rest(source.get(), pipe.get());
}

std::size_t InputBorrower::read_so_far() {
  const std::lock_guard lock(mutex_);
  // Beyond the loan this is too low, but then the whole loan has been reported already.
  return passed_on_ - std::min(unread_input(), passed_on_);
}

// On a thread of its own, so that rank 0's input does not wait for a slow reader.
void InputBorrower::report_each_part() {
  while (true) {
    std::unique_lock lock(mutex_);
    part_was_read_.wait(lock, [this] { return std::exchange(is_report_due_, false); });
    lock.unlock();
    report();
  }
}

void InputBorrower::report() {
  if (const std::size_t read = read_so_far(); read > 0) report_(read);
}

}  // namespace sluice::launch
