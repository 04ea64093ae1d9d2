// The cost of calls that need no other rank, and of making communicators.
#include <array>

#include "survey.h"

namespace survey {
namespace {

constexpr int kNeverSent = 77;

void polls() {
  int flag = 0;
  measure("call.iprobe", [&] {
    MPI_Iprobe(MPI_ANY_SOURCE, kNeverSent, MPI_COMM_WORLD, &flag, MPI_STATUS_IGNORE);
    check(!flag);
  });
  measure("call.test_null", [&] {
    MPI_Request none = MPI_REQUEST_NULL;
    MPI_Test(&none, &flag, MPI_STATUS_IGNORE);
    check(flag);
  });
  constexpr int kMany = 1000;
  std::vector<MPI_Request> pending(kMany);
  std::vector<MPI_Status> statuses(kMany);
  std::vector<int> indices(kMany);
  for (MPI_Request& request : pending) {
    MPI_Irecv(nullptr, 0, MPI_INT, peer, kNeverSent, MPI_COMM_WORLD, &request);
  }
  measure("call.test", [&] {
    MPI_Test(pending.data(), &flag, MPI_STATUS_IGNORE);
    check(!flag);
  });
  measure(sized("call.testsome", kMany), [&] {
    MPI_Testsome(kMany, pending.data(), &flag, indices.data(), statuses.data());
    check(flag == 0);
  });
  for (MPI_Request& request : pending) MPI_Cancel(&request);
  MPI_Waitall(kMany, pending.data(), statuses.data());
}

void without_a_peer() {
  measure("call.proc_null", [] {
    std::array<MPI_Request, 2> requests{};
    std::array<MPI_Status, 2> statuses{};
    MPI_Irecv(incoming.data(), 2, MPI_FLOAT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Isend(outgoing.data(), 2, MPI_FLOAT, MPI_PROC_NULL, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Waitall(2, requests.data(), statuses.data());
    check(requests[0] == MPI_REQUEST_NULL);
  });
  for (const int bytes : {8, 16384, 1000000}) {
    const int count = bytes / 4;
    measure(sized("call.to_self", bytes), [&] {
      MPI_Sendrecv(fresh_block(0, count, 0).data(), count, MPI_FLOAT, self, 0, incoming.data(),
                   count, MPI_FLOAT, self, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
      expect(room(0, count), 0);
    });
  }
  measure("call.reduce_local.32768", [] {
    constexpr int kCount = 8192;
    const Words larger = fresh_block(1, kCount, 0);
    MPI_Reduce_local(fresh_block(0, kCount, 1).data(), larger.data(), kCount, MPI_FLOAT, MPI_MAX);
    expect(larger, 1);
  });
}

void constructor(const char* name, int size, const std::function<void(MPI_Comm*)>& make) {
  measure(name, [&] {
    MPI_Comm made = MPI_COMM_NULL;
    int made_size = 0;
    make(&made);
    MPI_Comm_size(made, &made_size);
    check(made_size == size);
    MPI_Comm_free(&made);
  });
}

}  // namespace

void calls() {
  constructor("comm.dup", ranks, [](MPI_Comm* made) { MPI_Comm_dup(MPI_COMM_WORLD, made); });
  constructor("comm.split", ranks / 2,
              [](MPI_Comm* made) { MPI_Comm_split(MPI_COMM_WORLD, self % 2, self, made); });
  polls();
  without_a_peer();
}

}  // namespace survey
