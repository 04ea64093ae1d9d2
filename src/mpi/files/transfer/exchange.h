// The messages of one round of a two-phase call. Every rank is a Client, which sends its batches to
// the aggregators, and some are also a Server. To write, a client sends a batch's list and data. To
// read, it sends the list, and the server replies with the data.
//
// Each keeps a few batches in flight, in a ring of its own. The runtime's lock guards the requests
// in them, but copying and the disk are done outside it. So the owner loops: it calls start_more()
// on both, waits in a Call until either's look() is true, and then calls go_on() on both.
#pragma once

#include <array>

#include "mpi/files/transfer/access.h"
#include "mpi/files/transfer/collective_file_call.h"
#include "protocol/rank/base/requests.h"

namespace sluice::mpi {

struct BatchInFlight {
  Batch batch;
  SendRequest send;
  ReceiveRequest receive;
};

struct Ring : std::array<BatchInFlight, 4> {
  // The nth of all the batches that pass through it.
  BatchInFlight& turn(std::size_t number) { return (*this)[number % size()]; }
};

// The next bytes of an access, which all lie in one aggregator's window.
struct Share {
  int aggregator;
  std::uint64_t bytes;
};

class Client {
 public:
  Client(CollectiveFileCall& call, Ring& ring, Access& access, std::span<Share> shares)
      : call_(call), ring_(ring), access_(access), shares_(shares) {}

  void start_more();
  bool is_done() const { return finished_ == started_; }
  // Under the runtime's lock: notes which messages are complete, and says if go_on() has work.
  bool look();
  void go_on();

 private:
  CollectiveFileCall& call_;
  Ring& ring_;
  Access& access_;
  std::span<Share> shares_;
  // Counts of batches.
  std::size_t started_ = 0;
  std::size_t delivered_ = 0;
  std::size_t finished_ = 0;
};

class Server {
 public:
  // The clients have `bytes` in the window in all. With none, this does nothing.
  Server(CollectiveFileCall& call, Ring& ring, Direction direction, std::uint64_t bytes)
      : call_(call), ring_(ring), direction_(direction), bytes_left_(bytes) {}

  void start_more();
  bool is_done() const { return freed_ == posted_; }
  bool look();
  // `serve` puts a batch's data in the window, or fills it in. It returns how much there is.
  void go_on(FunctionRef<std::size_t(const Batch&)> serve);

 private:
  CollectiveFileCall& call_;
  Ring& ring_;
  Direction direction_;
  std::uint64_t bytes_left_;
  // Counts of batches.
  std::size_t posted_ = 0;
  std::size_t arrived_ = 0;
  std::size_t served_ = 0;
  std::size_t freed_ = 0;
};

}  // namespace sluice::mpi
