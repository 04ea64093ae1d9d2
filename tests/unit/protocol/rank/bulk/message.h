// A message between the two ranks of a ConnectedPair.
#pragma once

#include <algorithm>

#include "connected_pair.h"

namespace sluice::testing {

// Every message has other bytes, and all have the same tag.
struct Message {
  Message(ConnectedPair& on, std::size_t bytes, RankId source = 0)
      : pair(on), from(source), out(bytes), in(bytes) {
    static std::size_t messages = 0;
    ++messages;
    for (std::size_t i = 0; i < bytes; ++i)
      out[i] = static_cast<std::byte>((i + messages) % 251 + 1);
    expected = out;
  }
  Message& start_send(SendMode mode = SendMode::kBlocking) {
    send.mode = mode;
    pair.ranks[from].endpoint.start(send);
    if (send.done) std::ranges::fill(out, std::byte{});
    return *this;
  }
  Message& start_receive() {
    pair.ranks[1 - from].endpoint.start(receive);
    return *this;
  }
  bool has_succeeded() const { return send.done && receive.done && in == expected; }

  ConnectedPair& pair;
  RankId from;
  Blob out, in, expected;
  SendRequest send{.destination = 1 - from, .data = {out.data(), out.size()}};
  ReceiveRequest receive{.pattern = {.source = from}, .buffer = {in.data(), in.size()}};
};

}  // namespace sluice::testing
