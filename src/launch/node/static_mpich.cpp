#include "launch/node/static_mpich.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <filesystem>

#include "launch/process/errands.h"
#include "os/process_state.h"

namespace sluice::launch {
namespace {

constexpr Duration kLongestSearch = std::chrono::seconds(3);

std::string target_of(const std::string& link) {
  std::error_code gone;
  return std::filesystem::read_symlink(link, gone);
}

bool has_mpich(const std::string& path) {
  // They are from MPICH 4, MPICH 3 and Open MPI. They get their last bytes only here, or our own
  // program would have them too.
  std::array<std::string, 3> names{"MPII_Init_thread.", "MPIR_Init_thread.", "ompi_mpi_init:."};
  names[0].back() = names[1].back() = '\0';
  names[2].back() = ' ';
  const os::FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string piece(kMiB, '\0');
  for (off_t at = 0;; at += std::ssize(piece) - std::ssize(names[0])) {
    const ssize_t got = pread(file.get(), piece.data(), piece.size(), at);
    if (got <= 0) return false;
    for (const std::string& name : names) {
      if (memmem(piece.data(), got, name.data(), name.size())) return true;
    }
  }
}

}  // namespace

bool StaticMpichFinder::Search::has_found_it() const {
  return result.wait_for(Duration{}) == std::future_status::ready && result.get();
}

bool StaticMpichFinder::Search::finds_it() const {
  result.wait_for(due - os::now());
  return has_found_it();
}

std::string StaticMpichFinder::program_of(pid_t process) {
  const std::string link = fmt::format("/proc/{}/exe", process);
  const std::string program = target_of(link);
  return os::has_a_program_loaded(process) && target_of(link) == program ? program : "";
}

std::optional<StaticMpichFinder::Search> StaticMpichFinder::search(pid_t process,
                                                                   const std::string& program) {
  if (const auto earlier = searches_.find(program); earlier != searches_.end()) {
    return earlier->second;
  }
  // Through the process, whose paths may be those of a container.
  const auto place = std::make_shared<os::FileDescriptor>(
      open(fmt::format("/proc/{}/exe", process).c_str(), O_PATH | O_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", place->get());
  if (!*place || target_of(path) != program) return std::nullopt;
  const auto result = std::make_shared<std::promise<bool>>();
  const Search& begun = searches_[program] = {result->get_future(), os::now() + kLongestSearch};
  Errands reader;
  reader.add([place, path, result] { result->set_value(has_mpich(path)); });
  reader.abandon();
  return begun;
}

}  // namespace sluice::launch
