#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <climits>
#include <thread>

#include "os/kept_descriptor.h"
#include "os/newer_linux.h"

namespace sluice::os {
namespace {

// From now on, this thread's calls to unshare its table do nothing, and report success.
void pretend_to_unshare() {
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_unshare, 3, 0),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, os::kCloseRange, 0, 3),
                         BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[0])),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, INT_MAX, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(steps), steps};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
}

// valgrind 3.19 answers close_range() in that way.
TEST(PrivateDescriptorTable, ClosesNothingOfTheProgramsIfTheTableIsStillShared) {
  const FileDescriptor file(open("/dev/null", O_RDONLY));
  std::thread([] {
    pretend_to_unshare();
    take_private_descriptor_table({STDOUT_FILENO, STDERR_FILENO});
  }).join();
  EXPECT_GE(fcntl(file.get(), F_GETFD), 0);
}

}  // namespace
}  // namespace sluice::os
