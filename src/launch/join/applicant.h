// One machine's side of a join, before and after the exchange with machine 0.
#pragma once

#include "agent/agent.h"
#include "launch/join/join_messages.h"
#include "launch/run_options.h"

namespace sluice::launch {

// The key of the join's port.
Key join_key(const std::string& secret);

struct Applicant {
  // Throws LaunchError.
  explicit Applicant(const RunOptions& options);

  // Where this machine should listen for a given port.
  os::SocketAddress listening_address(std::uint16_t port) const;
  // Ends the join on this side. Call it once.
  AgentSetup take_place_in(const JoinRoster& roster);

  const RunOptions& options;
  os::SocketAddress join_address;
  const Key key;                                        // of the join's port
  const std::optional<os::SocketAddress> link_address;  // if --interface chose one
  os::FileDescriptor link_listener;
  Application application;
};

}  // namespace sluice::launch
