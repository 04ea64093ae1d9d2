// A way for a matched large message to get from the send's buffer into the receive's, other than as
// packets through the inboxes and agents.
//
// A large message goes by rendezvous, and sends only its envelope first. Once that is matched, the
// receiver offers the message to each path in turn. A path may decline it, or give up at any point;
// the receiver then pulls what is missing in chunks, which always works. Either way the receiver
// ends with a packet that releases the sender, so until then the send's buffer is there to be read
// again. A path therefore has to promise very little: that the bytes which it reports are right,
// and that it keeps away from a buffer once it has given that back.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/common/packet.h"
#include "protocol/rank/bulk/pusher.h"

namespace sluice {

// The Endpoint owns the paths, and they run only inside its methods, so they need no locks. The
// Sender calls expose() when a rendezvous starts, and conceal() before the send completes or goes
// in chunks. The path may read the send's buffer between the two. Delivery calls fetch() when a
// receive has matched. If that returns true, the receive and its buffer are the path's until it
// calls on_fetch_ended(). Every pump calls advance().
class BulkPath {
 public:
  // The endpoint. Only fetch() and advance() may call it.
  class Owner : public Pusher::Owner {
   public:
    // Gives a receive back, whole or not. Its first `arrived_bytes` are authentic.
    virtual void on_fetch_ended(ReceiveRequest& receive) = 0;
    // Optional: the path would now take what it has declined from this peer. The chunks that are
    // still to come are broken off, and their messages are exposed and offered again.
    virtual void on_path_opened(RankId peer) = 0;
    // A receive's `sender_was_told` lets its release wait. This says that the news may be lost.
    virtual void on_path_closed() = 0;
    // The send to this peer whose envelope had this id, if it is still exposed.
    virtual SendRequest* find_exposed(RankId peer, std::uint32_t id) = 0;
    // Optional: the receiver has all of it. This may complete the send ahead of its release.
    virtual void on_fetched(RankId peer, std::uint32_t id) = 0;
    // False for a rank that has too many senders to poll a connection to each.
    virtual bool is_worth_a_dial() const { return true; }
    // Sends a packet of the path's own on the channel of the header's destination and context.
    // False if there is no room or the job is stopped; advance() is called again when that has
    // changed.
    virtual bool send_packet(const PacketHeader&, ConstBytes /*payload*/) { return false; }
  };

  virtual ~BulkPath() = default;

  // At the sender. Lets the destination read the buffer, and returns what the envelope must tell it
  // for that. Nothing if this path is not for this send.
  virtual std::optional<std::uint64_t> expose(SendRequest& send) = 0;
  // When this returns, the path no longer touches the request or its buffer.
  virtual void conceal(SendRequest& send) = 0;

  // At the receiver. Starts to fill the buffer up to `pulled_bytes`, or returns false. The key is
  // the one from expose(), or 0. The first `arrived_bytes` may have come in chunks already.
  virtual bool fetch(ReceiveRequest& receive, std::uint64_t key) = 0;

  // Does a bounded amount of work. True if it did any.
  virtual bool advance() = 0;
  // When advance() is due even if nothing happens.
  virtual Time deadline() const { return kNever; }
};

// A rank's paths for large messages, in the order in which they are tried.
class BulkPaths {
 public:
  void add(std::unique_ptr<BulkPath> path) { paths_.push_back(std::move(path)); }
  // One of the paths, or null.
  Pusher* pusher() const { return pusher_; }
  void push_on(Pusher& path) { pusher_ = &path; }

  void expose(SendRequest& send) const {
    for (const std::unique_ptr<BulkPath>& path : paths_) {
      if (const std::optional<std::uint64_t> key = path->expose(send)) {
        send.exposed_on = path.get();
        send.bulk_key = *key;
        return;
      }
    }
  }
  static void conceal(SendRequest& send) {
    if (BulkPath* path = std::exchange(send.exposed_on, nullptr)) path->conceal(send);
  }

  bool fetch(ReceiveRequest& receive, std::uint64_t key) const {
    return std::ranges::any_of(paths_, [&](const auto& path) { return path->fetch(receive, key); });
  }

  bool advance() const {
    bool progressed = false;
    for (const std::unique_ptr<BulkPath>& path : paths_) progressed |= path->advance();
    return progressed;
  }
  Time deadline() const {
    Time earliest = kNever;
    for (const std::unique_ptr<BulkPath>& path : paths_)
      earliest = std::min(earliest, path->deadline());
    return earliest;
  }

 private:
  std::vector<std::unique_ptr<BulkPath>> paths_;
  Pusher* pusher_ = nullptr;
};

}  // namespace sluice
