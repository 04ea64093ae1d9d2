// libfabric_stranger PROVIDER PORT plain|tagged: for two seconds, sends messages that nobody wants
// to the endpoint at this port of the loopback address.
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <cstring>

namespace {

void Require(int result) {
  if (result < 0) std::_Exit(2);
}

}  // namespace

int main(int, char** argv) {
  fi_info* const hints = fi_allocinfo();
  const bool is_tagged = std::strcmp(argv[3], "tagged") == 0;
  hints->caps = is_tagged ? FI_TAGGED : FI_MSG;
  hints->addr_format = FI_SOCKADDR_IN;
  hints->ep_attr->type = FI_EP_RDM;
  hints->fabric_attr->prov_name = strdup(argv[1]);
  fi_info* info = nullptr;
  Require(fi_getinfo(FI_VERSION(1, 9), "127.0.0.1", argv[2], 0, hints, &info));

  fid_fabric* fabric = nullptr;
  fid_domain* domain = nullptr;
  fid_cq* queue = nullptr;
  fid_av* peers = nullptr;
  fid_ep* endpoint = nullptr;
  fi_cq_attr queue_kind{.format = FI_CQ_FORMAT_CONTEXT};
  fi_av_attr peers_kind{};
  fi_addr_t victim = 0;
  Require(fi_fabric(info->fabric_attr, &fabric, nullptr));
  Require(fi_domain(fabric, info, &domain, nullptr));
  Require(fi_cq_open(domain, &queue_kind, &queue, nullptr));
  Require(fi_av_open(domain, &peers_kind, &peers, nullptr));
  Require(fi_endpoint(domain, info, &endpoint, nullptr));
  Require(fi_ep_bind(endpoint, &peers->fid, 0));
  Require(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV));
  Require(fi_enable(endpoint));
  Require(fi_av_insert(peers, info->dest_addr, 1, &victim, 0, nullptr));

  const std::array<char, 32> message{};
  const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  while (std::chrono::steady_clock::now() < until) {
    if (is_tagged) {
      fi_tinject(endpoint, message.data(), message.size(), victim, 7);
    } else {
      fi_inject(endpoint, message.data(), message.size(), victim);
    }
    fi_cq_entry entry{};
    fi_cq_read(queue, &entry, 1);
  }
  std::_Exit(0);
}
