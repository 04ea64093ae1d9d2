#include "launch/status/stacks/stacks.h"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "launch/process/descendants.h"
#include "launch/process/pipe.h"
#include "launch/status/stacks/unwinder.h"
#include "launch/status/wording.h"
#include "os/clock.h"

namespace sluice::launch {
namespace {

constexpr Duration kTimeToLook = std::chrono::seconds(6);
constexpr Duration kLongestLife = std::chrono::seconds(8);  // a rank that it holds then goes on
constexpr std::size_t kRequestsRemembered = 16;

struct Stack {
  std::vector<std::string> frames;
  std::string problem;  // if there are none

  auto operator<=>(const Stack&) const = default;
};

// The id is the rank's own word, and means another process in another PID namespace.
bool is_a_rank(pid_t process) {
  std::error_code error;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process), error)) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    if (name == "sluice-watchdog") return true;
  }
  return false;
}

Stack stack_of(pid_t process, Unwinder& unwinder, Time limit) try {
  if (os::now() > limit) return {.problem = "its machine has run out of time"};
  if (process == 0) return {.problem = "it has not called MPI_Init"};
  if (!is_a_rank(process)) return {.problem = "it has finished, or has its own PID namespace"};
  return {unwinder.stack_of(process)};
} catch (const std::runtime_error& error) {
  return {.problem = error.what()};
}

std::string text_of(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// By the ranks' places on the machine.
std::vector<Stack> stacks_in(const std::optional<std::string>& text, std::size_t ranks) {
  std::vector<Stack> stacks(ranks, {.problem = "its machine has not told"});
  try {
    for (const Json& group : Json::parse(text.value_or("[]"))) {
      for (const std::size_t index : group.at("ranks")) {
        if (index < ranks) stacks[index] = {group.at("frames"), group.at("problem")};
      }
    }
  } catch (const Json::exception&) {
    // Its process was cut short.
  }
  return stacks;
}

}  // namespace

void print_stacks(const std::vector<std::string>& arguments) {
  prctl(PR_SET_NAME, "sluice-stacks");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Time limit = os::now() + kTimeToLook;
  Unwinder unwinder;
  std::map<Stack, std::vector<std::size_t>> groups;
  for (std::size_t index = 0; index < arguments.size(); ++index)
    groups[stack_of(std::stoi(arguments[index]), unwinder, limit)].push_back(index);
  // If they are too many, the outer calls go first.
  for (std::size_t depth = 32;; depth /= 2) {
    Json list = Json::array();
    for (const auto& [stack, ranks] : groups) {
      const auto end =
          stack.frames.begin() + static_cast<int>(std::min(depth, stack.frames.size()));
      list.push_back({{"ranks", ranks},
                      {"frames", std::vector(stack.frames.begin(), end)},
                      {"problem", stack.problem}});
    }
    if (const std::string text = text_of(list); text.size() <= kMostBytesOfStacks || depth == 1)
      return fmt::print("{}", text);
  }
}

StackCollector::~StackCollector() {
  if (pipe_) loop_.remove(pipe_.get());
}

std::optional<std::string> StackCollector::stacks(std::uint64_t request,
                                                  const std::vector<std::int32_t>& pids) {
  if (std::ranges::count(requests_, request) == 0) {
    if (requests_.size() == kRequestsRemembered) requests_.pop_front();
    requests_.push_back(request);
    if (!pipe_) start(pids);
  }
  return pipe_ ? std::nullopt : std::optional(text_);
}

void StackCollector::start(const std::vector<std::int32_t>& pids) try {
  if (is_own_helper(child_)) dismiss_child(child_);  // it has closed its output
  text_.clear();
  std::vector<std::string> words{"sluice", kStacksCommand};
  for (const std::int32_t pid : pids) words.push_back(std::to_string(pid));
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  Pipe pipe;
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe.writer.get(), STDOUT_FILENO);
  const int error =
      posix_spawn(&child_, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return;
  set_own_helper(child_);
  kill_at_ = os::now() + kLongestLife;
  agent_.ask_for_stack_samples(true);
  loop_.add(pipe.reader.get(), EPOLLIN, [this](std::uint32_t) { read(); });
  pipe_ = std::move(pipe.reader);
} catch (const std::system_error&) {
  // The machine is short of descriptors, and tells nothing.
}

void StackCollector::turn() {
  if (pipe_ && os::now() >= kill_at_ && is_own_helper(child_)) kill(child_, SIGKILL);
}

void StackCollector::read() {
  std::array<char, 4 * kKiB> chunk{};
  const ssize_t count = ::read(pipe_.get(), chunk.data(), chunk.size());
  if (count > 0) return void(text_.append(chunk.data(), count));
  loop_.remove(pipe_.get());
  pipe_ = {};
  agent_.ask_for_stack_samples(false);
}

Json group_stacks(const JobSnapshot& snapshot, const Report& report) {
  const JobShape& shape = report.job.shape;
  std::map<Stack, std::vector<RankId>> groups;
  for (NodeId node = 0; node < std::ssize(snapshot.stacks); ++node) {
    RankId rank = shape.first_rank(node);
    for (Stack& stack : stacks_in(snapshot.stacks[node], shape.ranks_on(node)))
      groups[std::move(stack)].push_back(report.world_rank(rank++));
  }
  std::vector<Json> list;
  for (auto& [stack, ranks] : groups) {
    std::ranges::sort(ranks);
    list.push_back({{"count", ranks.size()},
                    {"ranks", ranks},
                    {"frames", stack.frames},
                    {"problem", stack.frames.empty() ? Json(stack.problem) : Json()}});
  }
  std::ranges::stable_sort(list, std::greater(),
                           [](const Json& group) { return group.at("count").get<int>(); });
  return list;
}

std::string describe_stacks(const Json& groups) {
  constexpr std::size_t kMostRanges = 8;
  std::string text;
  for (const Json& group : groups) {
    text += fmt::format("\n{}  [{}]\n", counted(group.at("count"), "rank", "ranks"),
                        list_ranges(group.at("ranks"), kMostRanges));
    if (const Json& problem = group.at("problem"); !problem.is_null())
      text += fmt::format("    no stack: {}\n", problem.get<std::string>());
    for (const Json& frame : group.at("frames"))
      text += fmt::format("    {}\n", frame.get<std::string>());
  }
  return text;
}

}  // namespace sluice::launch
