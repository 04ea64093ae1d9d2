// The front's lines to all of a job's keepers.
#pragma once

#include <list>

#include "launch/control/line.h"
#include "launch/net/door.h"

namespace sluice::launch {

// Where the keepers call, and what tells them so. Throws LaunchError.
struct FrontDoor {
  explicit FrontDoor(const RunOptions& options);

  os::FileDescriptor listener;
  Invitation invitation;
  std::string cards;  // see listing_of()
};

// A line may be used before its keeper has called. The handlers run from the loop.
class Switchboard {
 public:
  struct Handlers {
    std::function<void(KeeperId)> on_first_call;
    std::function<bool(KeeperId)> on_heard;  // returns whether to renew its lease
    std::function<void(KeeperId, Word, const Message& body)> on_word;
    std::function<void(KeeperId)> on_hung_up;  // it may call again
    // It has a new line. This comes before its first call.
    std::function<void(KeeperId, std::int32_t generation)> on_successor;
    // In any way. A keeper that exits with a word unread resets its connection.
    std::function<void(KeeperId)> on_closed;
  };
  Switchboard(os::EventLoop& loop, FrontDoor door, KeeperId keepers, Handlers handlers);

  Line& line(KeeperId keeper) { return lines_.at(keeper).back(); }

 private:
  void on_frame(Door::Caller caller, const Message& frame);
  void on_closed(Door::Caller caller);
  void on_hung_up(Door::Caller caller);

  const Handlers handlers_;
  const std::string cards_;
  std::vector<std::list<Line>> lines_;  // streams may still refer to those of dead keepers
  std::vector<std::int32_t> generation_of_;
  std::vector<Door::Caller> latest_caller_;
  std::vector<Duration::rep> latest_stamp_;
  std::vector<std::string> process_of_;
  std::map<Door::Caller, KeeperId> keeper_of_;  // only the latest call of each, while it lasts
  Door door_;
};

}  // namespace sluice::launch
