// The messages of one call that makes a communicator, among processes that have none for it yet.
//
// Several threads may make communicators at once, from the same parent. Their messages travel on
// its collective context, where no receive of the program's can take them, under negative tags.
// There are too few of those for every integer tag of two constructors, and for every string. So
// some conversations put a label into each message, and share tags: whichever thread receives a
// message leaves it for the one that has its label.
#pragma once

#include <string>
#include <vector>

#include "mpi/objects/communicator/communicator.h"
#include "mpi/objects/process.h"

namespace sluice::mpi {

// MPI_TAG_UB.
inline constexpr Tag kLargestTag = 0x3fffffff;

class Conversation {
 public:
  // Among all of the parent, which make such calls one at a time.
  static Conversation of_all(const Communicator& parent);
  // For MPI_Comm_create_group.
  static Conversation of_group(const Communicator& parent, Tag tag);
  // For MPI_Intercomm_create.
  static Conversation of_leaders(const Communicator& peer, Tag tag);
  // For MPI_Intercomm_create_from_groups.
  static Conversation named(const Communicator& world, std::string_view text);

  // It may wait for the receiver. No message is longer than a list of all the job's ranks, or 8
  // bytes.
  void send(Call& call, RankId destination, ConstBytes data) const;
  // Returns the length.
  std::size_t receive(Call& call, RankId source, Bytes room) const;

 private:
  Conversation(const Communicator& parent, Tag tag, std::string label = {})
      : context_(parent.collective_context()), tag_(tag), label_(std::move(label)) {}
  static Conversation labelled(const Communicator& parent, std::string label);

  std::size_t receive_labelled(Call& call, const Pattern& pattern, Bytes room) const;

  ContextId context_;
  Tag tag_;
  std::string label_;  // empty if the tag is enough
};

}  // namespace sluice::mpi
