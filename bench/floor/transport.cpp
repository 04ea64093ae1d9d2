#include "floor/transport.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/check.h"
#include "os/spin.h"
#include "protocol/common/crypto/one_time_tags.h"

namespace bench::floor {
namespace {

constexpr std::size_t kBytesPerCall = 128 * kKiB;
constexpr std::size_t kRecordsPerCall = 256;

// On the wire, followed by the payload.
struct Record {
  Header header;
  sluice::link::FrameTag tag;
};

std::size_t wire_bytes(const Header& header) { return sizeof(Record) + header.bytes; }

Record record_at(const std::byte* place) {
  Record record{};
  std::memcpy(&record, place, sizeof record);
  return record;
}

// Only the cost is real: the key is no secret.
sluice::link::FrameTag tag_of(const Header& header, const std::byte* payload) {
  sluice::link::Nonce nonce;
  std::memcpy(nonce.data(), &header, sizeof nonce);
  return sluice::link::gmac({}, {payload, header.bytes}, nonce);
}

}  // namespace

void Transport::send(const void* payload, std::size_t bytes, int destination, int tag) {
  SLUICE_CHECK(bytes <= kLargestMessage);
  Message message{{static_cast<std::uint16_t>(node_.rank), static_cast<std::uint16_t>(destination),
                   next_numbers_[destination]++, tag, static_cast<std::uint32_t>(bytes)}};
  const int far_node = destination / node_.per_node();
  if (far_node != node_.index || bytes > message.tiny.size()) {
    message.block = allocate(wire_bytes(message.header));
    message.data = message.block->data();
  }
  if (far_node == node_.index) {
    std::memcpy(message.block ? message.data : message.tiny.data(), payload, bytes);
    return deliver(message);
  }
  std::memcpy(message.data + sizeof(Record), payload, bytes);
  new (message.data) Record{message.header, tag_of(message.header, message.data + sizeof(Record))};
  while (!lane_to(far_node).outgoing.push(message)) {
    if (!write_any_lane()) stall();
  }
}

void Transport::flush() {
  for (int far_node = 0; far_node < node_.nodes; ++far_node) {
    Lane& lane = lane_to(far_node);
    while (lane.outgoing.front()) {
      if (!write(lane)) stall();
    }
  }
}

void Transport::await_receives() {
  while (matcher_.awaits_messages()) {
    if (!matcher_.read_inbox() && !write_any_lane() && !read_any_lane())
      sluice::os::pause_in_spin();
  }
}

Lane& Transport::lane_to(int far_node) const {
  return node_.lanes[far_node * kLanesPerPair + node_.rank % kLanesPerPair];
}

Block* Transport::allocate(std::size_t bytes) {
  while (true) {
    if (Block* const block = arena_.reserve(bytes)) {
      arena_.commit(bytes, 1);
      return block;
    }
    if (!write_any_lane()) stall();
  }
}

void Transport::deliver(const Message& message) {
  while (!node_.memory_of(message.header.destination).inbox.push(message)) stall();
}

// While this rank waits for room, it must not keep others waiting for room.
void Transport::stall() {
  if (!matcher_.read_inbox()) sluice::os::pause_in_spin();
}

bool Transport::write_any_lane() {
  return std::ranges::any_of(node_.lanes,
                             [&](Lane& lane) { return lane.outgoing.front() && write(lane); });
}

bool Transport::write(Lane& lane) {
  if (!lane.try_claim()) return false;
  std::array<iovec, kRecordsPerCall> parts;
  std::array<Block*, kRecordsPerCall> blocks;
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < kRecordsPerCall; lane.outgoing.pop(), ++count) {
    const Message* const next = lane.outgoing.front();
    if (!next || (bytes += wire_bytes(next->header)) > kBytesPerCall) break;
    parts[count] = {next->data, wire_bytes(next->header)};
    blocks[count] = next->block;
  }
  for (msghdr message{.msg_iov = parts.data(), .msg_iovlen = count}; message.msg_iovlen > 0;) {
    const long sent = sendmsg(lane.socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent >= 0 || errno != EAGAIN) {
      skip_bytes(message, must(sent, "sendmsg"));
    } else if (!read_any_lane()) {
      stall();
    }
  }
  lane.is_claimed = false;
  for (Block* block : std::span(blocks).first(count))
    block->users.store(0, std::memory_order_release);
  return true;
}

bool Transport::read_any_lane() {
  Block* const block = arena_.reserve(kBytesPerCall + sizeof(Lane::rest));
  if (!block || node_.nodes == 1) return false;
  const auto read_flagged = [&](Lane& lane) {
    if (!lane.may_have_data || !lane.try_claim()) return false;
    read(lane, *block);
    return true;
  };
  if (std::ranges::any_of(node_.lanes, read_flagged)) return true;
  epoll_event event{};
  if (epoll_wait(node_.poller, &event, 1, 0) != 1) return false;
  Lane& lane = *static_cast<Lane*>(event.data.ptr);
  lane.may_have_data = true;
  return read_flagged(lane);
}

// Gives up the caller's claim before it checks the tags.
void Transport::read(Lane& lane, Block& block) {
  std::byte* const data = block.data();
  std::memcpy(data, lane.rest.data(), lane.rest_bytes);
  lane.may_have_data = false;
  const long got = recv(lane.socket, data + lane.rest_bytes, kBytesPerCall, MSG_DONTWAIT);
  if (got == kBytesPerCall) lane.may_have_data = true;
  const std::size_t held = lane.rest_bytes + std::max(got, 0L);
  std::size_t whole = 0;
  int records = 0;
  for (; whole + sizeof(Record) <= held; ++records) {
    const std::size_t end = whole + wire_bytes(record_at(data + whole).header);
    if (end > held) break;
    whole = end;
  }
  lane.rest_bytes = held - whole;
  std::memcpy(lane.rest.data(), data + whole, lane.rest_bytes);
  lane.is_claimed = false;

  if (records > 0) arena_.commit(whole, records);
  for (std::byte* at = data; at < data + whole;) {
    const Record record = record_at(at);
    SLUICE_CHECK(record.tag == tag_of(record.header, at + sizeof record));
    deliver({record.header, at + sizeof record, &block});
    at += wire_bytes(record.header);
  }
}

}  // namespace bench::floor
