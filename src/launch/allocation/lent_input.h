// Standard input on its way through srun, when `sluice run` has spread itself over an allocation.
//
// srun reads all the input that it can get, whether or not rank 0 wants any. In a loop such as
// `while read shot; do sluice run ...; done < shots` it would swallow the rest of the list. So the
// first 4 KiB are only lent: srun gets a copy, and they leave our input as machine 0 reports that
// rank 0 has read them. Once it has read them all, the rest flows freely.
//
// Those reports travel with the ranks' output, whose reader may not begin before we have taken all
// its input. So machine 0 also puts them in a pipe, the tally, which another step can read.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "os/file_descriptor.h"

namespace sluice::launch {

// For srun's parent. It must live until _exit.
class InputLender {
 public:
  // Whether our standard input can be looked at without taking from it.
  static bool can_lend();

  // Give it a thread. Copies our standard input to the pipe that srun reads.
  void lend(const os::FileDescriptor& pipe);
  // Any thread may call it.
  void on_read(std::size_t bytes_so_far);
  void on_tally_opened(std::string_view place);
  // Where the tally is, as "NODE=PID/fd/N", if more input waits for a report.
  std::optional<std::string> awaited_tally();
  // 0, or the error that has ended the input. To rank 0 it looked like the input's end.
  int error() const { return error_; }

 private:
  void note_error(int error);

  std::atomic<int> error_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<std::string> tally_;
  std::size_t lent_ = 0;
  std::size_t taken_ = 0;
};

// For machine 0. Make it after hold_signals() and before rank 0, which gets our standard input
// through a pipe and a thread of this object's. It must live until _exit.
class InputBorrower {
 public:
  using Reporter = std::function<void(std::size_t bytes_so_far)>;

  // Call it before the join, so that no machine's output is ahead of the news.
  static void announce_tally();

  explicit InputBorrower(Reporter report);

  // Call it once more when the ranks have gone. It may wait for a slow reader.
  void report();

 private:
  void pass_on(const os::FileDescriptor& source, const os::FileDescriptor& pipe);
  std::size_t read_so_far();
  void report_each_part();

  const Reporter report_;
  std::mutex mutex_;
  std::condition_variable part_was_read_;
  bool is_report_due_ = false;
  std::size_t passed_on_ = 0;  // counted only while it can be part of the loan
};

}  // namespace sluice::launch
