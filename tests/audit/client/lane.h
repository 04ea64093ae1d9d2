// Messages that are recorded on both sides. Each begins with its number among those from its sender
// to its receiver on its lane, and the rest of its bytes are unlike any other message's.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "buffer.h"
#include "world.h"

namespace audit {

constexpr int kSmallestMessage = 8;  // that has room for its number

struct Pattern {
  int source = MPI_ANY_SOURCE;
  int tag = MPI_ANY_TAG;
  std::optional<int> capacity = {};  // if not the lane's
  uint64_t shape = 0;                // see Buffer
};

enum class Mode { kBlocking, kNonblocking, kSynchronous, kBuffered, kPersistent, kFreed };

// A communicator of the whole world, for one thread. Making one is collective.
class Lane {
 public:
  Lane(std::string name, int largest_message);
  // Another thread's use of the same communicator, in which its receives have their own order.
  Lane(const Lane& shared, int thread);
  Lane(const Lane&) = delete;

  void send(int to, int tag, int bytes, Mode mode = Mode::kBlocking, uint64_t shape = 0);
  bool cancel_latest_send();  // true if it will not be delivered
  void broadcast(int root, int bytes);

  MPI_Status receive(Pattern pattern);
  void post(Pattern pattern);
  bool post_and_cancel(Pattern pattern);  // true if a message came all the same
  MPI_Status probe_and_receive(Pattern pattern);
  std::optional<MPI_Status> poll_and_receive(Pattern pattern);
  MPI_Status match_and_receive(Pattern pattern);
  std::optional<MPI_Status> poll_and_match(Pattern pattern);

  bool test_receives();  // true once none is pending
  bool has_receives() const { return !receives_.empty(); }
  MPI_Status wait_for_any_receive();
  std::optional<MPI_Status> cancel_earliest_receive();  // the message that came all the same
  void wait_for_all();
  void forget_freed_sends() { freed_.clear(); }  // once they are known to have been received

  MPI_Comm communicator() const { return communicator_; }

 private:
  struct Transfer {
    Buffer buffer;
    Pattern pattern = {};
    long posted = 0;
    std::string description = {};  // of a send, as it was recorded
    MPI_Request request = MPI_REQUEST_NULL;
  };
  using Transfers = std::list<Transfer>;

  Transfer compose(int to, int tag, int bytes, uint64_t shape);
  MPI_Status receive_from(int source, int tag, Pattern recorded);
  Transfer prepare(Pattern pattern);
  void record_arrival(Transfer& transfer, const MPI_Status& status);
  void record_probe(const MPI_Status& status);
  MPI_Status receive_probed(Pattern pattern, const MPI_Status& probed);
  std::optional<MPI_Status> cancel_receive(Transfers::iterator transfer);

  std::string name_;
  int largest_message_;
  MPI_Comm communicator_ = MPI_COMM_NULL;
  std::vector<uint64_t> sent_to_;
  long posted_ = 0;
  Transfers sends_;
  Transfers freed_;
  Transfers receives_;
};

}  // namespace audit
