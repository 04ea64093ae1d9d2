// Passing data down a tree.
#pragma once

#include "protocol/rank/collective/transfers.h"
#include "protocol/rank/collective/tree.h"

namespace sluice::collective {

// Within a site, for each child.
inline constexpr int kPiecesInFlight = 8;

// The last piece is never full, and may be empty, so that ranks with different lengths find out.
class Pieces {
 public:
  Pieces(const View& data, std::uint64_t piece_bytes) : data_(data), piece_bytes_(piece_bytes) {}

  std::uint64_t count() const { return data_.bytes() / piece_bytes_ + 1; }
  View operator[](std::uint64_t index) const {
    return data_.part_up_to(index * piece_bytes_, piece_bytes_);
  }
  // How many of these lie in the first pieces of another cutting of the same data.
  std::uint64_t count_within(const Pieces& others, std::uint64_t first) const {
    return first == others.count() ? count() : first * others.piece_bytes_ / piece_bytes_;
  }

 private:
  View data_;
  std::uint64_t piece_bytes_;
};

void send_to_children(Transfers& sends, const View& data, const Branches& children);

// Receives `data` from the parent, if there is one, and sends it to the children.
Step spread(Operation& op, View data, int parent, const Branches& children);
// The same for the rank through which a long broadcast enters its site, and leaves it for others.
// Each piece goes on as soon as it is here.
Step lead_site(Operation& op, View data, const Pipeline& pipeline);
// A long broadcast among sites of one size.
Step spread_in_stripes(Operation& op, View data, int root);
// A broadcast, as a part of another operation.
Step spread_from(Operation& op, View data, int root);

}  // namespace sluice::collective
