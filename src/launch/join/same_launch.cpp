#include "launch/join/same_launch.h"

#include <algorithm>

namespace sluice::launch {
namespace {

// What is left of one machine's word, as the comparison moves along it.
struct Word {
  std::string_view rest;
  const Application& machine;

  // A number stays whole, so that "shot10" is not taken for machine 1's.
  std::string_view next_token() const {
    return rest.substr(0, std::max<std::size_t>(rest.find_first_not_of("0123456789"), 1));
  }

  // These give the length of what the rest begins with, or 0.
  std::size_t any_number() const {
    return std::min(rest.find_first_not_of("0123456789"), rest.size());
  }
  std::size_t own_number() const {
    const std::string_view token = next_token();
    const std::size_t padding = std::min(token.find_first_not_of('0'), token.size() - 1);
    return token.substr(padding) == std::to_string(machine.node) ? token.size() : 0;
  }
  std::size_t own_host_name() const {
    const std::string_view whole = machine.host_name;
    for (const std::string_view name : {whole, whole.substr(0, whole.find('.'))}) {
      if (rest.starts_with(name)) return name.size();
    }
    return 0;
  }
};

// Finds the numbers in which two words may differ. Null if there are none.
using NumberFinder = std::size_t (Word::*)() const;

bool are_equal_but_for_hosts_and(NumberFinder number, Word one, Word other) {
  const auto skip = [&](std::size_t in_one, std::size_t in_other) {
    if (in_one == 0 || in_other == 0) return false;
    one.rest.remove_prefix(in_one);
    other.rest.remove_prefix(in_other);
    return true;
  };
  while (one.rest != other.rest) {
    if (one.rest.empty() || other.rest.empty()) return false;
    const std::size_t common = one.next_token() == other.next_token() ? one.next_token().size() : 0;
    if (skip(one.own_host_name(), other.own_host_name())) continue;
    if (number && skip((one.*number)(), (other.*number)())) continue;
    if (!skip(common, common)) return false;
  }
  return true;
}

bool are_alike(Word one, Word other, OwnNumber own_number) {
  const NumberFinder number = own_number == OwnNumber::kIsAlike ? &Word::own_number : nullptr;
  return are_equal_but_for_hosts_and(number, one, other);
}

std::string_view without_folder(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::string without_digits(std::string_view text) {
  std::string rest(text);
  std::erase_if(rest, [](char letter) { return letter >= '0' && letter <= '9'; });
  return rest;
}

// Folders that differ only in a number, as in "shot4/run.sh", are those of a series. That
// holds below a folder with each machine's host name, too.
bool are_alike_programs(Word one, Word other, OwnNumber own_number) {
  if (without_digits(one.rest) != without_digits(other.rest) &&
      !are_equal_but_for_hosts_and(&Word::any_number, one, other)) {
    one.rest = without_folder(one.rest);
    other.rest = without_folder(other.rest);
  }
  return are_alike(one, other, own_number);
}

}  // namespace

bool run_the_same_commands(const Application& one, const Application& other, OwnNumber own_number) {
  using Command = std::vector<std::string>;
  return std::ranges::equal(one.commands, other.commands, [&](const Command& a, const Command& b) {
    // From the end, since a wrapper comes first.
    const std::size_t words = std::min(a.size(), b.size());
    for (std::size_t back = 1; back <= words; ++back) {
      const auto compare = back == words ? are_alike_programs : are_alike;
      if (!compare({a[a.size() - back], one}, {b[b.size() - back], other}, own_number)) {
        return false;
      }
    }
    return true;
  });
}

Application without_wrappers(Application wrapped, const Application& model) {
  for (std::size_t i = 0; i < wrapped.commands.size(); ++i) {
    std::vector<std::string>& words = wrapped.commands[i];
    const std::ptrdiff_t extra = std::ssize(words) - std::ssize(model.commands.at(i));
    if (extra > 0) words.erase(words.begin(), words.begin() + extra);
  }
  return wrapped;
}

}  // namespace sluice::launch
