// What a front, its keepers and their agents say to each other.
//
// The front is the command that the user typed. A starter brings a keeper to life on each machine,
// with an Invitation, and the keeper calls the front. For each attempt it forks an agent.
#pragma once

#include "launch/address_book.h"
#include "launch/net/secure_connection.h"
#include "launch/run_options.h"
#include "os/socket_address.h"
#include "protocol/job/coordinator.h"

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Blame, kind, machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobFailure, declared_by, exit_code, cause, blame)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, kind, exit_code, cause, blame, declared_by)

namespace launch {

// Each comment begins with the word's body.
enum class Word : std::uint8_t {
  // From the front.
  kJob,      // pack(RunOptions), first of all
  kBegin,    // Orders
  kSignal,   // its number
  kKill,     // nothing: end the attempt without a grace
  kKnock,    // KnockOrders
  kSpares,   // how many are left; a keeper passes it on to its agent
  kDismiss,  // the job's exit code, last of all

  // To the front.
  kReady,        // Whereabouts
  kUnfit,        // why this keeper can take no part
  kTerminated,   // whether a scheduler sent it: the keeper itself has had SIGTERM or SIGHUP
  kStopped,      // an agent's own StopRequests, ahead of its failure or outcome
  kHearsay,      // likewise, a machine that has told the agents of its SIGTERM
  kLines,        // an agent's, for the user
  kReport,       // machine 0's report so far, as text
  kInterrupted,  // nothing: a signal to end the job has found the ranks still running
  kInputRead,    // how many bytes rank 0 has read; see front/lent_input.h
  kUnheeded,     // SIGUSR1 or SIGUSR2, on which no rank can act before the next attempt
  kIgnored,      // a kept one, which the next attempt gets unless some machine has said:
  kHeeded,       // a kept one, for which a rank has been ready
  kWatched,      // nothing: a `sluice status --watch` waits at this keeper for the exit code
  kSignalled,    // one of those, which a scheduler has sent to the keeper and its sound attempt
  kOrphans,      // whether their sign is up; see process/orphan_sign.h
  kKnocked,      // KnockResult
  kEnded,        // Outcome

  // Either way.
  kFailure,  // JobFailure
  kData,     // the stream's descriptor, and bytes; see streams.h
  kTaken,    // the stream's descriptor, and a count
};

struct Invitation {
  std::string build;  // all that follows on the line needs the same at both ends
  std::string secret;
  KeeperId keeper = 0;
  std::int32_t generation = 0;     // a keeper of a later one succeeds a dead one
  std::string socket_name;         // for a keeper that was forked; otherwise the rest holds
  std::string network;             // own_network() of the front
  std::vector<std::string> hosts;  // its addresses, to be tried in turn
  std::uint16_t port = 0;
  Duration::rep patience_ns = 0;  // for the first call

  Key key() const { return derive_key(Key{}, {"front key", secret}); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Invitation, build, secret, keeper, generation,
                                                socket_name, network, hosts, port, patience_ns)

struct Whereabouts {
  std::string host_name;
  HostCores cores;
  std::string network;
  std::string link_address;  // a packed os::SocketAddress; loopback is the front's host
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Whereabouts, host_name, cores, network, link_address)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LostMachine, attempt, machine, host)

struct Orders {
  std::int32_t attempt = 0;
  NodeId machine = 0;
  std::string seed;  // of this attempt's key, so that no message of another can enter it
  AddressExcerpt addresses;
  std::int64_t elapsed_ns = 0;  // of the whole job
  std::int32_t spares = 0;
  std::int32_t spares_left = 0;
  std::vector<LostMachine> lost_machines;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orders, attempt, machine, seed, addresses, elapsed_ns, spares,
                                   spares_left, lost_machines)

// For a round of a Survey.
struct KnockOrders {
  std::int64_t round = 0;
  std::map<KeeperId, std::string> link_addresses;  // as in Whereabouts
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KnockOrders, round, link_addresses)

struct KnockResult {
  std::int64_t round = 0;
  std::vector<KeeperId> missed;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KnockResult, round, missed)

// Of rank 0's input, so much is reported on as it is read.
inline constexpr std::size_t kLongestLoan = 4 * kKiB;

Message pack(RunOptions options);
RunOptions unpack_options(const Message& message);

}  // namespace launch
}  // namespace sluice
