// The key under which ranks tag the data that is read by RDMA. The agent derives it and gives it to
// its ranks, which never see the job's own key.
#pragma once

#include "protocol/common/crypto/one_time_tags.h"

namespace sluice::rdma {

inline link::Key key_for_tags(const link::Key& job_key) {
  return link::hmac(job_key, std::as_bytes(std::span("sluice rdma tags")));
}

}  // namespace sluice::rdma
