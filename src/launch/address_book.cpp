#include "launch/address_book.h"

namespace sluice::launch {

void AddressExcerpt::copy_into(AgentSetup& setup) const {
  const std::int32_t nodes = setup.job.shape.nodes;
  setup.nodes_on_host = nodes_on_host;
  setup.host_names.resize(nodes);
  setup.addresses.resize(nodes);
  for (ConstBytes unread = std::as_bytes(std::span(listings)); !unread.empty();) {
    Listing listing = take_listing(unread, nodes);
    setup.host_names[listing.node] = listing.host_name;
    setup.addresses[listing.node] = setup.as_seen_here(os::SocketAddress::unpack(listing.address));
    if (setup.self == 0) setup.whole_list.push_back(std::move(listing));
  }
}

void AddressBook::add(const std::string& host_name, const std::string& boot_id,
                      const os::SocketAddress& address) {
  listings_.push_back({static_cast<NodeId>(listings_.size()), host_name, address.pack()});
  boot_ids_.push_back(boot_id);
  ++nodes_by_boot_[boot_id];
}

AddressExcerpt AddressBook::excerpt_for(NodeId node) const {
  RecordBytes bytes;
  if (node == 0 || node == deputy_) {
    for (const Listing& listing : listings_) put_listing(bytes, listing);
  } else {
    for (const NodeId contact : contacts_.of(node)) put_listing(bytes, listings_.at(contact));
  }
  return {{reinterpret_cast<const char*>(bytes.data()), bytes.size()},
          nodes_by_boot_.at(boot_ids_.at(node))};
}

}  // namespace sluice::launch
