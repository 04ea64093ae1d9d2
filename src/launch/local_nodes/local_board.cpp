#include "launch/local_nodes/local_board.h"

#include <poll.h>
#include <sodium.h>
#include <sys/epoll.h>

#include <climits>

#include "launch/run_options.h"

namespace sluice::launch {

LocalBoard::Note LocalBoard::Note::of(const JobFailure& failure) {
  Note note{.exit_code = failure.exit_code};
  failure.cause.copy(note.cause, kMaxCauseBytes);
  return note;
}

LocalBoard::LocalBoard(std::int32_t nodes) : addresses_(nodes), ended_(nodes) {
  randombytes_buf(key_.data(), key_.size());
}

void LocalBoard::start() {
  notices_[0].started = true;
  start_.writer = {};
}

void LocalBoard::watch_failures(os::EventLoop& loop, Handler handler) {
  loop.add(failures_.reader.get(), EPOLLIN, [this, handler = std::move(handler)](std::uint32_t) {
    Note note;
    while (read(failures_.reader.get(), &note, sizeof note) == sizeof note) handler(note.failure());
  });
}

void LocalBoard::raise_alarm(const JobFailure& why) {
  notices_[0].alarm = Note::of(why);
  alarm_.writer = {};
}

bool LocalBoard::wait_for_start() {
  // The launcher's own ends must be the last ones open. The start is closed last, so that no agent
  // runs before all have let go of the others.
  alarm_.writer = {};
  failures_.reader = {};
  start_.writer = {};
  char nothing;
  while (read(start_.reader.get(), &nothing, 1) < 0 && errno == EINTR) continue;
  start_.reader = {};
  return notices_[0].started;
}

void LocalBoard::watch_alarm(os::EventLoop& loop, Handler handler) {
  loop.add(alarm_.reader.get(), EPOLLIN,
           [this, &loop, handler = std::move(handler)](std::uint32_t) {
             loop.remove(alarm_.reader.get());
             const Note& note = notices_[0].alarm;
             handler(note.exit_code != 0 ? note.failure()
                                         : JobFailure{0, kExitFailure, "the launcher died"});
           });
}

bool LocalBoard::launcher_is_alive() const {
  pollfd alarm{.fd = alarm_.reader.get()};
  return notices_[0].alarm.exit_code != 0 || poll(&alarm, 1, 0) == 0;
}

void LocalBoard::post_ending_cause(const std::string& cause) {
  if (!notices_[0].has_ending.exchange(true)) notices_[0].ending = Note::of({.cause = cause});
}

void LocalBoard::post_failure(const JobFailure& failure) {
  static_assert(sizeof(Note) <= PIPE_BUF, "agents' notes must not mix");
  const Note note = Note::of(failure);
  // Only the first failure counts, so a full pipe loses nothing.
  [[maybe_unused]] const ssize_t written = write(failures_.writer.get(), &note, sizeof note);
}

}  // namespace sluice::launch
