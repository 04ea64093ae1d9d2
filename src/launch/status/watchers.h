// The callers who wait for the job's exit code, as `sluice status --watch` does.
//
// A job that no longer answers may have ended well, have been killed, or be out of reach. So a
// watcher holds a connection, and believes only the last record on that.
#pragma once

#include <deque>
#include <utility>
#include <vector>

#include "launch/join/join.h"
#include "launch/net/door.h"
#include "launch/status/status_relay.h"
#include "os/clock.h"
#include "protocol/job/account.h"

namespace sluice::launch {

// The doors must exist until tell_end(), which does not need their loop to run again.
class Watchers {
 public:
  void add(Door& door, Door::Caller caller) {
    std::erase_if(all_, [](const auto& each) { return !each.first->is_inside(each.second); });
    all_.emplace_back(&door, caller);
    door.connection(caller).send({{kStatusTextKey, "{}"}});
  }

  void tell_end(int exit_code) {
    for (const auto& [door, caller] : std::exchange(all_, {})) {
      if (door->is_inside(caller)) door->connection(caller).send({{kExitCodeKey, exit_code}});
    }
  }

 private:
  std::vector<std::pair<Door*, Door::Caller>> all_;
};

inline void answer_wish(Door& door, Door::Caller caller, const std::string& refusal) {
  if (!door.is_inside(caller)) return;
  door.connection(caller).send(refusal.empty() ? Message{{kStatusTextKey, "{}"}, {kGrantKey, true}}
                                               : Message{{kRefusalKey, refusal}});
}

// For a front or a keeper, where `sluice drain` and `sluice stop` call too. Only the first of a
// job's on each host gets the socket.
class KeepersDoor : public Watchers {
 public:
  struct Handlers {
    std::function<void(const Wish&)> on_wish;  // it replaces the one before
    std::function<void()> on_watcher = [] {};
    std::function<void(Door&, Door::Caller, const Message&)> on_question =
        [](Door& door, Door::Caller caller, const Message&) {
          answer_and_hang_up(door, caller, no_status());
        };
  };

  KeepersDoor(const std::string& job_id, os::EventLoop& loop, Handlers handlers)
      : handlers_(std::move(handlers)) {
    os::FileDescriptor listener = listen_for_status(job_id, kKeeperOfHost);
    if (!listener) return;
    const auto on_message = [this](Door::Caller caller, const Message& request) {
      on_request(*door_, caller, request);
    };
    door_.emplace(loop, std::move(listener), kLocalKey, 0,
                  Door::Handlers{on_message, [](Door::Caller) {}});
  }

  void on_request(Door& door, Door::Caller caller, const Message& request) {
    if (request.at(kStatusKey) < StatusDetail::kEnd)
      return handlers_.on_question(door, caller, request);
    if (request.at(kStatusKey) != StatusDetail::kWish) {
      handlers_.on_watcher();
      return add(door, caller);
    }
    const Wisher wisher{&door, caller, {++last_number_, request.at(kDrainedHostKey)}};
    // A stop does not wait for a drain, which is asked for again afterwards.
    const bool goes_first =
        wishes_.empty() || (wisher.wish.is_a_stop() && !wishes_.front().wish.is_a_stop());
    if (goes_first) why_wishes_wait_.clear();
    goes_first ? wishes_.push_front(wisher) : wishes_.push_back(wisher);
    tell_of_wait();
    if (goes_first || !wishes_.front().wish.is_a_stop()) make_first_wish();
  }

  void answer(const WishAnswer& answer) {
    if (wishes_.empty() || wishes_.front().wish.number != answer.number) return;
    if (!answer.why_it_waits.empty()) {
      why_wishes_wait_ = answer.why_it_waits;
      return tell_of_wait();
    }
    why_wishes_wait_.clear();
    answer_wish(*wishes_.front().door, wishes_.front().caller, answer.refusal);
    wishes_.pop_front();
    if (!wishes_.empty()) make_first_wish();
  }

 private:
  struct Wisher {
    Door* door;
    Door::Caller caller;
    Wish wish;
    bool knows_of_wait = false;
  };

  void make_first_wish() {
    Wish first = wishes_.front().wish;
    for (std::size_t next = 1; next < wishes_.size(); ++next) {
      if (!wishes_[next].wish.is_a_stop())
        first.hosts_next_in_line.push_back(wishes_[next].wish.drained_host);
    }
    handlers_.on_wish(first);
  }

  void tell_of_wait() {
    for (Wisher& each : wishes_) {
      const bool is_first = &each == &wishes_.front();
      if (why_wishes_wait_.empty() || std::exchange(each.knows_of_wait, true) ||
          !each.door->is_inside(each.caller))
        continue;
      each.door->connection(each.caller)
          .send({{kWaitKey, is_first ? why_wishes_wait_ : "an earlier command is waiting"}});
    }
  }

  const Handlers handlers_;
  std::optional<Door> door_;
  std::deque<Wisher> wishes_;
  std::string why_wishes_wait_;
  std::int64_t last_number_ = (os::now() - Time{}).count();  // so a successor has other numbers
};

}  // namespace sluice::launch
