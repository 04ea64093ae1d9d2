// This rank's origin and server, which all its windows share.
#pragma once

#include "mpi/objects/process.h"
#include "protocol/rank/onesided/origin.h"
#include "protocol/rank/onesided/server.h"

namespace sluice::mpi {

// It is made with the first window, so a program that has none pays nothing. From then on it runs
// in any MPI call, or else on the progress thread.
class WindowService final : Task {
 public:
  // The Call is the proof that the lock is held.
  static WindowService& of(Call& call);

  onesided::Origin origin;
  onesided::Server server;

 private:
  explicit WindowService(Endpoint& endpoint);

  void advance() override;
  bool done() const override { return false; }
  bool is_standing() const override { return true; }
};

// Waits while the origin is at its limit, or the operation would overtake an earlier one.
void issue(Call& call, onesided::Account& account, onesided::Operation& operation);
// Issues it, and waits for its verdict.
onesided::Verdict ask(Call& call, onesided::Account& account, onesided::Operation operation);
// Waits for the operations that have been issued so far. The target may be kAnySource.
void await(Call& call, const onesided::Account& account, RankId target,
           onesided::Origin::Milestone milestone);
// Until all of this rank's operations have taken effect, on every window.
void await_all_windows(Call& call);

}  // namespace sluice::mpi
