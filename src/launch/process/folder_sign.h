// The part of an OrphanSign that other hosts can see: a hidden folder in the job's own, with a file
// for each holder. It is there only while ranks are without their launcher.
//
// A holder may lose power, and locks need not reach other hosts. So its file grows every second,
// and counts only while it does. No two clocks are compared.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "base/types.h"

namespace sluice::launch {

class FolderSign {
 public:
  // `task` is a word that tells the jobs of a sweep apart.
  FolderSign(std::string path, std::string job_id, std::string task)
      : path_(std::move(path)), job_id_(std::move(job_id)), task_(std::move(task)) {}
  ~FolderSign() { take_down(); }

  // A thread does the work, so that a hung file system holds these up for only a moment.
  void put_up();
  void take_down();
  // This one blocks. It removes the files of dead holders.
  bool is_up(bool counts_other_tasks);
  // Tells this job's holders that all its ranks have ended, by a mark on their files. It blocks.
  void mark_job_as_over() const;
  bool is_job_over() const { return *is_job_over_; }

 private:
  struct Sighting {
    off_t size = -1;
    Time since{};
  };

  bool is_held(int folder, const std::string& name);

  const std::string path_;
  const std::string job_id_;
  const std::string task_;
  const std::shared_ptr<std::atomic<bool>> is_job_over_ = std::make_shared<std::atomic<bool>>();
  std::optional<std::promise<void>> end_;
  std::thread holder_;
  std::future<void> is_down_;
  std::map<std::string, Sighting> sightings_;
};

}  // namespace sluice::launch
