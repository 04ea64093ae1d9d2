#include "launch/hosted/srun_watch.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <array>

#include "launch/net/sockets.h"
#include "pmi/client.h"

namespace sluice::launch {
namespace {

constexpr Duration kIntervalWhileOpen = std::chrono::seconds(5);

// The kernel then drops the answer of an open port, and counts that.
bool take_only_resets(int socket) {
  constexpr std::uint32_t kOffsetOfFlags = 13;
  std::array<sock_filter, 4> code{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kOffsetOfFlags),
                                   BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_RST, 0, 1),
                                   BPF_STMT(BPF_RET | BPF_K, ~0U), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{code.size(), code.data()};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

bool has_dropped_a_segment(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t length = sizeof counts;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, counts.data(), &length);
  return counts[SK_MEMINFO_DROPS] > 0;
}

}  // namespace

SrunWatch::SrunWatch() {
  const char* const host = std::getenv("SLURM_SRUN_COMM_HOST");
  const auto port = pmi::number_in("SLURM_SRUN_COMM_PORT");
  if (host && port) address_ = address_in_numbers(host);
  if (address_) address_ = with_port(*address_, static_cast<std::uint16_t>(*port));
}

bool SrunWatch::has_srun_died(SilenceLimit limit, Time now) {
  if (call_) read_answer(now);
  if (address_ && now >= next_knock_) knock();
  return refusals_.prove_a_death(limit);
}

void SrunWatch::knock() {
  call_ = os::FileDescriptor(
      socket(address_->any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (take_only_resets(call_.get()))
    std::ignore = connect(call_.get(), &address_->any, address_->length());
}

void SrunWatch::read_answer(Time now) {
  const os::FileDescriptor call = std::move(call_);
  int error = 0;
  socklen_t length = sizeof error;
  getsockopt(call.get(), SOL_SOCKET, SO_ERROR, &error, &length);
  if (error == ECONNREFUSED && was_open_) return refusals_.on_closed_port(now);
  next_knock_ = now + kIntervalWhileOpen;
  if (!has_dropped_a_segment(call.get())) return;
  was_open_ = true;
  refusals_ = {};
}

}  // namespace sluice::launch
