// The frames on a connection between two ranks. A frame is a FrameHeader and its tag, and then any
// payload and its tag.
//
// A large message's data goes from the send's buffer to the socket, and from the socket into the
// receive's buffer, with no copy in between. So a header has a tag of its own, which is checked
// before the header may decide where any byte lands. The payload's tag follows the payload. Every
// tag uses the next key of its direction's stream, so a part that is repeated, moved or follows a
// missing one fails its check.
#pragma once

#include <memory>

#include "protocol/common/crypto/frame_mac.h"
#include "protocol/common/rank_connections.h"

namespace sluice::bulk {

struct FrameHeader {
  enum class Kind : std::uint8_t {
    kPackets = 1,   // followed by a row of NumberedPackets, of so many `bytes`
    kAnswer,        // it carries only `packet_bytes_read`
    kClearToSend,   // send `bytes` of message `id`, from `offset` on
    kData,          // followed by those
    kPush,          // followed by the first `bytes` of message `id`, which nobody has asked for
    kRefusal,       // only a copy of message `id` is left, so pull it in chunks
    kInvitation,    // packets and pushes are welcome, until the next trial
    kTrialRequest,  // send a kTrial
    kTrial,         // followed by `bytes` of filler
    kFarewell,      // the writer closes this idle connection on purpose
  };

  Kind kind = Kind::kAnswer;
  std::uint8_t sender_waits = 0;  // of a push: it has made no copy
  // The writer is running short of room, for what it keeps or for what it has in flight.
  std::uint8_t wants_answer = 0;
  std::uint8_t wants_tcp_acknowledgement = 0;
  std::uint32_t id = 0;  // from the message's envelope
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  // Both wrap. With the first, a clear-to-send that has crossed a push can be told.
  std::uint32_t pushes_seen = 0;
  std::uint32_t packet_bytes_read = 0;  // in every frame
};
static_assert(sizeof(FrameHeader) == 32 && std::has_unique_object_representations_v<FrameHeader>);

inline constexpr std::size_t kSealedHeaderBytes = sizeof(FrameHeader) + link::kTagBytes;

// Gathers a few frames, which then leave in one write.
class FrameWriter {
 public:
  static constexpr std::size_t kMostFrames = 16;
  static constexpr std::size_t kMostPayloads = 3;

  FrameWriter(RankConnections& connections, const RankConnection& connection)
      : connections_(connections), id_(connection.id), mac_(connection.sending_key, 0) {}

  bool is_idle() const { return frames_ == 0; }
  std::size_t unwritten_bytes() const { return total_bytes_ - written_bytes_; }
  std::size_t frames() const { return frames_; }
  // The payload must stay in place until the writer is idle, or is never used again.
  void add(const FrameHeader& header, ConstBytes payload = {});
  // Copies what is left of the last payload to the same offset in `room`, and goes on from there.
  void move_last_payload(Bytes room);
  // How many bytes the connection took, or nothing if it is lost.
  std::optional<std::size_t> write(std::size_t most_bytes = SIZE_MAX);

 private:
  struct Payload {
    std::size_t after = 0;  // so many bytes of headers and tags
    ConstBytes bytes;
  };

  RankConnections& connections_;
  ConnectionId id_;
  link::FrameMac mac_;
  std::array<std::byte, kMostFrames * kSealedHeaderBytes + kMostPayloads * link::kTagBytes> own_{};
  std::array<Payload, kMostPayloads> payloads_{};
  std::size_t frames_ = 0;
  std::size_t own_bytes_ = 0;
  std::size_t payload_count_ = 0;
  std::size_t total_bytes_ = 0;
  std::size_t written_bytes_ = 0;
};

// It reads ahead into a buffer of its own, so that short frames take one system call together.
class FrameReader {
 public:
  enum class Event : std::uint8_t {
    kNone,     // all that has come so far has been read
    kHeader,   // header() is new, and authentic
    kPayload,  // the expected payload is in its place, and authentic
    kLost,     // the connection has ended, or has carried something that is not authentic
  };

  FrameReader(RankConnections& connections, const RankConnection& connection,
              std::size_t longest_buffered_payload);

  // Reads up to the next event. After kLost it must not be called again.
  Event next();
  const FrameHeader& header() const { return header_; }
  // One of these follows a header that has a payload. Until kPayload, the place may hold anything.
  void expect_payload(Bytes place);
  void expect_buffered_payload(std::size_t bytes);
  ConstBytes buffered_payload() const { return buffered_payload_; }  // until the next next()

 private:
  Bytes unread() const { return {buffer_.get() + begin_, end_ - begin_}; }
  ConstBytes take(std::size_t bytes);
  std::size_t bytes_needed_in_buffer() const;
  std::optional<std::size_t> read_more();
  Event check_payload();
  Event check_header();

  RankConnections& connections_;
  ConnectionId id_;
  link::FrameMac mac_;
  FrameHeader header_;
  std::size_t capacity_;
  std::unique_ptr<std::byte[]> buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  bool reads_far_ = false;
  Bytes place_;
  std::size_t placed_bytes_ = 0;
  std::size_t buffered_bytes_expected_ = 0;
  ConstBytes buffered_payload_;
};

}  // namespace sluice::bulk
