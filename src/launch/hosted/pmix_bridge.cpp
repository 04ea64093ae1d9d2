#include <fmt/format.h>
#include <sys/socket.h>

#include <thread>

#include "launch/hosted/hosted.h"
#include "launch/hosted/pmix_session.h"
#include "launch/hosted/wrapper_guard.h"
#include "launch/run_options.h"
#include "pmi/meeting.h"

namespace sluice::launch {
namespace {

// A launcher that is itself ending may never answer an abort.
constexpr Duration kAbortLimit = std::chrono::seconds(2);

constexpr const char* kArrivalKey = "sluice-arrived";

bool outwaits_slurms_fence() {
  constexpr int kSlurmsDefault = 300;
  const std::chrono::seconds slurms(pmi::number_in("SLURM_PMIX_TIMEOUT").value_or(kSlurmsDefault));
  return pmi::setting_in("PMIX_NAMESPACE").starts_with("slurm.") && pmi::arrival_timeout() > slurms;
}

// Nothing after a hang-up. Requests are few and short.
std::optional<std::string> read_request() {
  std::string line;
  for (char next = 0; recv(pmi::kBridgeSocket, &next, 1, 0) == 1; line += next) {
    if (next == '\n') return " " + line;  // pmi::field() wants a space before every name
  }
  return std::nullopt;
}

template <class Work>
void answer_with(Work work) {
  std::string line;
  try {
    line = fmt::format("cmd=done {}\n", work());
  } catch (const std::exception& error) {
    line = fmt::format("{}{}\n", pmi::kBridgeFailure, error.what());
  }
  send(pmi::kBridgeSocket, line.data(), line.size(), MSG_NOSIGNAL);
}

class Bridge {
 public:
  [[noreturn]] void run() {
    while (const std::optional<std::string> request = read_request()) {
      const std::string command = pmi::field(*request, "cmd");
      if (command == "abort") abort_job(std::stoi(pmi::field(*request, "exitcode")));
      if (command == "barrier_in") {
        // The rank may give up or die while it waits, and we must be listening then.
        std::thread([this] { answer_with([this] { return fence(); }); }).detach();
      } else if (command == "started") {
        guard_.emplace(std::stoi(pmi::field(*request, "rank")),
                       std::stoi(pmi::field(*request, "task")));
        leave_slurm();
      } else {
        answer_with([&] { return serve(command, *request); });
      }
      if (is_finalized_) _exit(0);
    }
    // Whoever had the socket has died.
    if (guard_) stand_in_for_agent();
    abort_job(kExitFailure);
  }

 private:
  const PmixSession& session() const {
    if (!session_) throw std::runtime_error("the PMIx bridge was used before its init");
    return *session_;
  }

  std::string fence() {
    if (!has_fenced_.exchange(true)) arrive();
    session().fence();
    return "rc=0";
  }

  // Slurm gives a fence up after a time of its own, and one cannot be repeated. A request for a key
  // can. So where we are more patient, each rank shows that it has come only once those below it in
  // a tree have, and none enters the fence before the root has.
  void arrive() const {
    constexpr int kFanIn = 16;
    const auto await = [this](int rank) {
      while (!session().find(kArrivalKey, rank)) std::this_thread::sleep_for(kHeartbeatInterval);
    };
    const bool must_wait = outwaits_slurms_fence();
    const int first = session().rank() * kFanIn + 1;
    const int end = must_wait ? std::min(first + kFanIn, session().size()) : first;
    for (int child = first; child < end; ++child) await(child);
    session().put(kArrivalKey, "1");
    if (!must_wait) return;
    session().commit();
    if (session().rank() != 0) await(0);
  }

  // Slurm kills us when this machine's last task ends. Had we not said goodbye by then, it would
  // kill the survivors on all machines too.
  void leave_slurm() {
    try {
      session().finalize();
    } catch (const std::exception&) {  // the launcher has gone
      _exit(kExitFailure);
    }
    session_.reset();
  }

  // An abort would kill the survivors as well.
  [[noreturn]] void stand_in_for_agent() {
    guard_->await_end_of_rank();  // which has posted a guard of its own, unless it was killed
    if (guard_->trap_exit()) guard_->see_failure_through();
    _exit(0);
  }

  std::string serve(const std::string& command, const std::string& request) {
    if (command == "init") return fmt::format("size={}", session_.emplace().size());
    if (command == "get_appnum") return fmt::format("appnum={}", session().application());
    if (command == "get_my_kvsname") return "kvsname=pmix";  // libpmix knows the real one
    if (command == "get") {
      // PMI-1's own keys have no owner, and PMIx has none of them.
      const std::string owner = pmi::field(request, "owner");
      if (owner.empty()) return "rc=-1";
      const auto value = session().find(pmi::field(request, "key"), std::stoi(owner));
      return value ? "rc=0 value=" + *value : "rc=-1";
    }
    if (command == "put") {
      session().put(pmi::field(request, "key"), pmi::field(request, "value"));
    } else if (command == "finalize") {
      if (!guard_) session().finalize();
      is_finalized_ = true;
    } else {
      throw std::runtime_error(fmt::format("the PMIx bridge does not serve '{}'", command));
    }
    return "rc=0";
  }

  [[noreturn]] void abort_job(int exit_code) {
    std::thread([exit_code] {
      std::this_thread::sleep_for(kAbortLimit);
      _exit(exit_code);
    }).detach();
    try {
      if (guard_) session_.emplace();
    } catch (const std::exception&) {  // the launcher has gone
      _exit(exit_code);
    }
    if (session_) session_->abort(exit_code);
    _exit(exit_code);
  }

  std::optional<PmixSession> session_;
  std::optional<WrapperGuard> guard_;  // once the job has started under srun
  std::atomic<bool> has_fenced_ = false;
  bool is_finalized_ = false;
};

}  // namespace

void run_pmix_bridge() {
  if (!std::getenv(pmi::kPmixRankVariable)) {
    refuse_usage("MPI_Init starts `sluice pmix-bridge` by itself; see sluice --help");
  }
  leave_rank("sluice-pmix", [](pid_t) {});
  dup2(STDIN_FILENO, STDOUT_FILENO);  // /dev/null; a filter may be waiting for the rank's to end
  Bridge().run();
}

}  // namespace sluice::launch
