// Which files have been read or written on this host. The kernel does not say by whom.
#pragma once

#include <map>
#include <set>

#include "checkpoint/store/files.h"
#include "os/kept_descriptor.h"

namespace sluice::checkpoint {

class FileEvents {
 public:
  // It may fail, since a user has only so many watches.
  void watch(const Path& path, std::uint64_t key);
  void stop_watching(std::uint64_t key);
  std::vector<std::uint64_t> watched() const;

  // For an event. False if none can come. It may be called beside the others.
  bool wait() const;
  // Takes in what has happened, and returns whether any file was written.
  bool catch_up();
  // The same, for reads that were not the program's.
  void skip_reads();

  bool was_read(std::uint64_t key) const { return read_.contains(key); }
  bool was_read_before_any_write(std::uint64_t key) const { return read_first_.contains(key); }
  bool may_have_been_written(std::uint64_t key) const;
  bool was_only_touched(std::uint64_t key) const;  // or replaced, while its inode lives on
  bool is_being_written(std::uint64_t key) const;  // and no writer has closed it since the first

 private:
  os::KeptDescriptor queue_;
  std::multimap<int, std::uint64_t> keys_;  // by watch; a file may have several names
  std::set<std::uint64_t> read_;
  std::set<std::uint64_t> read_first_;
  std::set<std::uint64_t> written_;
  std::set<std::uint64_t> modified_;
  std::set<std::uint64_t> closed_;
  bool has_missed_some_ = false;
};

}  // namespace sluice::checkpoint
