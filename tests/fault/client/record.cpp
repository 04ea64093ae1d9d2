#include "record.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstddef>
#include <cstdio>
#include <cstdlib>

namespace sluice_test {
namespace {

struct Header {
  double start_wall_seconds;
  std::int32_t rank, size, pid, parent_pid;
  Call pending = Call::kNone;
  std::uint8_t unused[7] = {};
};
static_assert(sizeof(Header) == 32);

}  // namespace

Record::Record(const std::string& folder, int rank, int size) : end_(sizeof(Header)) {
  const std::string path = folder + "/rank-" + std::to_string(rank) + ".record";
  file_ = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
  if (file_ < 0) {
    std::perror(path.c_str());
    std::abort();
  }
  const std::chrono::duration<double> wall = std::chrono::system_clock::now().time_since_epoch();
  const Header header{wall.count(), rank, size, getpid(), getppid()};
  Write(&header, sizeof header, 0);
}

Record::~Record() { close(file_); }

void Record::Add(Kind kind, int tag, int peer, std::uint64_t value) {
  const auto elapsed =
      std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now() - start_);
  const Event event{static_cast<std::uint32_t>(elapsed.count()), kind,
                    static_cast<std::uint8_t>(tag), static_cast<std::uint16_t>(peer), value};
  Write(&event, sizeof event, end_);
  end_ += sizeof event;
}

void Record::SetPending(Call call) { Write(&call, sizeof call, offsetof(Header, pending)); }

void Record::Write(const void* bytes, std::size_t size, off_t offset) {
  if (pwrite(file_, bytes, size, offset) == static_cast<ssize_t>(size)) return;
  std::perror("writing the record");
  std::abort();
}

}  // namespace sluice_test
