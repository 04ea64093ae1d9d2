// Swapping the six faces of a periodic grid, in the ways that programs do.
#include <array>

#include "survey.h"

namespace survey {
namespace {

constexpr int kFaces = 6;

class Halo {
 public:
  Halo(MPI_Comm grid, int count) : grid_(grid), count_(count) {
    for (int face = 0; face < kFaces; face += 2) {
      MPI_Cart_shift(grid, face / 2, 1, &around_[face], &around_[face + 1]);
    }
  }

  void post(decltype(&MPI_Irecv) receive = MPI_Irecv, decltype(&MPI_Isend) send = MPI_Isend) {
    for (int face = 0; face < kFaces; ++face) {
      receive(room(face, count_).data(), count_, MPI_FLOAT, around_[face], face ^ 1, grid_,
              &requests_[face]);
    }
    for (int face = 0; face < kFaces; ++face) {
      send(fresh(face), count_, MPI_FLOAT, around_[face], face, grid_, &requests_[kFaces + face]);
    }
  }
  void start() {
    for (int face = 0; face < kFaces; ++face) fresh(face);
    MPI_Startall(2 * kFaces, requests_.data());
  }
  void wait() {
    MPI_Waitall(2 * kFaces, requests_.data(), statuses_.data());
    expect_all();
  }
  void poll() {
    for (int done = 0; !done;) MPI_Testall(2 * kFaces, requests_.data(), &done, statuses_.data());
    expect_all();
  }
  void free_requests() {
    for (MPI_Request& request : requests_) MPI_Request_free(&request);
  }
  void face_by_face() {
    for (int face = 0; face < kFaces; ++face) {
      MPI_Sendrecv(fresh(face), count_, MPI_FLOAT, around_[face], face,
                   room(face ^ 1, count_).data(), count_, MPI_FLOAT, around_[face ^ 1], face, grid_,
                   MPI_STATUS_IGNORE);
    }
    expect_all();
  }
  void as_a_collective() {
    for (int face = 0; face < kFaces; ++face) fresh(face);
    MPI_Neighbor_alltoall(outgoing.data(), count_, MPI_FLOAT, incoming.data(), count_, MPI_FLOAT,
                          grid_);
    expect_all();
  }

 private:
  float* fresh(int face) const { return fresh_block(face, count_, self).data(); }
  void expect_all() const {
    for (int face = 0; face < kFaces; ++face) expect(room(face, count_), around_[face]);
  }

  MPI_Comm grid_;
  int count_;
  std::array<int, kFaces> around_{};
  std::array<MPI_Request, 2UL * kFaces> requests_{};
  std::array<MPI_Status, 2UL * kFaces> statuses_{};
};

}  // namespace

void halos() {
  std::array<int, 3> sides{};
  const std::array periodic{1, 1, 1};
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Dims_create(ranks, 3, sides.data());
  MPI_Cart_create(MPI_COMM_WORLD, 3, sides.data(), periodic.data(), 0, &grid);
  for (const int bytes : {500, 16384, 50000, 140000, 1000000}) {
    Halo halo(grid, bytes / 4);
    measure(sized("halo.waitall", bytes), [&] {
      halo.post();
      halo.wait();
    });
    measure(sized("halo.testall", bytes), [&] {
      halo.post();
      halo.poll();
    });
    measure(sized("halo.overlap_500us", bytes), [&] {
      halo.post();
      compute(500);
      halo.wait();
    });
    measure(sized("halo.uneven_1ms", bytes), [&] {
      compute(turn % ranks == self ? 1000 : 250);
      halo.post();
      halo.wait();
      MPI_Barrier(grid);
    });
    measure(sized("halo.sendrecv", bytes), [&] { halo.face_by_face(); });
    measure(sized("halo.neighbor_alltoall", bytes), [&] { halo.as_a_collective(); });
    halo.post(MPI_Recv_init, MPI_Send_init);
    measure(sized("halo.persistent", bytes), [&] {
      halo.start();
      halo.wait();
    });
    halo.free_requests();
  }
  MPI_Comm_free(&grid);
}

}  // namespace survey
