#include "launch/output/line_sink.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

namespace sluice::launch {

int write_all(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(fd, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {  // whoever shares the file made it nonblocking
      pollfd room{.fd = fd, .events = POLLOUT};
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

bool output_and_error_are_one_file() {
  struct stat output {};
  struct stat error {};
  fstat(STDOUT_FILENO, &output);
  fstat(STDERR_FILENO, &error);
  return output.st_dev == error.st_dev && output.st_ino == error.st_ino;
}

LineSink::LineSink() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex_, &attributes);
  pthread_mutexattr_destroy(&attributes);
}

int LineSink::write(int fd, Author author, std::string_view text, std::string_view resumption) {
  if (text.empty()) return 0;
  if (pthread_mutex_lock(&mutex_) == EOWNERDEAD) pthread_mutex_consistent(&mutex_);
  int error = unfinished_by_ != 0 && unfinished_by_ != author ? write_all(fd, "\n") : 0;
  const bool is_still_open = unfinished_by_ == author;
  unfinished_by_ = author;  // in case we are killed part of the way
  if (error == 0 && !is_still_open) error = write_all(fd, resumption);
  if (error == 0) error = write_all(fd, text);
  if (text.back() == '\n') unfinished_by_ = 0;
  if (error != 0) {
    has_lost_text_ = true;
    unfinished_by_ = ~Author{};  // nobody may go on with what has been written of the line
  }
  pthread_mutex_unlock(&mutex_);
  return error;
}

}  // namespace sluice::launch
