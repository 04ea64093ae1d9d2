#include "mpi/communicators/edge_routing.h"

#include "mpi/collectives/collective_call.h"
#include "mpi/communicators/communicators.h"
#include "protocol/rank/collective/transfers.h"

namespace sluice::mpi {
namespace {

struct Parcel {
  int addressee;
  std::pair<int, int> order;  // the rank that named the edge, and its place there
  Edge edge;
};

template <class T>
collective::View view_of(std::span<T> values) {
  return {reinterpret_cast<const std::byte*>(values.data()), values.size_bytes()};
}

// A parcel that has d ranks to go makes a hop for each bit of d. So a rank talks to 2 log n others,
// and handles nothing that grows with n.
class Routing final : public Collective {
 public:
  Routing(const Communicator& /*parent*/, std::vector<Parcel>* held) : held_(*held) {}
  collective::Step algorithm(collective::Operation& op) override { return route(op, held_); }

 private:
  static collective::Step route(collective::Operation& op, std::vector<Parcel>& held) {
    const int size = op.size();
    collective::Transfers transfers(op, 3);
    for (int hop = 1; hop < size; hop *= 2) {
      const int next = (op.self() + hop) % size;
      const int previous = (op.self() + size - hop) % size;
      const auto stays = [&](const Parcel& parcel) {
        return ((parcel.addressee + size - op.self()) % size & hop) == 0;
      };
      const auto first_leaving = std::partition(held.begin(), held.end(), stays);
      std::vector<Parcel> leaving(first_leaving, held.end());
      std::size_t leaving_count = leaving.size();
      std::size_t arriving_count = 0;
      transfers.receive(previous, view_of(std::span(&arriving_count, 1)));
      transfers.send(next, view_of(std::span(&leaving_count, 1)));
      transfers.send(next, view_of(std::span(leaving)));
      co_await transfers.all_but(2);
      if (!op.is_sound()) arriving_count = 0;
      held.resize(held.size() - leaving_count + arriving_count);
      transfers.receive(previous, view_of(std::span(held).last(arriving_count)));
      co_await transfers.finish();
    }
  }

  std::vector<Parcel>& held_;
};

}  // namespace

std::vector<Edge> deliver_to_their_ends(const Communicator& parent, std::span<const Edge> named) {
  std::vector<Parcel> parcels;
  for (const Edge& edge : named) {
    const std::pair order(parent.rank(), static_cast<int>(&edge - named.data()));
    parcels.push_back({edge.source, order, edge});
    if (edge.destination != edge.source) parcels.push_back({edge.destination, order, edge});
  }
  pass_on(blocking<Routing>("PMPI_Dist_graph_create (routing)", parent.handle(), &parcels));
  std::ranges::sort(parcels, {}, &Parcel::order);
  std::vector<Edge> own(parcels.size());
  std::ranges::transform(parcels, own.begin(), &Parcel::edge);
  return own;
}

}  // namespace sluice::mpi
