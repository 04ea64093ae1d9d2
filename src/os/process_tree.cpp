#include "os/process_tree.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <sstream>

#include "os/process_state.h"

namespace sluice::os {
namespace {

std::ifstream file_of(pid_t process, const char* name) {
  return std::ifstream(fmt::format("/proc/{}/{}", process, name));
}

bool has_line(pid_t process, const char* name, std::string_view wanted) {
  std::ifstream file = file_of(process, name);
  for (std::string line; std::getline(file, line);) {
    if (line == wanted) return true;
  }
  return false;
}

bool only_waits_for_a_child(pid_t process) {
  return has_line(process, "wchan", "do_wait") && has_one_thread(process);
}

// `is_needed` says that the rank cannot go on unless this wrapper does.
std::vector<pid_t> find_stopped(pid_t wrapper, bool is_needed) {
  const std::vector<pid_t> children = children_of(wrapper);
  const bool needs_child = is_needed && children.size() == 1 && only_waits_for_a_child(wrapper);
  std::vector<pid_t> found;
  for (const pid_t child : children) {
    if (switches_if_stopped(child) && (needs_child || is_mpi_program(child))) {
      found.push_back(child);
    }
    std::ranges::copy(find_stopped(child, needs_child), std::back_inserter(found));
  }
  if (!found.empty() && is_mpi_program(wrapper)) found.clear();
  return found;
}

struct MappedFile {
  std::uintptr_t begin = 0;
  std::uintptr_t end = 0;
  std::string device;
  std::string inode;
};

std::vector<MappedFile> mapped_files(pid_t process) {
  std::vector<MappedFile> all;
  std::ifstream maps = file_of(process, "maps");
  for (std::string line; std::getline(maps, line);) {
    MappedFile& file = all.emplace_back();
    char dash = 0;
    std::string rights;
    std::string offset;
    std::istringstream(line) >> std::hex >> file.begin >> dash >> file.end >> rights >> offset >>
        file.device >> file.inode;
  }
  return all;
}

}  // namespace

std::vector<pid_t> all_processes() {
  std::vector<pid_t> processes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end;
       entry.increment(error)) {
    if (const pid_t id = std::atoi(entry->path().filename().c_str())) processes.push_back(id);
  }
  return processes;
}

std::vector<pid_t> children_of(pid_t process) {
  std::vector<pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", process), error),
       end;
       !error && thread != end; thread.increment(error)) {
    std::ifstream list(thread->path() / "children");
    children.insert(children.end(), std::istream_iterator<pid_t>(list), {});
  }
  // /proc may hide another user's process, and yet show those of its children that are ours.
  if (error && process > 0 && kill(process, 0) != 0 && errno == EPERM) {
    std::ranges::copy_if(all_processes(), std::back_inserter(children),
                         [process](pid_t each) { return state_of(each).parent == process; });
  }
  return children;
}

std::vector<pid_t> family_of(pid_t process) {
  std::vector<pid_t> family{process};
  for (std::size_t next = 0; next < family.size(); ++next) {
    std::ranges::copy(children_of(family[next]), std::back_inserter(family));
  }
  return family;
}

bool has_one_thread(pid_t process) { return has_line(process, "status", "Threads:\t1"); }

bool is_traced_by(pid_t tracer, pid_t process) {
  const pid_t thread = state_of(process).tracer;
  return access(fmt::format("/proc/{}/task/{}", tracer, thread).c_str(), F_OK) == 0;
}

bool is_mpi_program(pid_t process) {
  std::ifstream maps = file_of(process, "maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/libmpi") != std::string::npos) return true;
  }
  return false;
}

bool was_started_with(pid_t process, const std::string& setting) {
  std::ifstream environment = file_of(process, "environ");
  for (std::string each; std::getline(environment, each, '\0');) {
    if (each == setting) return true;
  }
  return false;
}

bool shares_memory_at(pid_t process, const void* address) {
  const auto place = reinterpret_cast<std::uintptr_t>(address);
  for (const MappedFile& ours : mapped_files(getpid())) {
    if (place < ours.begin || place >= ours.end) continue;
    return std::ranges::any_of(mapped_files(process), [&](const MappedFile& its) {
      return its.device == ours.device && its.inode == ours.inode;
    });
  }
  return false;
}

std::optional<std::string> switches_if_stopped(pid_t process) {
  std::ifstream status = file_of(process, "status");
  std::optional<std::string> switches;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:\tT")) switches.emplace();
    if (switches && line.find("ctxt_switches:") != std::string::npos) *switches += line;
  }
  return switches;
}

std::vector<pid_t> stopped_programs_under(pid_t wrapper) { return find_stopped(wrapper, true); }

}  // namespace sluice::os
