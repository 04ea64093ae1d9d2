// Moves the faces of a long halo. One goes each way between two neighbours, its receive is posted
// first, and its length is known. So it needs no envelope, no matching and no clear-to-send.
//
// Between nodes a face goes from buffer to buffer on a socket of its own, with a tag for each
// frame. Within a node it goes in the way that journal/halos.md found fastest for its length.
#pragma once

#include "floor/node.h"
#include "protocol/common/crypto/one_time_tags.h"
#include "rank/inbox_copier.h"

namespace bench::floor {

class Faces {
 public:
  static constexpr std::size_t kLeastBytes = 32 * kKiB;

  explicit Faces(const Node& node)
      : node_(node), copier_(node.per_node()), peers_(node.job_size()) {}

  void send(ConstBytes face, int destination);
  void receive(sluice::Bytes face, int source);
  bool awaits(int source) const { return !peers_[source].in.rest.empty(); }
  // Until all that were begun have been sent and received.
  void await_all();

 private:
  // One direction of a pair of ranks.
  template <class Span>
  struct Stream {
    Span rest;  // of the face, from the start of the present frame
    int socket = -1;
    std::size_t moved_bytes = 0;  // of that frame and its tag
    sluice::link::FrameTag tag{};
  };
  struct Peer {
    Stream<ConstBytes> out;
    Stream<sluice::Bytes> in;
  };

  bool is_local(int rank) const { return rank / node_.per_node() == node_.index; }
  void take_local(int source);
  void write_frame(int destination);
  void read_frame(int source);

  const Node& node_;
  sluice::InboxCopier copier_;
  std::vector<Peer> peers_;
  std::vector<int> destinations_, sources_;  // of the unfinished faces
};

}  // namespace bench::floor
