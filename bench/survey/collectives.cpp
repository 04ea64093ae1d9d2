// Each collective, blocking and nonblocking. The root moves on in every turn.
#include <optional>

#include "survey.h"

namespace survey {
namespace {

struct Form {
  const char* prefix;
  std::optional<int> overlap_us;  // if it is nonblocking

  void operator()(auto blocking, auto nonblocking, auto... arguments) const {
    if (!overlap_us) return void(blocking(arguments..., MPI_COMM_WORLD));
    MPI_Request request = MPI_REQUEST_NULL;
    nonblocking(arguments..., MPI_COMM_WORLD, &request);
    compute(*overlap_us);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
};

int root() { return turn % ranks; }
float* own_block(int count) { return fresh_block(0, count, self).data(); }

float* blocks_for_all(int count) {
  for (int rank = 0; rank < ranks; ++rank) fresh_block(rank, count, self + 2 * rank);
  return outgoing.data();
}

void expect_from_all(int count, int extra = 0) {
  for (int rank = 0; rank < ranks; ++rank) expect(room(rank, count), rank + extra);
}

void bcast(const Form& call, int count) {
  call(MPI_Bcast, MPI_Ibcast, self == root() ? own_block(count) : incoming.data(), count, MPI_FLOAT,
       root());
  if (self != root()) expect(room(0, count), root());
}

void gather(const Form& call, int count) {
  call(MPI_Gather, MPI_Igather, own_block(count), count, MPI_FLOAT, incoming.data(), count,
       MPI_FLOAT, root());
  if (self == root()) expect_from_all(count);
}

void scatter(const Form& call, int count) {
  call(MPI_Scatter, MPI_Iscatter, self == root() ? blocks_for_all(count) : nullptr, count,
       MPI_FLOAT, incoming.data(), count, MPI_FLOAT, root());
  expect(room(0, count), root() + 2 * self);
}

void allgather(const Form& call, int count) {
  call(MPI_Allgather, MPI_Iallgather, own_block(count), count, MPI_FLOAT, incoming.data(), count,
       MPI_FLOAT);
  expect_from_all(count);
}

void alltoall(const Form& call, int count) {
  call(MPI_Alltoall, MPI_Ialltoall, blocks_for_all(count), count, MPI_FLOAT, incoming.data(), count,
       MPI_FLOAT);
  expect_from_all(count, 2 * self);
}

// Only neighbours in a ring have anything for each other.
void sparse_alltoallv(const Form& call, int count) {
  std::vector<int> counts(ranks);
  std::vector<int> places(ranks);
  const std::vector<int> neighbours{(self + 1) % ranks, (self + ranks - 1) % ranks};
  for (const int rank : neighbours) {
    counts[rank] = count;
    places[rank] = rank * count;
    fresh_block(rank, count, self);
  }
  call(MPI_Alltoallv, MPI_Ialltoallv, outgoing.data(), counts.data(), places.data(), MPI_FLOAT,
       incoming.data(), counts.data(), places.data(), MPI_FLOAT);
  for (const int rank : neighbours) expect(room(rank, count), rank);
}

void reduce(const Form& call, int count) {
  call(MPI_Reduce, MPI_Ireduce, own_block(count), incoming.data(), count, MPI_FLOAT, MPI_SUM,
       root());
  if (self == root()) expect_sum(room(0, count), ranks);
}

void allreduce(const Form& call, int count) {
  call(MPI_Allreduce, MPI_Iallreduce, own_block(count), incoming.data(), count, MPI_FLOAT, MPI_SUM);
  expect_sum(room(0, count), ranks);
}

void reduce_scatter(const Form& call, int count) {
  const int share = (count + ranks - 1) / ranks;
  call(MPI_Reduce_scatter_block, MPI_Ireduce_scatter_block, own_block(share * ranks),
       incoming.data(), share, MPI_FLOAT, MPI_SUM);
  expect_sum(room(0, share), ranks, static_cast<std::size_t>(self) * share);
}

// Without the barrier, successive scans would overlap as in a pipeline.
void scan(const Form& call, int count) {
  call(MPI_Scan, MPI_Iscan, own_block(count), incoming.data(), count, MPI_FLOAT, MPI_SUM);
  expect_sum(room(0, count), self + 1);
  MPI_Barrier(MPI_COMM_WORLD);
}

struct Collective {
  const char* name;
  void (*run)(const Form&, int count);
};

void row(const Form& form, const Collective& collective, int bytes) {
  measure(sized(form.prefix + std::string(collective.name), bytes),
          [&] { collective.run(form, bytes / 4); });
}

void many_pending() {
  constexpr int kPending = 64;
  std::vector<MPI_Request> requests(kPending);
  std::vector<MPI_Status> statuses(kPending);
  const auto body = [&] {
    for (int index = 0; index < kPending; ++index) {
      MPI_Iallreduce(fresh_block(index, 1, self).data(), room(index, 1).data(), 1, MPI_FLOAT,
                     MPI_SUM, MPI_COMM_WORLD, &requests[index]);
    }
    MPI_Waitall(kPending, requests.data(), statuses.data());
    for (int index = 0; index < kPending; ++index) expect_sum(room(index, 1), ranks);
  };
  measure(sized("nonblocking.pending_allreduces", kPending), body, kPending);
}

void persistent_allreduce([[maybe_unused]] int bytes) {
#if MPI_VERSION >= 4
  const int count = bytes / 4;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Allreduce_init(outgoing.data(), incoming.data(), count, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD,
                     MPI_INFO_NULL, &request);
  measure(sized("persistent.allreduce", bytes), [&] {
    own_block(count);
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    expect_sum(room(0, count), ranks);
  });
  MPI_Request_free(&request);
#endif
}

}  // namespace

void collectives() {
  const std::vector<Collective> all{{"allreduce", allreduce},
                                    {"alltoall", alltoall},
                                    {"bcast", bcast},
                                    {"gather", gather},
                                    {"scatter", scatter},
                                    {"allgather", allgather},
                                    {"sparse_alltoallv", sparse_alltoallv},
                                    {"reduce", reduce},
                                    {"reduce_scatter", reduce_scatter},
                                    {"scan+barrier", scan}};
  const Form blocking{"blocking.", std::nullopt};
  const Form nonblocking{"nonblocking.", 0};
  for (const Form& form : {blocking, nonblocking}) {
    measure(form.prefix + std::string("barrier"), [&] { form(MPI_Barrier, MPI_Ibarrier); });
  }
  for (const Collective& collective : all) {
    for (const int bytes : kBytes) row(blocking, collective, bytes);
    for (const int bytes : {8, 16384, 262144}) row(nonblocking, collective, bytes);
  }
  for (const Collective& collective : std::span(all).first(3)) {
    row({"overlap_50us.", 50}, collective, 8);
    for (const int bytes : {8, 262144}) row({"overlap_500us.", 500}, collective, bytes);
  }
  many_pending();
  for (const int bytes : {8, 100000}) persistent_allreduce(bytes);
}

}  // namespace survey
