#include "stopwatch/volley.h"

#include <span>

#include "common/payload.h"

namespace bench {
namespace {

constexpr int kMessageBytes = 8 << 10;

}  // namespace

Volley::Volley(const Group& group, int tag, std::uint64_t total_bytes)
    : group_(group),
      tag_(tag),
      messages_(total_bytes / kMessageBytes),
      data_(messages_from(group.rank) * kMessageBytes),
      sends_(messages_from(group.rank), MPI_REQUEST_NULL) {
  for (std::size_t index = 0; index < sends_.size(); ++index) {
    fill_payload(std::span(data_).subspan(index * kMessageBytes, kMessageBytes),
                 derive(tag_, group_.rank, index));
  }
}

std::size_t Volley::messages_from(int sender) const {
  const std::size_t senders = group_.size - 1;
  const std::size_t index = sender;
  return index == senders ? 0 : messages_ / senders + (index < messages_ % senders ? 1 : 0);
}

void Volley::fire() {
  for (std::size_t index = 0; index < sends_.size(); ++index) {
    MPI_Isend(&data_[index * kMessageBytes], kMessageBytes, MPI_BYTE, group_.size - 1, tag_,
              group_.comm, &sends_[index]);
  }
}

void Volley::finish() {
  for (MPI_Request& send : sends_) MPI_Wait(&send, MPI_STATUS_IGNORE);
}

void Volley::collect() const {
  std::vector<std::size_t> received(group_.size);
  std::vector<std::byte> message(kMessageBytes);
  for (std::size_t count = 0; count < messages_; ++count) {
    MPI_Status status;
    MPI_Recv(message.data(), kMessageBytes, MPI_BYTE, MPI_ANY_SOURCE, tag_, group_.comm, &status);
    const int sender = status.MPI_SOURCE;
    const std::size_t index = received[sender]++;
    if (index >= messages_from(sender) || bytes_received(status) != kMessageBytes ||
        !check_payload(message, derive(tag_, sender, index))) {
      wrong_answer("message {} from rank {} with tag {} is not what was sent", index, sender, tag_);
    }
  }
}

}  // namespace bench
