// What a front, its keepers and their agents say to each other.
//
// The front is the command that the user typed. A starter brings a keeper to life on each machine,
// with an Invitation, and the keeper calls the front. For each attempt it forks an agent.
#pragma once

#include "launch/address_book.h"
#include "launch/ending.h"
#include "launch/net/secure_connection.h"
#include "launch/process/presence.h"
#include "launch/run_options.h"
#include "os/socket_address.h"
#include "protocol/job/controller.h"

// The library cannot read an optional by itself, not even in 3.12, which can write one.
template <class Value>
struct nlohmann::adl_serializer<std::optional<Value>> {
  static void to_json(json& message, const std::optional<Value>& value) {
    message = value ? json(*value) : json();
  }
  static void from_json(const json& message, std::optional<Value>& value) {
    value = message.is_null() ? std::nullopt : std::optional(message.get<Value>());
  }
};

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Blame, kind, machine)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobFailure, declared_by, exit_code, cause, blame)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, kind, exit_code, cause, blame, declared_by)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RanksAccount, attempt, failure, outcome, own_stop, hearsay,
                                   pooled_stops, were_interrupted, signals_obeyed, unheeded_signals,
                                   ignored_signals, heeded_signals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Wish, number, drained_host, hosts_next_in_line)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WishAnswer, number, refusal, why_it_waits)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Copies::Name, epoch, number, lineage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Copies, epoch, name, ranks, pieces)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Account, ranks, leave, is_predecessor_gone, awaits_exit_code,
                                   has_commit_to_share, copies, wish, signalled_at_ns,
                                   written_at_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Loss, attempt, machine, keeper, host)

namespace launch {

// Each comment begins with the word's body.
enum class Word : std::uint8_t {
  // From the front. A keeper passes kStop, kFailure, kSpares and kLeave on to its agent.
  kJob,       // pack(RunOptions), first of all
  kBegin,     // Orders
  kSignal,    // its number
  kStop,      // StopRequests: the time limit, or `sluice stop`
  kFailure,   // JobFailure
  kKill,      // nothing: end the attempt without a grace
  kKnock,     // KnockOrders
  kSpares,    // how many are left
  kNotice,    // nothing: it is to be drained once the ranks have ended
  kLeave,     // nothing: the keeper is drained
  kAnswer,    // WishAnswer
  kSucceed,   // the Presence of the keeper that had this one's seat
  kQuestion,  // a number, and a request for the status
  kOver,      // nothing: the front writes the last output and the report, and may be silent
  kDismiss,   // the job's exit code, last of all

  // To the front.
  kReady,      // Whereabouts
  kUnfit,      // why this keeper can take no part
  kAccount,    // Account, whenever it has changed; from an agent, a RanksAccount
  kLines,      // an agent's, for the user
  kReport,     // machine 0's report so far, as text
  kInputRead,  // how many bytes rank 0 has read; see front/lent_input.h
  kWatched,    // nothing: a `sluice status --watch` waits at this keeper for the exit code
  kOrphans,    // how long to wait for them, or 0; see process/orphan_sign.h
  kStatus,     // the number of a kQuestion, and the answer
  kKnocked,    // KnockResult

  // Either way.
  kData,   // the stream's descriptor, and bytes; see streams.h
  kTaken,  // the stream's descriptor, and a count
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
  std::string link_address;  // for unpack_cards(); loopback is the front's host
  Presence presence;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Whereabouts, host_name, cores, network, link_address, presence)

struct Orders {
  std::int32_t attempt = 0;
  std::int32_t restarts_used = 0;
  NodeId machine = 0;
  std::string seed;  // of this attempt's key, so that no message of another can enter it
  AddressExcerpt addresses;
  std::int64_t elapsed_ns = 0;  // of the whole job
  std::int32_t spares = 0;
  std::int32_t spares_left = 0;
  std::vector<Loss> lost_machines;
  std::set<int> owed_signals;
  bool may_be_replaced = true;  // so the keeper must keep to its lease, whatever it hears
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Orders, attempt, restarts_used, machine, seed, addresses,
                                   elapsed_ns, spares, spares_left, lost_machines, owed_signals,
                                   may_be_replaced)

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
