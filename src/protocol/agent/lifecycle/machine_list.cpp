#include "protocol/agent/lifecycle/machine_list.h"

#include <algorithm>

namespace sluice {
namespace {

constexpr std::size_t kLongestText = UINT8_MAX;
constexpr std::size_t kListingsPerRecord = 100;
static_assert(kListingsPerRecord * 2 * (kLongestText + sizeof(NodeId)) < kMaxRecordBytes - kKiB);

void put_text(RecordBytes& out, std::string_view text) {
  const ConstBytes bytes = std::as_bytes(std::span(text.substr(0, kLongestText)));
  put_value(out, static_cast<std::uint8_t>(bytes.size()));
  out.insert(out.end(), bytes.begin(), bytes.end());
}

std::string take_text(ConstBytes& bytes) {
  const auto length = take_value<std::uint8_t>(bytes);
  require_of_peer(length <= bytes.size(), "listing cut short");
  return {reinterpret_cast<const char*>(std::exchange(bytes, bytes.subspan(length)).data()),
          length};
}

}  // namespace

void put_listing(RecordBytes& out, const Listing& listing) {
  put_value(out, listing.node);
  put_text(out, listing.host_name);
  put_text(out, listing.address);
}

Listing take_listing(ConstBytes& bytes, std::int32_t nodes) {
  Listing listing{take_value<NodeId>(bytes), take_text(bytes), take_text(bytes)};
  require_of_peer(listing.node >= 0 && listing.node < nodes, "listing of no machine");
  return listing;
}

void MachineList::send_down(std::span<const Listing> listings) {
  while (!listings.empty()) {
    const std::size_t count = std::min(listings.size(), kListingsPerRecord);
    RecordBytes bytes;
    for (const Listing& listing : listings.first(count)) put_listing(bytes, listing);
    send_to_children(static_cast<std::uint32_t>(count), bytes);
    listings = listings.subspan(count);
  }
}

void MachineList::on_record(NodeId from, ConstBytes body) {
  tree_.require_parent(from);
  const auto count = take_value<std::uint32_t>(body);
  ConstBytes unread = body;
  for (std::uint32_t index = 0; index < count; ++index) {
    Listing listing = take_listing(unread, nodes_);
    wire_.learn_address(listing.node, listing.address);
    if (!host_names_.empty()) host_names_.at(listing.node) = std::move(listing.host_name);
  }
  send_to_children(count, body);
}

void MachineList::send_to_children(std::uint32_t count, ConstBytes listings) {
  for (const NodeId child : tree_.children()) {
    writer_.send(child, RecordKind::kMachineList, count, listings);
  }
}

}  // namespace sluice
