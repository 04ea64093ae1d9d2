// The signals that srun's parent still owes the machines.
//
// The step that carries them can fail, on all nodes or on some, as while Slurm's controller is
// restarted. So each machine confirms its signal, and the others get theirs again, in the same
// order.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace sluice::launch {

class SignalQueue {
 public:
  // For start_step(), with each errand in $pid. The line that it prints is the confirmation.
  static constexpr const char* kCommands = "kill $pid; echo \"<$SLURMD_NODENAME>\"";

  void add(int signal, const std::vector<std::string>& greetings) {
    for (const std::string& greeting : greetings) {
      std::deque<int>& signals = owed_[greeting];
      if (std::ranges::count(signals, signal) == 0) signals.push_back(signal);
    }
  }
  bool is_empty() const { return owed_.empty(); }

  // The next signal for each machine, as "NODE=-SIGNAL PID".
  std::vector<std::string> take_errands() {
    std::vector<std::string> errands;
    for (auto& [greeting, signals] : owed_) {
      under_way_[greeting] = signals.front();
      errands.push_back(greeting);
      errands.back().insert(greeting.rfind('=') + 1, "-" + std::to_string(signals.front()) + " ");
      signals.pop_front();
    }
    std::erase_if(owed_, [](const auto& entry) { return entry.second.empty(); });
    return errands;
  }

  // Given what the step has printed. Returns whether all have confirmed.
  bool settle(std::string_view printed) {
    std::erase_if(under_way_, [printed](const auto& entry) {
      const std::string node = entry.first.substr(0, entry.first.rfind('='));
      return printed.find("<" + node + ">") != std::string_view::npos;
    });
    for (const auto& [greeting, signal] : under_way_) {
      std::erase(owed_[greeting], signal);
      owed_[greeting].push_front(signal);
    }
    return std::exchange(under_way_, {}).empty();
  }

 private:
  std::map<std::string, std::deque<int>> owed_;  // by greeting
  std::map<std::string, int> under_way_;
};

}  // namespace sluice::launch
