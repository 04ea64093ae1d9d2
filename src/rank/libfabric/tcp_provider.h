// A way round a fault in the providers `tcp` and `net` of libfabric 1.17, which is Debian 12's.
//
// If an endpoint is closed when only a part of a read's data has arrived, the provider frees that
// read twice, and the process may crash. It copes if the connection ends first. libfabric has no
// call that ends one connection of an endpoint, so we look for the socket ourselves.
#pragma once

#include <set>

#include "rank/libfabric/rdm_endpoint.h"

namespace sluice::libfabric {

bool can_close_during_read(const fi_info& info);

// Shuts down this process's TCP connections to these endpoints. It closes no descriptor.
void hang_up_on(const std::set<RdmEndpoint::Name>& peers);

}  // namespace sluice::libfabric
