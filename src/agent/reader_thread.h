// A thread that does the heavy parts of one read of a link at a time, for the agent's own thread:
//
//  1. It reads the socket, and checks the frames.
//  2. The agent passes those to the Machine, which only reserves room in the inboxes.
//  3. It copies the packets there, while they are still in its core's cache.
//
// Its Task belongs to the reader in steps 1 and 3, and otherwise to the agent, which never waits
// for it.
#pragma once

#include "agent/inbox_copy.h"
#include "agent/network.h"
#include "os/thread.h"

namespace sluice {

class ReaderThread {
 public:
  enum class Stage : std::uint8_t { kFree, kReading, kChecked, kCopying, kCopied, kEnding };
  struct Task {
    std::optional<LentRead> read;
    std::vector<InboxCopy> copies;
    Time given_at{};
    Duration took{};
    Duration lost{};  // in waits for its processor
    // The rank whose core this is. The thread polls for its next task only while that rank waits.
    std::optional<std::int32_t> lender;
  };

  // With no `cpu` it runs wherever the kernel likes. Throws std::system_error.
  ReaderThread(const shm::Segment& segment, int agent_bell, std::optional<int> cpu);
  ~ReaderThread();

  std::optional<int> cpu() const { return cpu_; }
  Stage stage() const { return stage_.load(); }
  Task& task() { return task_; }
  // For the agent, while the task is its own.
  void move_on_to(Stage stage);

 private:
  void run();
  void work(Stage stage);
  Stage await_work(std::optional<std::int32_t> lender);
  void borrow_core(bool is_borrowed) const;

  const shm::Segment& segment_;
  const int agent_bell_;
  const std::optional<int> cpu_;
  Task task_;
  alignas(2 * shm::kCacheLine) std::atomic<Stage> stage_ = Stage::kFree;
  os::Doorbell bell_{};
  os::Thread thread_;
};

}  // namespace sluice
