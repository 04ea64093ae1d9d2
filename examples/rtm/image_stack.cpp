#include "image_stack.h"

#include <mpi.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <thread>

namespace rtm {

ImageStack::ImageStack(int rank, int ranks, int collectors, std::chrono::milliseconds lateness)
    : ranks_(ranks),
      lateness_(lateness),
      collectors_(spread_collectors(ranks, std::min(collectors, ranks))),
      sum_(strip_kept_by(rank), kImageRows) {}

std::vector<ImageStack::Collector> ImageStack::spread_collectors(int ranks, int count) {
  std::vector<Collector> collectors(count);
  for (int i = 0; i < count; ++i) collectors[i] = {i * ranks / count, Strip::share(i, count)};
  return collectors;
}

Strip ImageStack::strip_kept_by(int rank) const {
  const auto found = std::ranges::find(collectors_, rank, &Collector::rank);
  return found == collectors_.end() ? Strip{} : found->strip;
}

void ImageStack::add(const Field<float>& contribution, int teams) {
  std::vector<MPI_Request> sends;
  for (const Collector& collector : collectors_) {
    for (int x = collector.strip.begin; x < collector.strip.end; x += kTileColumns) {
      if (!contribution.strip().contains(x)) continue;
      MPI_Isend(contribution[x], kTileCells, MPI_FLOAT, collector.rank, /*tag=*/x, MPI_COMM_WORLD,
                &sends.emplace_back());
    }
  }
  if (sum_.strip().width() > 0) {
    std::this_thread::sleep_for(lateness_);
    collect(teams * sum_.strip().width() / kTileColumns);
  }
  MPI_Waitall(static_cast<int>(sends.size()), sends.data(), MPI_STATUSES_IGNORE);
}

void ImageStack::collect(int tiles) {
  std::array<float, kTileCells> tile{};
  for (int i = 0; i < tiles; ++i) {
    MPI_Status status;
    MPI_Recv(tile.data(), kTileCells, MPI_FLOAT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD,
             &status);
    std::int64_t* sum = sum_[status.MPI_TAG];
    for (int cell = 0; cell < kTileCells; ++cell) {
      sum[cell] += std::llround(tile[cell] * kFixedPointOne);
    }
  }
}

Image ImageStack::gather() const {
  std::vector<int> counts(ranks_);
  std::vector<int> offsets(ranks_);
  for (const Collector& collector : collectors_) {
    counts[collector.rank] = collector.strip.width() * kImageRows;
    offsets[collector.rank] = collector.strip.begin * kImageRows;
  }
  Image whole(kWholeWidth, kImageRows);
  MPI_Gatherv(sum_.cells().data(), static_cast<int>(sum_.cells().size()), MPI_INT64_T,
              whole.cells().data(), counts.data(), offsets.data(), MPI_INT64_T, 0, MPI_COMM_WORLD);
  return whole;
}

// FNV-1a.
std::uint64_t digest_of(const Image& image) {
  std::uint64_t digest = 0xcbf29ce484222325;
  for (const std::byte byte : std::as_bytes(image.cells())) {
    digest = (digest ^ std::to_integer<std::uint64_t>(byte)) * 0x100000001b3;
  }
  return digest;
}

}  // namespace rtm
