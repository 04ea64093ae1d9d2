// The list of a job's machines, with the name and address of each.
//
// If the launcher sent all of it to every machine, one process would send N * N entries. So only
// machine 0 and its deputy get all of it. Every other machine gets its first contacts, which is all
// that it needs to bring its links up. The whole list then travels down the tree, just ahead of the
// word that the start has been passed. So a machine has it before any rank in the job can send.
#pragma once

#include <string>
#include <vector>

#include "protocol/agent/base/tree.h"

namespace sluice {

struct Listing {
  NodeId node = 0;
  std::string host_name;
  std::string address;  // means something only to the Wire
};

// A name is cut to 255 bytes.
void put_listing(RecordBytes& out, const Listing& listing);
// Throws ProtocolViolation.
Listing take_listing(ConstBytes& bytes, std::int32_t nodes);

// One machine's part in passing the list down. The Lifecycle owns it.
class MachineList {
 public:
  // What arrives is written to `host_names`, unless that is empty, and told to the wire.
  MachineList(std::int32_t nodes, const Tree& tree, RecordWriter writer,
              std::vector<std::string>& host_names, Wire& wire)
      : nodes_(nodes), tree_(tree), writer_(writer), host_names_(host_names), wire_(wire) {}

  // At the root, once all links are up.
  void send_down(std::span<const Listing> listings);
  void on_record(NodeId from, ConstBytes body);

 private:
  void send_to_children(std::uint32_t count, ConstBytes listings);

  const std::int32_t nodes_;
  const Tree& tree_;
  RecordWriter writer_;
  std::vector<std::string>& host_names_;
  Wire& wire_;
};

}  // namespace sluice
