// A listener that sends numbered records and checks every byte of those it gets.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "protocol/agent/link/link_set.h"

namespace sluice::testing {

class RecordStream : public LinkListener {
 public:
  void send(LinkSet& links, NodeId peer, std::size_t bytes) {
    const Head head{static_cast<std::uint32_t>(bytes), sent[peer]++};
    const Bytes record = links.append(peer, bytes);
    std::ranges::fill(record, filling(head));
    std::memcpy(record.data(), &head, sizeof head);
  }

  void on_records(NodeId peer, ConstBytes records, Time) override {
    ++frames;
    if (reader) return reader(records);
    while (!records.empty()) {
      Head head;
      SLUICE_CHECK(records.size() >= sizeof head);
      std::memcpy(&head, records.data(), sizeof head);
      SLUICE_CHECK(head.number == received[peer]++ && head.bytes <= records.size());
      for (const std::byte byte : records.first(head.bytes).subspan(sizeof head)) {
        SLUICE_CHECK(byte == filling(head));
      }
      records = records.subspan(head.bytes);
    }
  }
  Duration waited_for_processor_since(Time) const override { return starved_for; }
  void on_link_up(NodeId peer) override { came_up.push_back(peer); }
  void on_link_lost(NodeId, std::string_view what, Time) override { losses.emplace_back(what); }
  void on_outage(Duration length) override { outages.push_back(length); }

  std::function<void(ConstBytes)> reader;  // if set, the records are some other layer's
  std::map<NodeId, std::uint32_t> sent;
  std::map<NodeId, std::uint32_t> received;
  Duration starved_for{};  // in each pause
  std::size_t frames = 0;
  std::vector<NodeId> came_up;
  std::vector<std::string> losses;
  std::vector<Duration> outages;

 private:
  struct Head {
    std::uint32_t bytes;
    std::uint32_t number;
  };
  static std::byte filling(const Head& head) { return std::byte(head.number * 7 + head.bytes); }
};

}  // namespace sluice::testing
