#include "cli/run/program_list.h"

#include <fmt/format.h>

#include "launch/run_options.h"

namespace sluice::cli {
namespace {

constexpr const char* kColon = ":";

bool is_escaped_colon(const std::string& word) {
  return word.ends_with("\\:") && word.find_first_not_of('\\') == word.size() - 1;
}

}  // namespace

bool take_command(Words& words, std::vector<std::string>& command) {
  for (; !words.empty() && words.front() != kColon; words.pop_front()) {
    command.push_back(words.front().substr(is_escaped_colon(words.front()) ? 1 : 0));
  }
  if (command.empty()) {
    launch::refuse_usage(fmt::format(
        "name the program to run, and one after each ':', as in: -n 1 ./a : -n 4 ./b; {}",
        kColonHint));
  }
  if (words.empty()) return false;
  words.pop_front();
  return true;
}

}  // namespace sluice::cli
