#include "wavefield.h"

#include <array>
#include <utility>

namespace rtm {
namespace {

constexpr int kHalo = 4;
constexpr std::array<float, kHalo + 1> kSecondDerivative{-205.0F / 72, 8.0F / 5, -1.0F / 5,
                                                         8.0F / 315, -1.0F / 560};

Strip with_halos(Strip strip) { return {strip.begin - kHalo, strip.end + kHalo}; }

float damping_at(int x, int z) {
  const auto along = [](int at, int cells) {
    const float depth = static_cast<float>(std::max(kBorder - std::min(at, cells - 1 - at), 0));
    return 1 - 0.09F * depth * depth / (kBorder * kBorder);
  };
  return along(x, kColumns) * along(z, kRows);
}

// Ahead of a wave, values dwindle into the denormal range, where processors are very slow.
float flush_tiny(float value) {
  constexpr float kTiny = 1e-9F;
  return (value + kTiny) - kTiny;
}

// Overwrites the previous timestep's column with the next one's.
void advance_column(const float* __restrict now, float* __restrict other,
                    const float* __restrict courant_squared, const float* __restrict damping) {
  for (int z = kHalo; z < kRows - kHalo; ++z) {
    float laplacian = 2 * kSecondDerivative[0] * now[z];
    for (int i = 1; i <= kHalo; ++i) {
      laplacian += kSecondDerivative[i] *
                   ((now[z - i] + now[z + i]) + (now[z - i * kRows] + now[z + i * kRows]));
    }
    const float undamped = 2 * now[z] + courant_squared[z] * laplacian;
    other[z] = flush_tiny(damping[z] * (undamped - damping[z] * other[z]));
  }
}

}  // namespace

Wavefield::Wavefield(const Team& team, const Field<float>& speeds)
    : team_(team),
      now_(with_halos(team.strip()), kRows),
      before_(with_halos(team.strip()), kRows),
      courant_squared_(team.strip(), kRows),
      damping_(team.strip(), kRows) {
  for (int x = team.strip().begin; x < team.strip().end; ++x) {
    for (int z = 0; z < kRows; ++z) {
      const float courant = speeds[x][z] * kStepSeconds / kCellMetres;
      courant_squared_[x][z] = courant * courant;
      damping_[x][z] = damping_at(x, z);
    }
  }
}

void Wavefield::advance() {
  swap_halos();
  const Strip strip = team_.strip();
  for (int x = strip.begin; x < strip.end; ++x) {
    advance_column(now_[x], before_[x], courant_squared_[x], damping_[x]);
  }
  std::swap(now_, before_);
}

void Wavefield::swap_halos() {
  constexpr int kCells = kHalo * kRows;
  const Strip strip = team_.strip();
  const MPI_Comm comm = team_.comm();
  std::array<MPI_Request, 4> requests{};
  MPI_Irecv(now_[strip.begin - kHalo], kCells, MPI_FLOAT, team_.left(), 0, comm, &requests[0]);
  MPI_Irecv(now_[strip.end], kCells, MPI_FLOAT, team_.right(), 0, comm, &requests[1]);
  MPI_Isend(now_[strip.begin], kCells, MPI_FLOAT, team_.left(), 0, comm, &requests[2]);
  MPI_Isend(now_[strip.end - kHalo], kCells, MPI_FLOAT, team_.right(), 0, comm, &requests[3]);
  MPI_Waitall(requests.size(), requests.data(), MPI_STATUSES_IGNORE);
}

}  // namespace rtm
