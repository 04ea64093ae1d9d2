// What the ranks can read on descriptors that the user has given to `sluice run`, beyond its
// standard input: `3< traces`, or the pipe behind `<(zcat traces.gz)`.
//
// All attempts share these. So a restart needs each to be as the first attempt found it.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "os/file_descriptor.h"

namespace sluice::launch {

// In rising order, and without the standard streams.
std::vector<int> inheritable_descriptors();

class InheritedInputs {
 public:
  // Before any rank exists.
  explicit InheritedInputs(const std::vector<int>& descriptors = inheritable_descriptors());

  // For a standard input that the ranks read themselves, and that is a terminal.
  void add_terminal() { watch(STDIN_FILENO, false); }

  // Why they cannot be read again. Once there is a cause, it stays.
  std::optional<std::string> obstacle();
  // We read our standard input ourselves, and keep that. It may be one of these, as in `< <(zcat)`.
  void forget_standard_input();
  // While no rank exists.
  void rewind() const;

 private:
  struct File {
    int descriptor;
    off_t start;
    bool is_standard_input;               // it shares an offset that is not ours to move
    std::array<std::int64_t, 3> version;  // changes if the ranks write it
    int watch = -1;                       // for reads
    bool may_have_been_read = false;
  };
  struct Stream {
    int descriptor;
    int watch;
    std::size_t waiting;
    bool is_standard_input;
    std::string head;  // only if it is
  };

  void add_file(int fd, off_t start, const struct stat& status);
  void watch(int fd, bool is_standard_input);
  int add_watch(int fd, std::uint32_t event);  // -1 if it fails

  std::vector<File> files_;
  std::vector<Stream> streams_;
  os::FileDescriptor reads_;  // inotify
  std::optional<std::string> obstacle_;
};

}  // namespace sluice::launch
