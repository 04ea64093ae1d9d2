#include "main_job/halo.h"

#include <array>

#include "common/payload.h"
#include "main_job/traffic.h"
#include "main_job/waiting.h"

namespace bench {
namespace {

constexpr std::size_t kMostFaces = 4;

}  // namespace

HaloExchange::HaloExchange(const Group& group, const Options& options)
    : group_(group), seed_(options.seed), naps_(naps(options, group.rank)) {
  if (options.halo_bytes == 0) return;
  const std::vector<std::byte> blank(options.halo_bytes);
  const int width = grid_width(group.size);
  const int column = group.rank % width;
  if (column > 0) faces_.push_back({group.rank - 1, blank, blank});
  if (column < width - 1) faces_.push_back({group.rank + 1, blank, blank});
  if (group.rank >= width) faces_.push_back({group.rank - width, blank, blank});
  if (group.rank + width < group.size) faces_.push_back({group.rank + width, blank, blank});
}

std::uint64_t HaloExchange::key(int step, int from, int to) const {
  return derive(seed_, kHaloTag, step, from, to);
}

std::uint64_t HaloExchange::swap(int step) {
  std::array<MPI_Request, 2 * kMostFaces> requests{};
  std::array<MPI_Status, 2 * kMostFaces> statuses{};
  int pending = 0;
  for (Face& face : faces_) {
    MPI_Irecv(face.incoming.data(), static_cast<int>(face.incoming.size()), MPI_BYTE,
              face.neighbour, kHaloTag, group_.comm, &requests[pending++]);
  }
  for (Face& face : faces_) {
    fill_payload(face.outgoing, key(step, group_.rank, face.neighbour));
    MPI_Isend(face.outgoing.data(), static_cast<int>(face.outgoing.size()), MPI_BYTE,
              face.neighbour, kHaloTag, group_.comm, &requests[pending++]);
  }
  wait_for(std::span(requests).first(pending), statuses.data(), naps_);

  std::uint64_t digest = 0;
  for (std::size_t i = 0; i < faces_.size(); ++i) {
    const Face& face = faces_[i];
    const auto checksum = check_payload(face.incoming, key(step, face.neighbour, group_.rank));
    if (!checksum || bytes_received(statuses[i]) != face.incoming.size()) {
      wrong_answer("step {}: the halo from rank {} is altered", step, face.neighbour);
    }
    digest += *checksum;
  }
  return digest;
}

}  // namespace bench
