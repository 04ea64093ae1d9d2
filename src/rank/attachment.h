// A process's place in its machine's shared memory, and its way to the agent.
#pragma once

#include "rank/hosted/other_launchers.h"
#include "shm/segment.h"

namespace sluice {

class Attachment {
 public:
  // As the environment says; without a launcher, in a segment of its own.
  static Attachment from_environment();

  const shm::Segment& segment() const { return segment_; }
  const shm::MachineFacts& facts() const { return segment_.facts(); }
  shm::MachineBoard& machine() const { return segment_.machine(); }
  shm::RankBoard& board() const { return segment_.board(index_); }
  shm::PacketRing& inbox() const { return segment_.inbox(index_); }
  shm::PacketRing& outbox() const { return segment_.outbox(index_); }

  RankId rank() const { return segment_.first_rank() + index_; }
  std::int32_t index() const { return index_; }
  bool has_agent() const { return facts().agent_pid != 0; }

  // These matter under another launcher; see Admission.
  const std::optional<AgentLine>& agent_line() const { return agent_line_; }
  std::span<const RankId> world_order() const { return world_order_; }
  int world_rank() const;
  pid_t common_ancestor() const { return common_ancestor_; }

  void wake_agent() const;
  // After a change on this rank's board.
  void tell_agent() const;
  void beat() const;

 private:
  explicit Attachment(Admission admission);

  shm::Segment segment_;
  std::int32_t index_;
  os::FileDescriptor agent_bell_;
  std::optional<AgentLine> agent_line_;
  std::vector<RankId> world_order_;
  pid_t common_ancestor_;
};

}  // namespace sluice
