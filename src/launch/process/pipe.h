#pragma once

#include <fcntl.h>

#include "os/file_descriptor.h"

namespace sluice::launch {

struct Pipe {
  explicit Pipe(int flags = 0) {
    int ends[2];
    os::checked(pipe2(ends, O_CLOEXEC | flags), "making a pipe");
    reader = os::FileDescriptor(ends[0]);
    writer = os::FileDescriptor(ends[1]);
  }

  os::FileDescriptor reader;
  os::FileDescriptor writer;
};

}  // namespace sluice::launch
