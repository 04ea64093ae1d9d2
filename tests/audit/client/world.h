// This rank, its threads, and what they do when a call fails.
#pragma once

#include <mpi.h>

#include <functional>

namespace audit {

constexpr int kKiB = 1024;
constexpr int kMiB = 1024 * kKiB;

struct World {
  int rank = -1;
  int size = 0;
  MPI_Request never_matched = MPI_REQUEST_NULL;  // so that a failure always finds a pending call
};
inline World world;

// After an error, records it and what later calls return, and exits. It waits for the helpers
// first, so one that is never told shows as a hang.
void checked(int code, const char* call);
#define CHECKED(function, ...) ::audit::checked(function(__VA_ARGS__), #function)

void start_helper(std::function<void()> work);
void await_helpers();

}  // namespace audit
