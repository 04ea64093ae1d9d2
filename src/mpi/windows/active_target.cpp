// Synchronization in which the target takes part: fences, and post, start, complete and wait.
#include "mpi/windows/memory_window.h"

namespace sluice::mpi {
namespace {

// Of empty messages on the window's own context.
constexpr Tag kPostTag = onesided::kGrantTag + 1;
constexpr Tag kCompleteTag = onesided::kGrantTag + 2;

constexpr int kAboutTheOwnPart = MPI_MODE_NOSTORE | MPI_MODE_NOPUT;

std::vector<RankId> members_of(const MemoryWindow& window, MPI_Group handle) {
  std::vector<RankId> members = Group::from(handle).members();
  if (!std::ranges::all_of(members,
                           [&](RankId one) { return window.ranks->group().contains(one); })) {
    fail(MPI_ERR_GROUP, "a member of the group is not in the window");
  }
  return members;
}

template <class Request>
std::vector<Request> notices(const MemoryWindow& window, const std::vector<RankId>& peers,
                             Tag tag) {
  std::vector<Request> requests;
  requests.reserve(peers.size());
  const ContextId context = window.ranks->context();
  for (const RankId peer : peers) {
    if constexpr (std::is_same_v<Request, SendRequest>) {
      requests.push_back({peer, context, tag});
    } else {
      requests.push_back({{peer, context, tag}});
    }
  }
  return requests;
}

void start_all(Call& call, auto& requests) {
  for (auto& request : requests) call.endpoint().start(request);
}

// It drops those that it has seen done, so a long wait costs no more than one walk.
bool are_done(auto& requests) {
  while (!requests.empty() && requests.back().done) requests.pop_back();
  return requests.empty();
}

void complete_operations(const char* name, MemoryWindow& window) {
  if (window.account.batches == 0) return;
  Call call(name);
  await(call, window.account, kAnySource, onesided::Origin::Milestone::kDone);
}

bool end_exposure(const char* name, Epochs& epochs, WaitMode wait_mode) {
  Call call(name);
  if (!epochs.has_posted) fail(MPI_ERR_RMA_SYNC, "there was no MPI_Win_post");
  const bool has_ended =
      call.until(wait_mode, [&] { return are_done(epochs.posts) && are_done(epochs.completes); });
  if (has_ended) epochs.has_posted = false;
  return has_ended;
}

}  // namespace

SLUICE_MPI(Win_fence)(int assertion, MPI_Win win) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    check_job();
    check_assertion(assertion, kAboutTheOwnPart | MPI_MODE_NOPRECEDE | MPI_MODE_NOSUCCEED);
    if (window.epochs.is_accessing() || window.epochs.has_posted) {
      fail(MPI_ERR_RMA_SYNC, "an epoch of another kind is open");
    }
    complete_operations(name, window);
    JointCall(name, *window.ranks, "window").barrier();
    window.epochs.has_fenced = (assertion & MPI_MODE_NOSUCCEED) == 0;
    window.report_refusal();
  });
}

SLUICE_MPI(Win_post)(MPI_Group group, int assertion, MPI_Win win) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    check_assertion(assertion, kAboutTheOwnPart | MPI_MODE_NOCHECK);
    const std::vector<RankId> origins = members_of(window, group);
    Epochs& epochs = window.epochs;
    Call call(name);
    if (epochs.has_posted) fail(MPI_ERR_RMA_SYNC, "the last MPI_Win_post has not been waited for");
    epochs.completes = notices<ReceiveRequest>(window, origins, kCompleteTag);
    if (!(assertion & MPI_MODE_NOCHECK))
      epochs.posts = notices<SendRequest>(window, origins, kPostTag);
    start_all(call, epochs.completes);
    start_all(call, epochs.posts);
    epochs.has_posted = true;
  });
}

SLUICE_MPI(Win_start)(MPI_Group group, int assertion, MPI_Win win) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    check_assertion(assertion, MPI_MODE_NOCHECK);
    Epochs& epochs = window.epochs;
    Call call(name);
    if (epochs.is_accessing()) fail(MPI_ERR_RMA_SYNC, "an access epoch is open already");
    epochs.started = members_of(window, group);
    if (!(assertion & MPI_MODE_NOCHECK)) {
      auto posts = notices<ReceiveRequest>(window, epochs.started, kPostTag);
      start_all(call, posts);
      call.wait([&] { return are_done(posts); });
    }
    for (const RankId target : epochs.started) {
      epochs.permits[window.ranks->group().rank_of(target)] = Permit::kStarted;
    }
    epochs.has_started = true;
    epochs.forget_fence();
  });
}

SLUICE_MPI(Win_complete)(MPI_Win win) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    Epochs& epochs = window.epochs;
    complete_operations(name, window);
    Call call(name);
    if (!epochs.has_started) fail(MPI_ERR_RMA_SYNC, "there was no MPI_Win_start");
    auto completes = notices<SendRequest>(window, epochs.started, kCompleteTag);
    start_all(call, completes);
    call.wait([&] { return are_done(completes); });
    for (const RankId target : epochs.started) {
      epochs.permits[window.ranks->group().rank_of(target)] = Permit::kNone;
    }
    epochs.has_started = false;
    window.report_refusal();
  });
}

SLUICE_MPI(Win_wait)(MPI_Win win) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    end_exposure(name, window.epochs, WaitMode::kWait);
  });
}

SLUICE_MPI(Win_test)(MPI_Win win, int* flag) {
  return enter_window(__func__, win, [&](const char* name, MemoryWindow& window) {
    required(flag, "flag");
    *flag = end_exposure(name, window.epochs, WaitMode::kTest);
  });
}

}  // namespace sluice::mpi
