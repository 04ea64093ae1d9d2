// MPI calls that write down what they are given and what they return. They judge nothing.
#pragma once

#include <mpi.h>

#include <functional>
#include <map>

#include "record.h"
#include "support/payload.h"

namespace sluice_test {

// Thrown by a call that returned an error.
struct JobFailed {};

// The tag tells the communicator, so that the checker knows which messages MPI keeps in order:
// tags from kFirstResultTag up travel on a communicator of their own.
inline constexpr int kFirstResultTag = 128;
inline constexpr int kAnyResultTag = -1;
inline constexpr int kLargestMessage = 200'000;

enum class Style { kBlocking, kWait, kTestLoop, kProbe, kIprobeLoop };

class RecordedMpi {
 public:
  RecordedMpi(const std::string& folder, int largest_message);

  int rank() const { return rank_; }
  int size() const { return size_; }

  void Send(int to, int tag, int bytes);
  void SendSynchronously(int to, int tag, int bytes);
  void StartSend(int to, int tag, int bytes);
  void FinishSends();
  // Returns the tag that arrived.
  int Receive(int from, int tag, Style style);
  void Barrier(MPI_Comm comm);
  // Sums `value`, and sets `flag` everywhere if it is set anywhere.
  double Sum(double value, bool& flag, MPI_Comm comm);
  void Finalize();
  // For after a failure: tries every kind of call once more.
  void CallEverything();

  // Of all that was received so far, in whatever order.
  std::uint64_t received_fingerprint() const { return received_fingerprint_; }

  // For calls that are made elsewhere. Invoke records an error, and throws the first one.
  void Invoke(Call call, const std::function<int()>& function);
  // Makes the next payload for a rank, and records it as sent.
  Bytes Prepare(int to, int tag, int bytes);
  void NoteArrival(int from, int tag, std::span<const unsigned char> bytes,
                   Kind kind = Kind::kReceived);
  void NoteResult(std::uint64_t bits) { received_fingerprint_ += Scramble(bits); }

 private:
  void Probe(int from, int tag, MPI_Comm comm, Style style, MPI_Status& status);
  void Complete(MPI_Request& request, Style style, MPI_Status& status);
  MPI_Comm CommFor(int tag) const;

  int rank_, size_;
  Record record_;
  MPI_Comm results_ = MPI_COMM_NULL;
  bool failed_ = false;
  std::map<int, std::uint64_t> sent_;
  std::vector<std::pair<MPI_Request, Bytes>> started_;
  Bytes inbox_;
  std::uint64_t received_fingerprint_ = 0;
};

}  // namespace sluice_test
