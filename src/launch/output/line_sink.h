// Our standard output or error, as a place where several processes write whole lines.
#pragma once

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <string_view>

namespace sluice::launch {

// Blocks while the reader is slow. Returns 0 or the error.
int write_all(int fd, std::string_view text);

// Whether our standard output and error must share a sink.
bool output_and_error_are_one_file();

// Lives in shared memory. Two descriptors for one file must share one sink.
class LineSink {
 public:
  using Author = std::uint64_t;  // not 0

  LineSink();

  // Blocks while the reader is slow. Text that ends within a line is passed on as it is; the line
  // is ended only if another author writes next. Returns 0, or the error for which text was lost.
  // `resumption` comes first unless the text goes on with a line that is still open.
  int write(int fd, Author author, std::string_view text, std::string_view resumption = {});
  bool has_lost_text() const { return has_lost_text_; }

 private:
  pthread_mutex_t mutex_;
  Author unfinished_by_ = 0;
  std::atomic<bool> has_lost_text_ = false;
};

}  // namespace sluice::launch
