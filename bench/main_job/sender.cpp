#include "main_job/sender.h"

#include "common/payload.h"
#include "main_job/waiting.h"

namespace bench {
namespace {

std::size_t in_cache_lines(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

}  // namespace

void Sender::prepare(Volley volley) {
  volley_ = volley;
  used_bytes_ = 0;
  std::size_t needed = 0;
  for (int collector = 0; collector < traffic_.collectors(); ++collector) {
    const int count = traffic_.count(volley, group_.rank, collector);
    for (int index = 0; index < count; ++index) {
      needed += in_cache_lines(traffic_.message(volley, group_.rank, collector, index).bytes);
    }
  }
  if (needed > buffer_.size()) buffer_.resize(needed);
}

void Sender::fire_at(int collector) {
  const int count = traffic_.count(volley_, group_.rank, collector);
  for (int index = 0; index < count; ++index) {
    const Message message = traffic_.message(volley_, group_.rank, collector, index);
    const auto payload = std::span(buffer_).subspan(used_bytes_, message.bytes);
    used_bytes_ += in_cache_lines(message.bytes);
    fill_payload(payload, message.key);
    MPI_Isend(payload.data(), static_cast<int>(payload.size()), MPI_BYTE,
              traffic_.rank_of(collector), volley_.tag, group_.comm, &requests_.emplace_back());
  }
}

void Sender::finish(bool naps) {
  wait_for(requests_, MPI_STATUSES_IGNORE, naps);
  requests_.clear();
}

}  // namespace bench
