// Reads from a real connection on which nothing is written back.
#include "shm/shared_lane_wire.h"

#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "os/file_descriptor.h"

namespace sluice::shm {
namespace {

class ReadersWire final : public SharedLaneWire {
 public:
  ReadersWire(const Segment& segment, const os::FileDescriptor& socket, bool is_a_rank)
      : SharedLaneWire(segment), socket_(socket), is_a_rank_(is_a_rank) {}

 private:
  int socket_of(int /*slot*/) const override { return socket_.get(); }
  bool polls_until_empty() const override { return is_a_rank_; }
  std::uint64_t poll(std::uint64_t lanes) override { return lanes; }
  void wake_agent() override {}
  void show(LaneVisit /*visit*/) override {}

  const os::FileDescriptor& socket_;
  bool is_a_rank_;
};

class OneWayLane : public testing::Test {
 protected:
  OneWayLane() {
    const os::FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in loopback{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const address = reinterpret_cast<sockaddr*>(&loopback);
    socklen_t length = sizeof loopback;
    os::checked(bind(listener.get(), address, length), "bind");
    os::checked(getsockname(listener.get(), address, &length), "getsockname");
    os::checked(listen(listener.get(), 1), "listen");
    os::checked(connect(far_.get(), address, length), "connect");
    const int on = 1;
    os::checked(setsockopt(far_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
    near_ = os::FileDescriptor(accept(listener.get(), nullptr, nullptr));
  }

  void pass(ReadersWire& reader, std::size_t bytes) {
    const std::vector sent(bytes, static_cast<std::byte>(++messages_));
    const std::size_t before = bytes_in_socket();
    ASSERT_EQ(write(far_.get(), sent.data(), bytes), std::ssize(sent));
    while (bytes_in_socket() < before + bytes) sched_yield();
    ASSERT_EQ(reader.read(0, room), bytes);
    ASSERT_TRUE(std::ranges::equal(Bytes(room).first(bytes), sent));
  }
  std::size_t bytes_in_socket() const {
    int bytes = 0;
    os::checked(ioctl(near_.get(), FIONREAD, &bytes), "ioctl");
    return bytes;
  }
  unsigned acknowledgements() const {
    tcp_info info{};
    socklen_t length = sizeof info;
    os::checked(getsockopt(near_.get(), IPPROTO_TCP, TCP_INFO, &info, &length), "getsockopt");
    return info.tcpi_segs_out;
  }

 private:
  os::FileDescriptor far_{socket(AF_INET, SOCK_STREAM, 0)};
  os::FileDescriptor near_;
  int messages_ = 0;

 protected:
  const Segment segment{
      Segment::create({.job = {.shape = {.ranks = 2, .nodes = 2}}, .lanes = {.slots = 1}}).get()};
  ReadersWire rank{segment, near_, true};
  ReadersWire agent{segment, near_, false};
  std::vector<std::byte> room{32 * kKiB};
};

TEST_F(OneWayLane, ARankDoesNotAcknowledgeEachShortMessage) {
  for (int message = 0; message < 400; ++message) pass(rank, 128);
  EXPECT_LT(acknowledgements(), 200U);
}

TEST_F(OneWayLane, ALookInVainEmptiesTheSocketAndSoDoesTheAgent) {
  for (ReadersWire* const next : {&rank, &agent}) {
    pass(rank, 128);
    pass(rank, 128);
    EXPECT_GT(bytes_in_socket(), 0U);
    EXPECT_EQ(next->read(0, room), 0U);
    EXPECT_EQ(bytes_in_socket(), 0U);
  }
}

TEST_F(OneWayLane, EachByteIsReadOnceWhoeverReadsIt) {
  for (std::size_t turn = 1; turn < 300; ++turn)
    pass(turn % 7 == 0 ? agent : rank, 64 << turn * 5 % 9);
}

TEST_F(OneWayLane, AnOverwrittenCountLosesTheLane) {
  for (const std::uint32_t count : {100U, UINT32_MAX}) {
    segment.lanes().lane(0).peeked_bytes = count;
    EXPECT_EQ(rank.read(0, room), std::nullopt);
  }
}

}  // namespace
}  // namespace sluice::shm
