#include "mpi/files/transfer/hints.h"

#include <array>
#include <charconv>
#include <map>

#include "mpi/objects/process.h"

namespace sluice::mpi {
namespace {

constexpr std::array<std::string_view, 3> kUseNames = {"automatic", "enable", "disable"};

void parse(std::string_view text, int& value) {
  int number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end() && number > 0) value = number;
}

void parse(std::string_view text, Hints::Use& use) {
  const auto* name = std::ranges::find(kUseNames, text);
  if (name != kUseNames.end()) use = Hints::Use(name - kUseNames.begin());
}

void apply(Hints& hints, std::string_view key, std::string_view value) {
  if (key == "cb_buffer_size") parse(value, hints.window_bytes);
  if (key == "cb_nodes") parse(value, hints.most_aggregators);
  if (key == "cb_config_list" && value == "*:*") hints.aggregators_per_machine = INT32_MAX;
  if (key == "cb_config_list" && value.starts_with("*:")) {
    parse(value.substr(2), hints.aggregators_per_machine);
  }
  if (key == "romio_cb_read") parse(value, hints.two_phase_reads);
  if (key == "romio_cb_write") parse(value, hints.two_phase_writes);
  if (key == "romio_no_indep_rw" && (value == "true" || value == "false")) {
    hints.is_only_collective = value == "true";
  }
}

}  // namespace

void Hints::update(CollectiveFileCall& call, MPI_Info info) {
  if (call.is_first_rank() && info != MPI_INFO_NULL) {
    call.run_or_fail_job([&] {
      for (const auto& [key, value] : Info::from(info).hints()) apply(*this, key, value);
    });
    if (is_only_collective) two_phase_reads = two_phase_writes = Use::kAlways;
  }
  call.broadcast(std::as_writable_bytes(std::span(this, 1)));
}

Ref<Info> Hints::as_info(const Communicator& ranks) const {
  const bool is_every_rank = aggregators_per_machine == INT32_MAX;
  return Info::create(std::vector<Info::Hint>{
      {"cb_buffer_size", std::to_string(window_bytes)},
      {"cb_nodes", std::to_string(aggregators(ranks).size())},
      {"cb_config_list", "*:" + (is_every_rank ? "*" : std::to_string(aggregators_per_machine))},
      {"romio_cb_read", std::string(kUseNames[int(two_phase_reads)])},
      {"romio_cb_write", std::string(kUseNames[int(two_phase_writes)])},
      {"romio_no_indep_rw", is_only_collective ? "true" : "false"}});
}

// Each machine's first rank comes before any machine's second.
std::vector<int> Hints::aggregators(const Communicator& ranks) const {
  std::map<NodeId, int> ranks_seen;
  std::vector<std::pair<int, int>> places_and_ranks;
  for (int rank = 0; rank < ranks.size(); ++rank) {
    const int place = ranks_seen[runtime().shape().node_of(ranks.group().world_rank(rank))]++;
    if (place < aggregators_per_machine) places_and_ranks.emplace_back(place, rank);
  }
  std::ranges::sort(places_and_ranks);
  std::vector<int> chosen;
  for (const auto& [place, rank] : places_and_ranks) {
    if (std::ssize(chosen) < most_aggregators) chosen.push_back(rank);
  }
  return chosen;
}

}  // namespace sluice::mpi
