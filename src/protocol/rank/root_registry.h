// Lets at most one rank be the root of a broadcast or scatter.
//
// Two roots that each serve their own followers never hear of each other. So a root first *claims*
// the operation from the endpoint of the team's rank 0, which needs no help from that rank's
// program.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "protocol/rank/base/requests.h"

namespace sluice {

// Its owner keeps it in place until it is done.
struct RootClaim {
  RankId registrar = 0;
  ContextId context = 0;
  Tag tag = 0;
  std::uint32_t number = 0;
  Stamp history = 0;
  CompletionListener* listener = nullptr;

  bool done = false;
  bool is_refused = false;
  ListHook<RootClaim> hook{};
};

class RootRegistry {
 public:
  // False if the path is full.
  using Send = std::function<bool(const PacketHeader&)>;
  RootRegistry(RankId self, Send send) : self_(self), send_(std::move(send)) {}

  void start(RootClaim& claim);
  void on_packet(const PacketHeader& header);
  bool has_output() const { return !due_.empty() || !answers_.empty(); }
  void send_what_is_due();

 private:
  struct Entry {
    ContextId context = 0;  // that of no collective
    Tag tag = 0;
    std::uint32_t number = 0;
    Stamp history = 0;
    RankId root = 0;
  };
  // A later claim may take an entry's place. Only the ledger of collectives then finds two roots.
  static constexpr std::size_t kEntries = 4096;

  bool grants(const Entry& wanted);

  const RankId self_;
  const Send send_;
  std::vector<Entry> entries_ = std::vector<Entry>(kEntries);
  IntrusiveList<RootClaim, &RootClaim::hook> due_, asked_;
  std::deque<PacketHeader> answers_;  // one for each of the peers' pending claims
};

}  // namespace sluice
