// Times a late collector that takes the same burst in several orders. See bench/README.md.
#include <array>
#include <nlohmann/json.hpp>

#include "common/command_line.h"
#include "common/payload.h"
#include "receive_orders/order.h"

namespace bench {
namespace {

const std::vector<std::string> kUsualOrders{
    "any-source",
    "by-sender",
    "round",
    "round+tags",
    "round+tags+any-source",
    "any-source+vain-probes",
    "round+tags+results-down",
    "round+tags+results-down+any-source",
    "round+tags+results-down+probe",
    "round+tags+results-down+mprobe",
    "round+communicators+results-down+any-tag",
    "round+senders-strided",
    "tags+senders-strided+results-down",
    "round+numbered+any-source",
    "round+numbered+any-source+senders-down+results-down",
    "round+numbered+any-source+probe",
    "shuffled+numbered+any-source+irecv",
    "shuffled+numbered+irecv",
};

struct Burst {
  Group group{MPI_COMM_WORLD};
  std::array<MPI_Comm, 4> communicators{};
  std::uint64_t seed = 1;
  int results = 8;
  int for_later = 0;
  std::size_t result_bytes = 8192;
  bool is_uneven = false;

  int count(int sender) const {
    if (sender == 0 || !is_uneven) return sender == 0 ? 0 : results;
    return static_cast<int>(derive(seed, sender) % (2 * results + 1)) * (sender % 32 == 5 ? 4 : 1);
  }
  std::uint64_t key(int sender, int index) const { return derive(seed, sender, index); }
  std::size_t bytes(int sender, int index) const {
    return is_uneven ? key(sender, index) % (2 * result_bytes) : result_bytes;
  }
  std::size_t most_bytes() const { return (is_uneven ? 2 : 1) * result_bytes; }
  MPI_Comm comm_of(const Order& order, int index) const {
    return communicators.at(index % order.communicators);
  }
};

constexpr int kBytesForLater = 8192;

// The buffers must stay until the requests are done.
struct Sends {
  std::vector<std::vector<std::byte>> buffers;
  std::vector<MPI_Request> requests;
};

Sends send(const Burst& burst, const Order& order) {
  constexpr std::size_t kLongestEager = 65'536;
  const int self = burst.group.rank;
  const std::vector<std::byte> filler(kBytesForLater);
  for (int each = 0; self > 0 && each < burst.for_later; ++each) {
    MPI_Send(filler.data(), kBytesForLater, MPI_BYTE, 0, 0, burst.group.comm);
  }
  if (burst.for_later > 0) MPI_Barrier(burst.group.comm);
  Sends sends;
  for (int index = 0; index < burst.count(self); ++index) {
    std::vector<std::byte> result(burst.bytes(self, index));
    fill_payload(result, burst.key(self, index));
    const int bytes = static_cast<int>(result.size());
    const int tag = tag_of(order, {self, index}, burst.group.size - 1);
    const MPI_Comm comm = burst.comm_of(order, index);
    if (result.size() <= kLongestEager) {
      MPI_Send(result.data(), bytes, MPI_BYTE, 0, tag, comm);
      continue;
    }
    MPI_Isend(sends.buffers.emplace_back(std::move(result)).data(), bytes, MPI_BYTE, 0, tag, comm,
              &sends.requests.emplace_back());
  }
  return sends;
}

class Collector {
 public:
  Collector(const Burst& burst, const Order& order)
      : burst_(burst), order_(order), received_(std::size_t{4} * burst.group.size) {
    std::vector<int> counts(burst.group.size);
    for (int rank = 0; rank < burst.group.size; ++rank) counts[rank] = burst.count(rank);
    wanted_ = results_in(order, counts, burst.seed);
    const bool is_at_once = order.call == Order::Call::kAllAtOnce;
    memory_.resize(burst.most_bytes() * (is_at_once ? wanted_.size() : 1));
  }

  double seconds_to_collect() {
    const double began = MPI_Wtime();
    for (const Result& wanted : wanted_) receive(wanted);
    std::vector<MPI_Status> statuses(requests_.size());
    MPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), statuses.data());
    for (std::size_t each = 0; each < statuses.size(); ++each) {
      check(wanted_[each], statuses[each], buffer(each));
    }
    return MPI_Wtime() - began;
  }

 private:
  std::span<std::byte> buffer(std::size_t number) {
    return std::span(memory_).subspan(number * burst_.most_bytes(), burst_.most_bytes());
  }

  void receive(const Result& wanted) {
    using enum Order::Call;
    constexpr int kAbsentTag = (1 << 28) - 1;
    const MPI_Comm comm = burst_.comm_of(order_, wanted.index);
    int source = order_.has_any_source ? MPI_ANY_SOURCE : wanted.sender;
    int tag = order_.has_any_tag ? MPI_ANY_TAG : tag_of(order_, wanted, burst_.group.size - 1);
    const std::span<std::byte> room = buffer(requests_.size());
    const int bytes = static_cast<int>(room.size());
    MPI_Status status;
    int found = 0;
    if (order_.probes_in_vain) MPI_Iprobe(MPI_ANY_SOURCE, kAbsentTag, comm, &found, &status);
    if (found != 0) wrong_answer("a probe found a tag that nobody sent");
    if (order_.call == kAllAtOnce) {
      MPI_Irecv(room.data(), bytes, MPI_BYTE, source, tag, comm, &requests_.emplace_back());
      return;
    }
    if (order_.call == kMatchedProbe) {
      MPI_Message message;
      MPI_Mprobe(source, tag, comm, &message, &status);
      MPI_Mrecv(room.data(), bytes, MPI_BYTE, &message, &status);
      return check(wanted, status, room);
    }
    if (order_.call != kReceive) {
      if (order_.call == kProbe) MPI_Probe(source, tag, comm, &status);
      while (order_.call == kPoll && found == 0) MPI_Iprobe(source, tag, comm, &found, &status);
      source = status.MPI_SOURCE;
      tag = status.MPI_TAG;
    }
    MPI_Recv(room.data(), bytes, MPI_BYTE, source, tag, comm, &status);
    check(wanted, status, room);
  }

  // Unless the tag tells a sender's results apart, they must come in the order of sending.
  void check(const Result& wanted, const MPI_Status& status, std::span<std::byte> room) {
    const int sender = status.MPI_SOURCE;
    int index = wanted.index;
    if (order_.tags == Order::Tags::kOne || order_.has_any_tag) {
      const int comm = wanted.index % order_.communicators;
      index = comm + order_.communicators * received_.at(4 * sender + comm)++;
    }
    const auto result = room.first(bytes_received(status));
    if (result.size() != burst_.bytes(sender, index) ||
        !check_payload(result, burst_.key(sender, index))) {
      wrong_answer("result {} from rank {} is altered or out of order", index, sender);
    }
  }

  const Burst& burst_;
  const Order& order_;
  std::vector<Result> wanted_;
  std::vector<int> received_;  // by sender and communicator
  std::vector<std::byte> memory_;
  std::vector<MPI_Request> requests_;
};

// At the collector.
long milliseconds_of_step(const Burst& burst, const Order& order) {
  Sends sends = send(burst, order);
  MPI_Barrier(burst.group.comm);
  double seconds = 0;
  if (burst.group.rank == 0) {
    seconds = Collector(burst, order).seconds_to_collect();
    std::vector<std::byte> filler(kBytesForLater);
    for (int left = burst.for_later * (burst.group.size - 1); left > 0; --left) {
      MPI_Recv(filler.data(), kBytesForLater, MPI_BYTE, MPI_ANY_SOURCE, 0, burst.group.comm,
               MPI_STATUS_IGNORE);
    }
  }
  MPI_Waitall(static_cast<int>(sends.requests.size()), sends.requests.data(), MPI_STATUSES_IGNORE);
  MPI_Barrier(burst.group.comm);
  return std::lround(1e3 * seconds);
}

std::string complaint_about(const std::string& name) {
  try {
    order_named(name);
    return "";
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  MPI_Init(&argc, &argv);
  Burst burst;
  int turns = 3;
  bool shows_each = false;
  std::vector<std::string> chosen = kUsualOrders;
  std::string words = "Each is some of these words, joined by +:";
  for (const auto& [word, effect] : kWords) words += " " + word;
  CLI::App app("A late collector that takes the same burst in several orders.");
  app.option_defaults()->always_capture_default();
  app.add_option("orders", chosen, words)->check(complaint_about);
  app.add_option("--results", burst.results, "From each rank")->check(CLI::Range(1, 40'000));
  app.add_option("--bytes", burst.result_bytes, "Of a result")->check(CLI::Range(1, 1 << 20));
  app.add_option("--for-later", burst.for_later,
                 "Messages of 8 KiB that each rank sends first, and that are received last")
      ->check(CLI::Range(0, 1000));
  app.add_flag("--uneven", burst.is_uneven, "Random counts and sizes, and a few busy senders");
  app.add_flag("--progress", shows_each, "Print each step's time to the standard error");
  app.add_option("--turns", turns)->check(CLI::PositiveNumber);
  app.add_option("--seed", burst.seed);
  parse_or_exit(app, argc, argv);
  for (MPI_Comm& each : burst.communicators) MPI_Comm_dup(burst.group.comm, &each);

  std::map<std::string, std::vector<long>> milliseconds;
  for (int turn = 0; turn < turns; ++turn, ++burst.seed) {
    for (const std::string& name : chosen) {
      milliseconds[name].push_back(milliseconds_of_step(burst, order_named(name)));
      if (shows_each && burst.group.rank == 0) {
        fmt::print(stderr, "{:7} {}\n", milliseconds[name].back(), name);
      }
    }
  }
  if (burst.group.rank == 0) fmt::print("{}\n", nlohmann::json(milliseconds).dump());
  MPI_Finalize();
}
