#include "world.h"

#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <thread>

#include "record.h"

namespace audit {
namespace {

std::atomic<int> busy_helpers = 0;
thread_local bool is_helper = false;

void record_result(const char* event, const char* call, int code) {
  char text[MPI_MAX_ERROR_STRING] = "";
  int length = 0;
  int error_class = 0;
  MPI_Error_class(code, &error_class);
  MPI_Error_string(code, text, &length);
  record("%s %.4f %s %d %s", event, now(), call, error_class == MPI_ERR_OTHER, text);
}

void record_later_calls() {
  int word = 0;
  int sum = 0;
  const int next = (world.rank + 1) % world.size;
  const MPI_Comm all = MPI_COMM_WORLD;
  if (world.never_matched != MPI_REQUEST_NULL) {
    record_result("later", "Wait", MPI_Wait(&world.never_matched, MPI_STATUS_IGNORE));
  }
  record_result("later", "Send", MPI_Send(&word, 1, MPI_INT, next, 0, all));
  record_result("later", "Send-to-self", MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_SELF));
  record_result("later", "Send-to-null", MPI_Send(&word, 1, MPI_INT, MPI_PROC_NULL, 0, all));
  record_result("later", "Recv", MPI_Recv(&word, 1, MPI_INT, next, 0, all, MPI_STATUS_IGNORE));
  record_result("later", "Iprobe", MPI_Iprobe(next, 0, all, &word, MPI_STATUS_IGNORE));
  record_result("later", "Barrier-alone", MPI_Barrier(MPI_COMM_SELF));
  record_result("later", "Allreduce", MPI_Allreduce(&word, &sum, 1, MPI_INT, MPI_SUM, all));
  record_result("later", "Finalize", MPI_Finalize());
}

}  // namespace

void checked(int code, const char* call) {
  if (code == MPI_SUCCESS) return;
  record_result(is_helper ? "later" : "error", call, code);
  if (is_helper) {
    --busy_helpers;
    // Its stack holds the buffers of pending requests.
    for (;;) pause();
  }
  await_helpers();
  if (std::strcmp(call, "MPI_Finalize") != 0) record_later_calls();
  // With status 0, so that it is left to the launcher to say that the job failed.
  std::exit(0);
}

void start_helper(std::function<void()> work) {
  ++busy_helpers;
  std::thread([work = std::move(work)] {
    is_helper = true;
    work();
    --busy_helpers;
  }).detach();
}

void await_helpers() {
  while (busy_helpers > 0) sleep_for(0.0005);
}

}  // namespace audit
