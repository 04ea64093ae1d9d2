// A listening socket that lets in only those who hold the key; a Unix socket, only this user.
#pragma once

#include <map>
#include <set>

#include "launch/net/secure_connection.h"
#include "launch/net/sockets.h"

namespace sluice::launch {

// Anybody can call a port, so a caller is a stranger until its first message has proved the key.
// Strangers cost a bounded number of descriptors, for a bounded time. A newcomer pushes out one
// from the address that holds most places. The owner never hears of them. `expected` is how many
// genuine callers may come at once, on top of that bound.
//
// The door owns the listener and every connection. The handlers run from the loop, on its thread. A
// caller's first on_message introduces it. From then until its on_closed, the owner may use its
// connection to answer or to hang up. A handler must not destroy the door.
class Door {
 public:
  using Caller = std::uint64_t;  // never 0, never used twice
  struct Handlers {
    std::function<void(Caller, const Message&)> on_message;
    std::function<void(Caller)> on_closed;
    // Just before that, if the caller has closed it in good order, which no fault of a network
    // does.
    std::function<void(Caller)> on_hung_up = [](Caller) {};
  };

  Door(os::EventLoop& loop, os::FileDescriptor listener, const Key& key, std::size_t expected,
       Handlers handlers);
  ~Door();
  // A bound that the expected callers do not raise. They must then call again if pushed out.
  void hold_strangers_to(std::size_t most);
  bool is_inside(Caller caller) const { return callers_.contains(caller); }
  // For a caller that has not closed yet.
  SecureConnection& connection(Caller caller) { return *callers_.at(caller).connection; }
  const os::SocketAddress& address(Caller caller) const { return callers_.at(caller).address; }

  std::uint16_t port() const { return port_of(local_address(listener_.get())); }
  std::size_t callers_inside() const { return callers_.size() - strangers_.size(); }
  // The host of the latest caller that spoke our protocol with another key, or empty.
  const std::string& wrong_key_from() const { return wrong_key_from_; }

 private:
  struct Entry {
    std::unique_ptr<SecureConnection> connection;
    os::SocketAddress address;
  };
  struct Stranger {
    std::uint64_t origin;
    Time expires;
  };
  void accept_callers();
  void admit(os::FileDescriptor socket, const os::SocketAddress& address);
  void drop_a_stranger();
  void drop_overdue_strangers();
  void drop(Caller stranger);
  void set_timer();

  os::EventLoop& loop_;
  os::FileDescriptor listener_;
  const bool is_local_;
  os::FileDescriptor timer_;  // for the oldest stranger
  const Key key_;
  const std::size_t room_for_strangers_;
  std::size_t still_expected_;  // they may all call at once, and look like strangers at first
  std::size_t most_strangers_ = SIZE_MAX;
  const Handlers handlers_;
  Caller last_caller_ = 0;
  std::map<Caller, Entry> callers_;
  std::map<Caller, Stranger> strangers_;  // oldest first
  std::string wrong_key_from_;
};

}  // namespace sluice::launch
