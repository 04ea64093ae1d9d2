// A join is one message each way: a machine's Application, and machine 0's JoinRoster or refusal.
#pragma once

#include <map>

#include "launch/net/secure_connection.h"

namespace sluice::launch {

inline constexpr const char* kVersionTerm = "Sluice version";

struct Application {
  // What all machines must agree on, by the name that the user knows it by.
  std::map<std::string, std::string> terms;
  NodeId node = 0;
  std::string attempt;  // random; tells a process that calls again from another with its node id
  std::string host_name;
  std::string boot_id;    // the same for machines that share their cores
  std::string link_host;  // empty: the address that this message comes from
  std::uint16_t link_port = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Application, terms, node, attempt, host_name, boot_id, link_host,
                                   link_port)

// Columns by machine, which keeps it small: everyone gets all of it.
struct JoinRoster {
  // Of the job's key; random. It must stay hidden: with it, a link's handshake would confirm a
  // guess of the secret.
  std::string seed;
  std::vector<std::string> host_names;
  std::vector<std::string> hosts;  // as machine 0 sees them, in numbers
  std::vector<std::uint16_t> link_ports;
  std::vector<std::int32_t> nodes_on_host;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JoinRoster, seed, host_names, hosts, link_ports, nodes_on_host)

// Machine 0's answer has one of these keys.
inline constexpr const char* kRosterKey = "roster";
inline constexpr const char* kRefusalKey = "refusal";  // a line for the user

}  // namespace sluice::launch
