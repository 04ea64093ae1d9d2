// Who sends what to whom. It is all a function of the options, so senders and collectors agree
// without talking, and no rank keeps a table of the others.
#pragma once

#include <optional>
#include <vector>

#include "main_job/options.h"

namespace bench {

enum Tag : int { kHaloTag, kResultTag, kPrefillTag, kPingTag, kStartTag, kStopTag, kReductionTag };

// One volley from every rank at the collectors: a step's results, or the prefill.
struct Volley {
  Tag tag;
  int step;
};

struct Message {
  std::uint64_t key;  // decides the content, and differs for every message of the job
  std::size_t bytes;
};

// Collectors are numbered from 0, the busiest; senders go by rank.
class Traffic {
 public:
  Traffic(const Options& options, int ranks);

  [[nodiscard]] int collectors() const { return static_cast<int>(shares_.size()); }
  [[nodiscard]] int rank_of(int collector) const;
  [[nodiscard]] std::optional<int> collector_at(int rank) const;

  [[nodiscard]] int count(Volley volley, int sender, int collector) const;
  [[nodiscard]] Message message(Volley volley, int sender, int collector, int index) const;
  [[nodiscard]] std::size_t largest_message_bytes() const;

 private:
  [[nodiscard]] std::size_t result_size(std::uint64_t key) const;

  Options options_;
  int ranks_;
  double burst_;
  std::vector<double> shares_;  // of all results, by collector
};

}  // namespace bench
