#include "mpi/windows/service.h"

#include <fmt/format.h>

#include "mpi/reductions/kernels.h"

namespace sluice::mpi {

using onesided::Origin;

namespace {
constinit WindowService* service = nullptr;  // its receives stay posted for good
}

WindowService::WindowService(Endpoint& endpoint)
    : origin(endpoint, {}, this), server(endpoint, {}, find_kernel, this) {}

WindowService& WindowService::of(Call& call) {
  if (!service) {
    service = new WindowService(call.endpoint());
    call.start(*service);
  }
  return *service;
}

void WindowService::advance() try {
  server.advance();
  origin.advance();
} catch (const ProtocolViolation& violation) {
  runtime().abort(1,
                  fmt::format("found that another rank broke the protocol: {}", violation.what()));
}

void issue(Call& call, onesided::Account& account, onesided::Operation& operation) {
  Origin& origin = WindowService::of(call).origin;
  while (!origin.issue(account, operation)) {
    call.wait([&] { return origin.may_go_on(account, operation); });
  }
}

onesided::Verdict ask(Call& call, onesided::Account& account, onesided::Operation operation) {
  onesided::Completion completion;
  operation.completion = &completion;
  issue(call, account, operation);
  await(call, account, operation.target, Origin::Milestone::kDone);
  return completion.verdict;
}

void await(Call& call, const onesided::Account& account, RankId target,
           Origin::Milestone milestone) {
  Origin& origin = WindowService::of(call).origin;
  const Origin::Mark mark = origin.send_all(account, target);
  call.wait([&] { return origin.has_reached(mark, milestone); });
}

void await_all_windows(Call& call) {
  while (const onesided::Account* account = service ? service->origin.busy_account() : nullptr)
    await(call, *account, kAnySource, Origin::Milestone::kDone);
}

}  // namespace sluice::mpi
