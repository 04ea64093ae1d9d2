// One thread cannot read, check and copy all that hundreds of machines send to a collector, while
// the machine's other ranks only wait for it. So when long reads take much of the agent's time, it
// gives them to ReaderThreads on the cores that are idle. See journal/reader-threads.md.
//
// The Machine is still called by the agent's thread alone, and so is everything here.
#pragma once

#include <list>

#include "agent/reader_thread.h"
#include "agent/shared_ranks.h"

namespace sluice {

class Readers {
 public:
  // `spare_cores` are those that neither a rank nor an agent needs.
  Readers(const shm::Segment& segment, Network& network, SharedRanks& ranks, int agent_bell,
          int spare_cores);

  // Returns whether any read is under way, or has just been.
  bool advance(Time now);
  // Whether advance() has something to do. If so, the agent must not sleep.
  bool has_news() const;
  Time deadline() const;

  // A better core for the agent, if there are reads to share and its own is not idle.
  std::optional<int> core_for_agent(Time now) const;

 private:
  using Stage = ReaderThread::Stage;

  void weigh_load(Time now);
  void finish(ReaderThread& reader);
  bool must_wait_for_room(std::size_t bytes, Time now);
  void deliver(ReaderThread& reader, Time now);
  void show_copies() const;
  void hand_out_reads(Time now);
  ReaderThread* find_free_reader(Time now);
  ReaderThread* start_reader(std::optional<int> cpu);
  std::optional<int> cpu_lent_by(std::int32_t index, Time now) const;

  const shm::Segment& segment_;
  Network& network_;
  SharedRanks& ranks_;
  const int agent_bell_;
  const int spare_cores_;

  struct Busy {
    ReaderThread* reader;
    std::uint64_t inboxes = 0;  // to which it is copying, as a SharedSet
  };
  std::list<ReaderThread> threads_;
  std::vector<Busy> busy_;  // oldest read first
  bool can_start_threads_ = true;
  std::vector<Time> receives_until_;  // by rank: it has just been given much

  Duration load_{};
  Duration lost_{};  // by readers, lately
  Duration pause_{};
  Time paused_until_{};
  Time weighed_at_{};
  bool is_sharing_ = false;
  Time held_until_ = kNever;
};

}  // namespace sluice
