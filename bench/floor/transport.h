// Moves messages between ranks. A sender copies and tags its message, and queues it on a lane.
// Ranks that are waiting anyway make the system calls for the whole node, and check the tags side
// by side. The receiver then copies each message once, out of the arena of the rank that read it.
#pragma once

#include "floor/arena.h"
#include "floor/matcher.h"

namespace bench::floor {

class Transport {
 public:
  Transport(const Node& node, Matcher& matcher)
      : node_(node),
        matcher_(matcher),
        arena_(node.memory_of(node.rank).arena),
        next_numbers_(node.job_size()) {}

  void send(const void* payload, std::size_t bytes, int destination, int tag);
  // Writes whatever waits on this rank's lanes, since the other ranks may all be computing.
  void flush();
  void await_receives();

 private:
  Lane& lane_to(int far_node) const;
  Block* allocate(std::size_t bytes);
  void deliver(const Message& message);
  bool write_any_lane();
  bool write(Lane& lane);
  bool read_any_lane();
  void read(Lane& lane, Block& block);
  void stall();

  const Node& node_;
  Matcher& matcher_;
  Arena arena_;
  std::vector<std::uint32_t> next_numbers_;  // by destination
};

}  // namespace bench::floor
