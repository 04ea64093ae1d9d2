#include "cli/run/mpiexec_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <limits>
#include <sstream>

#include "cli/run/program_list.h"
#include "launch/net/interfaces.h"
#include "launch/option_values.h"
#include "os/host_name.h"

namespace sluice::cli {
namespace {

using launch::refuse_usage;

constexpr const char* kHelp =
    R"(Usage: mpiexec [OPTIONS] PROGRAM [ARG...] [: [OPTIONS] PROGRAM [ARG...]]...

For the program that follows:
  -n, -np RANKS            How many processes to start (1)
  -env NAME VALUE          Set a variable for them
  -wdir DIRECTORY          Run them in this directory

For the whole job:
  -genv NAME VALUE         Set a variable for all ranks; also -x NAME=VALUE
  -ppn RANKS               At most so many on each machine; also -N and -npernode
  -bind-to UNIT            core, hwthread, numa, socket or none
  -hosts LIST, -f FILE     This machine only; for several, see --join in sluice run --help

Every option of `sluice run` works here too. These change nothing, and are accepted:
  -genvall, -envall, -x NAME, --oversubscribe, --allow-run-as-root

To pass a colon to a program, write '\:'.

Examples:
  mpiexec -n 64 ./migrate
  mpiexec -n 64 --pool 1M -genv OMP_NUM_THREADS 2 ./migrate
  mpiexec -n 1 ./collect : -n 63 ./migrate
)";

std::string without_domain(const std::string& name) { return name.substr(0, name.find('.')); }

bool is_this_machine(const std::string& host) {
  const std::string own = os::host_name();
  return host == "localhost" || host == "127.0.0.1" || host == own || host == without_domain(own) ||
         without_domain(host) == own || std::ranges::count(launch::outward_hosts(), host) > 0;
}

// Nothing but blanks gives 0.
int slots_in_entry(const std::string& entry) {
  std::istringstream words(entry);
  std::string first;
  if (!(words >> first)) return 0;
  const std::size_t colon = first.find(':');
  if (const std::string host = first.substr(0, colon); !is_this_machine(host)) {
    refuse_usage(fmt::format(
        "{} is not this machine, and this mpiexec logs into no others; use mpiexec.mpich or srun "
        "--mpi=pmi2 with LD_LIBRARY_PATH=$(sluice --libdir), or sluice run --join on each machine",
        host));
  }
  std::string slots = colon == std::string::npos ? "1" : first.substr(colon + 1);
  for (std::string word; words >> word;) {
    if (word.starts_with("slots=")) slots = word.substr(word.find('=') + 1);
  }
  return read_rank_count("a host's number of slots", slots);
}

int slots_in_entries(std::istream& entries, char separator) {
  std::int64_t slots = 0;
  for (std::string entry; std::getline(entries, entry, separator);) {
    slots += slots_in_entry(entry.substr(0, entry.find('#')));
  }
  if (slots == 0) refuse_usage("the list of hosts is empty; name localhost, or leave it out");
  return static_cast<int>(std::min<std::int64_t>(slots, std::numeric_limits<int>::max()));
}

// The hosts of an mpiexec line must all be this one, since we log into no other. This returns how
// many ranks they are to take. The list is HOST[:SLOTS],...
int slots_in_host_list(const std::string& list) {
  std::istringstream entries(list);
  return slots_in_entries(entries, ',');
}

// Likewise for a file. A line has HOST[:SLOTS] as for MPICH, or HOST [slots=SLOTS] as for Open MPI,
// and '#' begins a comment.
int slots_in_host_file(const std::string& path) {
  std::ifstream file(path);
  if (!file)
    refuse_usage(fmt::format("cannot read the host file {}: {}", path, std::strerror(errno)));
  return slots_in_entries(file, '\n');
}

// A rank's share of cores comes down to hardware threads by itself when there are that many ranks.
std::string binding_unit_for(const std::string& name) {
  if (name == "hwthread") return "core";
  return name == "socket" || name == "package" ? "numa" : name;
}

class Translator {
 public:
  explicit Translator(const std::vector<std::string>& arguments)
      : words_(arguments.begin(), arguments.end()) {
    request_.as_typed.insert(request_.as_typed.end(), arguments.begin(), arguments.end());
  }

  std::optional<RunRequest> run() {
    RankId total = 0;
    do {
      request_.applications.push_back({.first_rank = total});
      ranks_.reset();
      while (!words_.empty() && words_.front().starts_with('-')) {
        flag_ = take();
        if (flag_ == "--") break;
        if (is({"h", "help"})) return fmt::print("{}", kHelp), std::nullopt;
        if (is({"V", "version"})) return fmt::print("Sluice {}\n", launch::version()), std::nullopt;
        translate_flag();
      }
      total = read_rank_count("the sum of all -n", std::to_string(total + ranks_.value_or(1)));
    } while (take_command(words_, application().command));
    if (option_for_one_program_ && request_.applications.size() > 1) {
      refuse_usage(
          fmt::format("{} is for the whole job; set it with -genv", *option_for_one_program_));
    }

    const std::optional<int> each =
        request_.ranks_per_machine ? request_.ranks_per_machine : slots_;
    if (each && !ranks_ && request_.applications.size() == 1) {
      request_.default_ranks_per_machine = each;
    } else {
      pass_on("-n", std::to_string(total));
    }
    request_.stays_here = slots_.has_value();
    return request_;
  }

 private:
  // MPICH's flags have one dash and Open MPI's have two; both take either.
  bool is(std::initializer_list<std::string_view> names) const {
    return std::ranges::count(names, flag_.substr(flag_.starts_with("--") ? 2 : 1)) > 0;
  }

  std::string take() {
    if (words_.empty()) refuse_usage(fmt::format("{} needs a value; see mpiexec --help", flag_));
    std::string word = std::move(words_.front());
    words_.pop_front();
    return word;
  }

  launch::AppContext& application() { return request_.applications.back(); }

  void pass_on(const std::string& option, const std::string& value) {
    request_.arguments.insert(request_.arguments.end(), {option, value});
  }

  void take_variable() {
    std::string assignment = take();
    if (assignment.find('=') == std::string::npos) {
      if (is({"x"})) return;  // ranks inherit every variable anyway
      assignment += "=" + take();
    }
    if (assignment.starts_with('=')) refuse_usage(flag_ + " needs the name of a variable");
    if (assignment.starts_with("SLUICE_")) take_own_variable(assignment);
    // With two dashes it is the option of `sluice run`, which is for all ranks.
    if (flag_ == "-env") {
      application().environment.push_back(assignment);
    } else {
      pass_on("--env", assignment);
    }
  }

  // Under other launchers this is how a job gets its options, and we read ours from the
  // environment.
  void take_own_variable(const std::string& assignment) {
    const std::string name = assignment.substr(0, assignment.find('='));
    if (name == "SLUICE_SECRET") {
      refuse_usage(
          "every user can read a command line; export SLUICE_SECRET, or give --secret-file");
    }
    if (flag_ == "-env") option_for_one_program_ = name;
    setenv(name.c_str(), assignment.c_str() + name.size() + 1, 1);
  }

  void take_directory() {
    const std::string& directory = application().directory = take();
    if (access((directory + "/").c_str(), X_OK) != 0) {
      refuse_usage(fmt::format("cannot enter {} {}: {}", flag_, directory, std::strerror(errno)));
    }
  }

  void translate_flag() {
    if (is({"n", "np"})) {
      ranks_ = read_rank_count(flag_, take());
    } else if (is({"ppn", "N", "npernode"})) {
      request_.ranks_per_machine = read_rank_count(flag_, take());
    } else if (is({"genv", "env", "x"})) {
      take_variable();
    } else if (is({"wdir", "wd"})) {
      take_directory();
    } else if (is({"host", "hosts", "H"})) {
      slots_ = slots_in_host_list(take());
    } else if (is({"f", "hostfile", "machinefile"})) {
      slots_ = slots_in_host_file(take());
    } else if (is({"bind-to"})) {
      pass_on("--bind-to", binding_unit_for(take()));
    } else if (flag_.starts_with("-n") && flag_.find_first_not_of("0123456789", 2) == flag_.npos) {
      ranks_ = read_rank_count("-n", flag_.substr(2));
    } else if (!is({"genvall", "envall", "oversubscribe", "allow-run-as-root"})) {
      if (!flag_.starts_with("--")) {
        refuse_usage(fmt::format("unknown option {}; see mpiexec --help", flag_));
      }
      request_.arguments.push_back(flag_);
      if (flag_.find('=') == std::string::npos) request_.arguments.push_back(take());
    }
  }

  Words words_;
  std::string flag_;
  std::optional<int> ranks_;  // of the program that is being read
  std::optional<int> slots_;  // of the hosts, if any were named
  std::optional<std::string> option_for_one_program_;
  RunRequest request_{.as_typed = {kMpiexecCommand}};
};

}  // namespace

std::optional<RunRequest> translate_mpiexec(const std::vector<std::string>& arguments) {
  return Translator(arguments).run();
}

}  // namespace sluice::cli
