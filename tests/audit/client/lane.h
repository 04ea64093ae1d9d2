// Messages that are recorded on both sides. Each begins with its number among those from its sender
// to its receiver on its lane, and the rest of its bytes are unlike any other message's.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <list>
#include <vector>

namespace audit {

constexpr int kKiB = 1024;
constexpr int kMiB = 1024 * kKiB;
constexpr int kSmallestMessage = 8;

struct World {
  int rank = -1;
  int size = 0;
  MPI_Request never_matched = MPI_REQUEST_NULL;  // so that a failure always finds a pending call
};
inline World world;

// After an error, records it and what later calls return, and exits.
void checked(int code, const char* call);
#define CHECKED(function, ...) ::audit::checked(function(__VA_ARGS__), #function)

uint64_t scramble(uint64_t a, uint64_t b = 0, uint64_t c = 0);

struct Pattern {
  int source = MPI_ANY_SOURCE;
  int tag = MPI_ANY_TAG;
};

enum class Mode { kBlocking, kNonblocking, kSynchronous };

// A communicator of the whole world. Making one is collective.
class Lane {
 public:
  Lane(const char* name, int largest_message);
  Lane(const Lane&) = delete;

  void send(int to, int tag, int bytes, Mode mode = Mode::kBlocking);
  void broadcast(int root, int bytes);

  MPI_Status receive(Pattern pattern);
  void post(Pattern pattern);
  bool post_and_cancel(Pattern pattern);  // true if a message came all the same
  void probe_and_receive(Pattern pattern);
  bool poll_and_receive(Pattern pattern);
  void match_and_receive(Pattern pattern);

  bool test_receives();  // true once none is pending
  void wait_for_all();

  MPI_Comm communicator() const { return communicator_; }

 private:
  using Bytes = std::vector<unsigned char>;
  struct Transfer {
    Bytes bytes;
    Pattern pattern;
    long posted = 0;
    MPI_Request request = MPI_REQUEST_NULL;
  };

  Bytes compose(int to, int tag, int bytes);
  Transfer prepare(Pattern pattern);
  void record_arrival(const Transfer& transfer, const MPI_Status& status);
  void record_probe(const MPI_Status& status);
  void receive_probed(Pattern pattern, const MPI_Status& probed);

  const char* name_;
  int largest_message_;
  MPI_Comm communicator_ = MPI_COMM_NULL;
  std::vector<uint64_t> sent_to_;
  long posted_ = 0;
  std::list<Transfer> sends_;
  std::list<Transfer> receives_;
};

}  // namespace audit
