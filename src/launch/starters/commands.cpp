#include "launch/starters/commands.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <memory>
#include <thread>

#include "launch/output/line_sink.h"
#include "launch/process/file_limit.h"
#include "launch/process/pipe.h"
#include "launch/process/signals.h"
#include "launch/run_options.h"
#include "os/argument_list.h"
#include "os/clock.h"
#include "os/resource_limits.h"

namespace sluice::launch {

std::string output_of(const std::string& command) {
  const std::unique_ptr<FILE, int (*)(FILE*)> answer(popen(command.c_str(), "re"), pclose);
  std::string text(64 * kKiB, '\0');
  text.resize(answer ? std::fread(text.data(), 1, text.size(), answer.get()) : 0);
  return text;
}

pid_t Commands::start(const std::vector<std::string>& words, const std::string& input) {
  const std::vector<char*> arguments = os::pointers_to(words);
  const Pipe feed;
  write_all(feed.writer.get(), input);
  Pipe trouble;
  const pid_t child = os::make_process();
  if (child == 0) {
    setsid();
    prctl(PR_SET_PDEATHSIG, SIGCONT);  // in case we have stopped it
    dup2(feed.reader.get(), STDIN_FILENO);
    dup2(messages_, STDOUT_FILENO);
    dup2(messages_, STDERR_FILENO);
    setrlimit(RLIMIT_NOFILE, &original_file_limit());  // Slurm gives it to the tasks
    leave_schedulers_signals_to_us();
    sigset_t none;
    sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, nullptr);
    execvp(arguments[0], arguments.data());
    const int error = errno;
    std::ignore = write(trouble.writer.get(), &error, sizeof error);
    _exit(kExitNoProgram);
  }
  trouble.writer = {};
  if (int error = 0; read(trouble.reader.get(), &error, sizeof error) == sizeof error) {
    throw std::system_error(error, std::generic_category(), "cannot run " + words.front());
  }
  running_.insert(child);
  return child;
}

Commands::~Commands() {
  using namespace std::chrono_literals;
  // One that has been collected meanwhile may have left its id to a stranger.
  std::erase_if(running_, [](pid_t child) { return waitpid(child, nullptr, WNOHANG) != 0; });
  for (const pid_t child : running_) kill(child, SIGTERM);
  const Time deadline = os::now() + 5s;
  for (const pid_t child : running_) {
    while (waitpid(child, nullptr, WNOHANG) == 0) {
      if (os::now() >= deadline) kill(child, SIGKILL);
      std::this_thread::sleep_for(5ms);
    }
  }
}

}  // namespace sluice::launch
