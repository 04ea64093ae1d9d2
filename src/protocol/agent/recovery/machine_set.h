// A set of a job's machines, one bit for each, as it travels in a recovery's reports.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "protocol/agent/base/record.h"

namespace sluice {

class MachineSet {
 public:
  explicit MachineSet(std::int32_t nodes) : words_((nodes + 63) / 64) {}

  void add(NodeId node) { words_.at(node / 64) |= bit_of(node); }
  bool contains(NodeId node) const { return (words_.at(node / 64) & bit_of(node)) != 0; }
  bool empty() const {
    return std::ranges::all_of(words_, [](std::uint64_t word) { return word == 0; });
  }
  std::int32_t size() const {
    std::int32_t count = 0;
    for (const std::uint64_t word : words_) count += std::popcount(word);
    return count;
  }
  void merge(const MachineSet& other) {
    for (std::size_t i = 0; i < words_.size(); ++i) words_[i] |= other.words_.at(i);
  }
  bool operator==(const MachineSet&) const = default;

  void put(RecordBytes& out) const {
    for (const std::uint64_t word : words_) put_value(out, word);
  }
  void take(ConstBytes& bytes) {
    for (std::uint64_t& word : words_) word = take_value<std::uint64_t>(bytes);
  }

 private:
  static std::uint64_t bit_of(NodeId node) { return std::uint64_t{1} << (node % 64); }

  std::vector<std::uint64_t> words_;
};

}  // namespace sluice
