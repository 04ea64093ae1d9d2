#include "checkpoint/library/first_readings.h"

#include <sys/prctl.h>

#include <atomic>
#include <csignal>
#include <future>
#include <mutex>

#include "checkpoint/store/fingerprint.h"
#include "os/blocked_signals.h"
#include "os/thread.h"

namespace sluice::checkpoint {
namespace {

struct Readings {
  std::mutex mutex;
  std::map<std::uint64_t, std::uint64_t> digests;
  std::atomic<bool> are_taken = false;
};

Readings& readings() {
  static auto* const all = new Readings;  // the thread may outlast main()
  return *all;
}

void note_reading(const NamedFile& file) {
  const std::uint64_t digest = fingerprint_of_part(file.path, 0);
  const NamedFile::State now = state_of(file.path);
  if (!now.is_same(file.state.value()) || now.inode != file.state->inode) return;
  const std::scoped_lock lock(readings().mutex);
  readings().digests[key_of(file.input.name)] = digest;
}

void follow(std::vector<NamedFile> files, FunctionRef<void()> on_watching) {
  prctl(PR_SET_NAME, "sluice-inputs");
  FileEvents events;
  for (const NamedFile& file : files) events.watch(file.path, key_of(file.input.name));
  on_watching();
  do {
    events.catch_up();
    std::erase_if(files, [&](const NamedFile& file) {
      const std::uint64_t key = key_of(file.input.name);
      const bool was_read = file.was_read || events.was_read(key);
      if (readings().are_taken || events.may_have_been_written(key)) return true;
      if (was_read) note_reading(file);
      return was_read;
    });
  } while (!files.empty() && !events.watched().empty() && events.wait());
}

}  // namespace

void start_noting_first_readings(std::vector<NamedFile> files) try {
  if (files.empty()) return;
  auto promise = std::make_shared<std::promise<void>>();
  const std::future<void> is_watching = promise->get_future();
  auto work = [files = std::move(files), watching = std::move(promise)] {
    with_own_descriptors([&] {
      try {
        follow(files, [&] { watching->set_value(); });
      } catch (const std::exception&) {
        return;  // then no digest is known
      }
    });
  };
  const os::BlockedSignals blocked({SIGSEGV, SIGBUS});
  os::Thread(std::move(work)).detach();
  is_watching.wait_for(kPatienceAtStart);
} catch (const std::system_error&) {
  // No thread can be had.
}

std::map<std::uint64_t, std::uint64_t> take_first_readings() {
  const std::scoped_lock lock(readings().mutex);
  readings().are_taken = true;
  return readings().digests;
}

}  // namespace sluice::checkpoint
