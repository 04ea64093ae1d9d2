#include "launch/starters/login_command.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>
#include <optional>
#include <sstream>

#include "launch/run_options.h"

namespace sluice::launch {
namespace {

using Words = std::vector<std::string>;
using Names = std::array<const char*, 2>;  // of one variable; the first that is set counts

struct LoginVariables {
  Names method, program, options;
};

constexpr LoginVariables kOtherMpis[] = {{{"HYDRA_LAUNCHER", "HYDRA_BOOTSTRAP"},
                                          {"HYDRA_LAUNCHER_EXEC", "HYDRA_BOOTSTRAP_EXEC"},
                                          {"HYDRA_LAUNCHER_EXTRA_ARGS", "HYDRA_LAUNCH_EXTRA_ARGS"}},
                                         {{"I_MPI_HYDRA_BOOTSTRAP"},
                                          {"I_MPI_HYDRA_BOOTSTRAP_EXEC"},
                                          {"I_MPI_HYDRA_BOOTSTRAP_EXEC_EXTRA_ARGS"}},
                                         {{},
                                          {"PRTE_MCA_plm_ssh_agent", "OMPI_MCA_plm_rsh_agent"},
                                          {"PRTE_MCA_plm_ssh_args", "OMPI_MCA_plm_rsh_args"}}};

// They start a process on the host itself, as plain ssh does.
constexpr std::string_view kSchedulers[] = {"slurm", "pbs", "pbsdsh", "lsf", "sge", "ll"};

struct Variable {
  const char* name = nullptr;
  Words words;

  explicit Variable(const Names& names) {
    for (const char* const each : names) {
      const char* const value = each ? std::getenv(each) : nullptr;
      std::istringstream text(value ? value : "");
      words.assign(std::istream_iterator<std::string>(text), {});
      name = each;
      if (!words.empty()) return;
    }
  }

  explicit operator bool() const { return !words.empty(); }

  [[noreturn]] void refuse() const {
    refuse_usage(
        fmt::format("{}={} cannot be honoured; unset it, or set SLUICE_SSH to a command that logs "
                    "in to a host, such as 'ssh -p 2222'",
                    name, std::getenv(name)));
  }
};

// Nothing, if those variables ask for no more than the default.
std::optional<Words> command_from(const LoginVariables& names) {
  const Variable method(names.method), program(names.program);
  Variable options(names.options);
  // Slurm sets this for srun in every allocation, and it stays if a script then chooses ssh.
  std::erase(options.words, "--external-launcher");
  if (method && std::ranges::count(kSchedulers, method.words[0]) > 0) {
    if (program) program.refuse();
    if (options) options.refuse();
    return std::nullopt;
  }
  const std::string usual_program = method ? method.words[0] : "ssh";
  if (usual_program != "ssh" && usual_program != "rsh") method.refuse();
  if (!program && !options && usual_program == "ssh") return std::nullopt;
  // Open MPI takes a list of programs to try, such as "ssh : rsh".
  if (std::ranges::count(program.words, ":") > 0) program.refuse();
  Words command = program ? program.words : Words{usual_program};
  command.insert(command.end(), options.words.begin(), options.words.end());
  return command;
}

Words command_for_another_mpi() {
  for (const LoginVariables& names : kOtherMpis) {
    if (std::optional<Words> command = command_from(names)) return *command;
  }
  return {"ssh"};
}

// A user's script of that name is promised only the host and a command.
bool is_ssh_itself(const std::string& program) {
  if (!program.ends_with("/ssh")) return program == "ssh";
  return std::ifstream(program).get() == ELFMAG0;
}

}  // namespace

Words login_command() {
  const Variable own({"SLUICE_SSH"});
  Words command = own ? own.words : command_for_another_mpi();
  if (!is_ssh_itself(command[0])) return command;
  // A terminal would echo the invitation, with its secret. Of several such options the last counts.
  command.emplace(std::ranges::find(command, "--"), "-T");
  // Of several -o the first counts, so the user's stay in force.
  if (!own) {
    command.insert(std::ranges::find(command, "--"),
                   {"-x", "-o", "BatchMode=yes", "-o", "ConnectTimeout=10"});
  }
  return command;
}

}  // namespace sluice::launch
