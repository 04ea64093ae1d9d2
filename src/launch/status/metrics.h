// `--metrics`: the job's counters over HTTP, in Prometheus's text format.
#pragma once

#include <functional>
#include <map>

#include "launch/report/report.h"
#include "launch/run_options.h"
#include "os/event_loop.h"

namespace sluice::launch {

std::string metrics_text(const Report& so_far);

// Throws LaunchError.
os::FileDescriptor listen_for_metrics(const HostAndPort& address);

// Anybody may call, so a caller costs little and the oldest makes way for the newest.
class MetricsServer {
 public:
  MetricsServer(os::EventLoop& loop, os::FileDescriptor listener,
                std::function<std::string()> page);
  ~MetricsServer();

 private:
  struct Caller {
    os::FileDescriptor socket;
    std::string request;
  };
  void accept_caller();
  void read_request(std::uint64_t number);
  std::string response_to(std::string_view request) const;
  void drop_all();
  void drop(std::uint64_t number);

  os::EventLoop& loop_;
  os::FileDescriptor listener_;
  std::function<std::string()> page_;
  std::map<std::uint64_t, Caller> callers_;
  std::uint64_t last_caller_ = 0;
};

}  // namespace sluice::launch
