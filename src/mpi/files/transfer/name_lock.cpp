#include "mpi/files/transfer/name_lock.h"

#include <unistd.h>

#include "mpi/files/transfer/range_lock.h"
#include "mpi/objects/process.h"
#include "os/clock.h"

namespace sluice::mpi {

void run_holding_name(const char* call, const std::string& path, const std::string& guarded,
                      FunctionRef<void()> work) {
  // A holder that dies or freezes fails the job. One that could not remove the name does not.
  const Time gives_up_at = os::now() + std::chrono::minutes(10);
  const auto try_to_make = [&] {
    const int made = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (made >= 0) return close(made), true;
    if ((errno != EEXIST && errno != EINTR) || os::now() > gives_up_at) fail_on_file(path, errno);
    return false;
  };
  if (this_process.was_told_of_failure) {
    poll_while_written(call, guarded, try_to_make);
  } else {
    poll_until(call, try_to_make);
  }
  try {
    work();
  } catch (...) {
    unlink(path.c_str());
    throw;
  }
  if (unlink(path.c_str()) < 0 && errno != ENOENT) fail_on_file(path, errno);
}

}  // namespace sluice::mpi
