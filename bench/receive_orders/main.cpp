// Times a late collector that takes the same burst in several orders. See bench/README.md.
#include <functional>
#include <nlohmann/json.hpp>

#include "common/command_line.h"
#include "common/payload.h"

namespace bench {
namespace {

struct Order {
  bool goes_round = false;  // every sender's first result comes before anyone's second
  bool has_tag_for_each_result = false;
  bool names_senders = false;
  bool probes = false;  // before each receive, for a tag that nobody sends
};

const std::map<std::string, Order> kOrders{
    {"arrival", {}},
    {"probing", {.probes = true}},
    {"by-sender", {.names_senders = true}},
    {"round", {.goes_round = true, .names_senders = true}},
    {"round-with-tags",
     {.goes_round = true, .has_tag_for_each_result = true, .names_senders = true}},
    {"by-tag", {.goes_round = true, .has_tag_for_each_result = true}},
};

struct Burst {
  Group group{MPI_COMM_WORLD};
  std::uint64_t seed = 1;
  int results = 8;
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
};

void send(const Burst& burst, const Order& order) {
  const int self = burst.group.rank;
  for (int index = 0; index < burst.count(self); ++index) {
    std::vector<std::byte> result(burst.bytes(self, index));
    fill_payload(result, burst.key(self, index));
    MPI_Send(result.data(), static_cast<int>(result.size()), MPI_BYTE, 0,
             order.has_tag_for_each_result ? index : 0, burst.group.comm);
  }
}

struct Wanted {
  int sender;
  int index;
};

std::vector<Wanted> plan(const Burst& burst, const Order& order) {
  std::vector<Wanted> all;
  for (int sender = 0; sender < burst.group.size; ++sender) {
    for (int index = 0; index < burst.count(sender); ++index) all.push_back({sender, index});
  }
  if (order.goes_round) std::ranges::stable_sort(all, {}, &Wanted::index);
  return all;
}

double seconds_to_collect(const Burst& burst, const Order& order) {
  constexpr int kAbsentTag = 32'767;
  const std::vector<Wanted> all = plan(burst, order);
  std::vector<int> received(burst.group.size);
  std::vector<std::byte> buffer(2 * burst.result_bytes);
  const double began = MPI_Wtime();
  for (const Wanted& wanted : all) {
    MPI_Status status;
    int found = 0;
    if (order.probes) MPI_Iprobe(MPI_ANY_SOURCE, kAbsentTag, burst.group.comm, &found, &status);
    if (found != 0) wrong_answer("a probe found a tag that nobody sent");
    MPI_Recv(buffer.data(), static_cast<int>(buffer.size()), MPI_BYTE,
             order.names_senders ? wanted.sender : MPI_ANY_SOURCE,
             order.has_tag_for_each_result ? wanted.index : 0, burst.group.comm, &status);
    const int sender = status.MPI_SOURCE;
    const int index = received.at(sender)++;
    const auto result = std::span(buffer).first(bytes_received(status));
    if (result.size() != burst.bytes(sender, index) ||
        !check_payload(result, burst.key(sender, index))) {
      wrong_answer("result {} from rank {} is altered or out of order", index, sender);
    }
  }
  return MPI_Wtime() - began;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  using namespace bench;
  MPI_Init(&argc, &argv);
  Burst burst;
  int turns = 3;
  std::vector<std::string> chosen;
  for (const auto& [name, order] : kOrders) chosen.push_back(name);
  CLI::App app("A late collector that takes the same burst in several orders.");
  app.option_defaults()->always_capture_default();
  app.add_option("orders", chosen)->check(CLI::IsMember(kOrders));
  app.add_option("--results", burst.results, "From each rank")->check(CLI::Range(1, 4000));
  app.add_option("--bytes", burst.result_bytes, "Of a result")->check(CLI::Range(1, 32'768));
  app.add_flag("--uneven", burst.is_uneven, "Random counts and sizes, and a few busy senders");
  app.add_option("--turns", turns)->check(CLI::PositiveNumber);
  app.add_option("--seed", burst.seed);
  parse_or_exit(app, argc, argv);

  std::map<std::string, std::vector<long>> milliseconds;
  for (int turn = 0; turn < turns; ++turn, ++burst.seed) {
    for (const std::string& name : chosen) {
      send(burst, kOrders.at(name));
      MPI_Barrier(burst.group.comm);
      if (burst.group.rank == 0) {
        milliseconds[name].push_back(
            std::lround(1e3 * seconds_to_collect(burst, kOrders.at(name))));
      }
      MPI_Barrier(burst.group.comm);
    }
  }
  if (burst.group.rank == 0) fmt::print("{}\n", nlohmann::json(milliseconds).dump());
  MPI_Finalize();
}
