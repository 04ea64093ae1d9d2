// Feeds an established link with authentic frames of any content, damaged frames and raw bytes,
// between resets, short writes and timers. Frames are cut and go on with the next connection, and
// frames, hellos and pongs bring any receipt. Only whole, authentic frames may come out, and all
// but last words in order.
#include <fuzzer/FuzzedDataProvider.h>

#include "unit/protocol/agent/link/scripted_peer.h"

namespace sluice::testing {
namespace {

// Loops over bytes are very slow under the fuzzer's instrumentation; the C library's are not.
void fill(Bytes bytes, int value) {
  if (!bytes.empty()) std::memset(bytes.data(), value, bytes.size());
}
bool same(ConstBytes a, ConstBytes b) {
  return a.size() == b.size() && std::memcmp(a.data(), b.data(), a.size()) == 0;
}

class FrameScript {
 public:
  explicit FrameScript(FuzzedDataProvider& input) : input_(input), peer_(~0ull - byte() % 8) {
    peer_.connect();
  }

  void step() {
    switch (byte() % 12) {
      case 0:
        return say_in_two_parts(authentic_frame());
      case 1:
        return say_damaged_frame();
      case 2:
        return say_in_two_parts(input_.ConsumeBytes<std::byte>(byte()));
      case 3:
        return say_two_frames_at_once();
      case 4:
        return fill(peer_.links.append(0, 1 + size()), 0);
      case 5:
        peer_.write_limit = size();
        return peer_.links.on_writable(peer_.connection, peer_.now);
      case 6:
        peer_.connect(receipt());
        return;
      case 7:
        return say_frame_over_two_connections();
      case 8:
        return peer_.links.on_datagram(authentic_datagram(), peer_.now);
      case 9:
        return peer_.links.on_datagram(input_.ConsumeBytes<std::byte>(byte()), peer_.now);
      case 10:
        return peer_.hang_up(peer_.connection);
      default:
        peer_.now += std::chrono::milliseconds(size());
        peer_.links.advance(peer_.now);
        SLUICE_CHECK(peer_.links.deadline() > peer_.now);
    }
  }

  void check() const {
    SLUICE_CHECK(peer_.ups == 1 && peer_.losses <= 1);
    std::size_t number = 0;
    for (const Blob& records : peer_.delivered) {
      if (is_last_words(records)) continue;
      SLUICE_CHECK(std::ranges::any_of(authentic_, [&](const auto& frame) {
        return frame.first == number && same(frame.second, records);
      }));
      ++number;
    }
  }

 private:
  std::uint8_t byte() { return input_.ConsumeIntegral<std::uint8_t>(); }
  std::size_t size() {
    const std::size_t value = byte();
    return value < 252 ? value * 2 : (value - 251) * (value - 251) * 4000;
  }
  std::uint64_t near(std::uint64_t expected) {
    const std::uint8_t choice = byte();
    if (choice == 255) return input_.ConsumeIntegral<std::uint64_t>();
    return choice < 128 ? expected : expected + choice % 8 - 4;
  }

  std::uint32_t any_count() {
    return byte() == 255 ? input_.ConsumeIntegral<std::uint32_t>() : size();
  }
  link::Receipt receipt() { return {static_cast<std::uint32_t>(near(acknowledged_)), any_count()}; }

  bool is_last_words(const Blob& records) const {
    return std::ranges::any_of(last_words_,
                               [&](const Blob& words) { return same(words, records); });
  }
  std::uint64_t next_number() const {
    return std::ranges::count_if(peer_.delivered, [&](auto& some) { return !is_last_words(some); });
  }

  // No two frames have the same records.
  Blob fresh_records(std::size_t bytes) {
    Blob records(bytes);
    fill(records, ++frames_made_);
    return records;
  }

  Blob authentic_frame(bool will_be_damaged = false) {
    const std::uint64_t number = near(next_number());
    const Blob records = fresh_records(size());
    const std::uint32_t flags = byte();
    if (!will_be_damaged && (flags & link::kLastWords)) last_words_.push_back(records);
    if (!will_be_damaged && !(flags & link::kLastWords)) authentic_.emplace_back(number, records);
    acknowledged_ = near(acknowledged_);
    return peer_.frame(number, acknowledged_, records, flags, any_count());
  }

  Blob authentic_datagram() {
    return peer_.datagram({.kind = byte() % 2 ? link::Ping::kPing : link::Ping::kPong,
                           .sent = Time(Duration(near(peer_.now.time_since_epoch().count()))),
                           .receipt = receipt()});
  }

  void say_damaged_frame() {
    Blob frame = authentic_frame(true);
    frame[size() % frame.size()] ^= std::byte(1 << byte() % 8);
    say_in_two_parts(frame);
  }

  // The first part may be damaged, and the second may omit too much or too little.
  void say_frame_over_two_connections() {
    const std::uint64_t number = near(next_number());
    const Blob records = fresh_records(1 + size());
    authentic_.emplace_back(number, records);
    Blob first = peer_.frame(number, acknowledged_, records);
    if (byte() % 4 == 0) first[size() % first.size()] ^= std::byte{1};
    say_in_two_parts(ConstBytes(first).first(size() % first.size()));

    peer_.connect(receipt());
    if (byte() % 2) say_in_two_parts(peer_.frame(0, acknowledged_, {}, 0, any_count()));
    Blob rest = peer_.frame(number, acknowledged_, records, link::kResumes);
    const auto omitted = near(peer_.welcome.receipt.partly_received) % (records.size() + 1);
    const auto start = rest.begin() + sizeof(link::FrameHeader);
    rest.erase(start, start + static_cast<std::ptrdiff_t>(omitted));
    say_in_two_parts(rest);
  }

  void say_two_frames_at_once() {
    Blob both = authentic_frame();
    const Blob second = authentic_frame();
    both.insert(both.end(), second.begin(), second.end());
    say_in_two_parts(both);
  }

  void say_in_two_parts(ConstBytes bytes) {
    const std::size_t split = std::min(size(), bytes.size());
    peer_.say(bytes.first(split));
    bytes = bytes.subspan(split);
    if (byte() % 2 == 0) say_in_a_batch(bytes);
    // As the real wire does, read the rest of a frame straight into its place.
    Bytes place = peer_.links.place_for_next_bytes(peer_.connection);
    place = place.first(std::min(place.size(), bytes.size()));
    std::copy_n(bytes.begin(), place.size(), place.begin());
    peer_.say(place);
    peer_.say(bytes.subspan(place.size()));
  }

  // Leaves in `bytes` what the batch has no room for.
  void say_in_a_batch(ConstBytes& bytes) {
    const ConnectionId connection = peer_.connection;
    std::optional<link::FrameBatch> batch = peer_.links.lend_batch(connection);
    if (!batch) return;
    const std::size_t offered = bytes.size();
    for (const Bytes place : batch->places()) {
      const std::size_t count = std::min(place.size(), bytes.size());
      std::copy_n(bytes.begin(), count, place.begin());
      bytes = bytes.subspan(count);
    }
    batch->check(offered - bytes.size());
    if (byte() % 8 == 7) peer_.connect(receipt());
    peer_.links.on_batch(connection, *batch, peer_.now);
  }

  FuzzedDataProvider& input_;
  ScriptedPeer peer_;
  std::uint64_t acknowledged_ = 0;
  int frames_made_ = 0;
  std::vector<std::pair<std::uint64_t, Blob>> authentic_;
  std::vector<Blob> last_words_;
};

}  // namespace
}  // namespace sluice::testing

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  sluice::testing::FrameScript script(input);
  for (int steps = 0; steps < 24 && input.remaining_bytes() > 0; ++steps) script.step();
  script.check();
  return 0;
}
