#include "record.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <thread>

namespace audit {
namespace {

int record_file = -1;
int step_now = 0;
std::string record_folder;

}  // namespace

void open_record(const std::string& folder) {
  record_folder = folder;
  const std::string path = folder + "/" + std::to_string(getpid()) + ".record";
  record_file = open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (record_file < 0) {
    std::perror(path.c_str());
    std::exit(2);
  }
}

void record(const char* format, ...) {
  char line[1024];
  va_list arguments;
  va_start(arguments, format);
  const int wanted = std::vsnprintf(line, sizeof line, format, arguments);
  va_end(arguments);
  const int length = std::min<int>(wanted, sizeof line - 1);
  std::replace(line, line + length, '\n', ' ');
  line[length] = '\n';
  if (write(record_file, line, length + 1) != length + 1) std::abort();
}

void record_step(int step) {
  step_now = step;
  record("step %d %.4f", step, now());
}

int current_step() { return step_now; }

void record_memory(const char* when) {
  record("memory %s %ld %ld", when, status_kib(getpid(), "VmHWM"), status_kib(getppid(), "VmHWM"));
}

void record_descriptors() {
  const auto count = [](int pid) {
    long open = 0;
    std::error_code gone;
    std::filesystem::directory_iterator each("/proc/" + std::to_string(pid) + "/fd", gone);
    for (; !gone && each != end(each); each.increment(gone)) ++open;
    return open;
  };
  static const int agent = getppid();  // once it has been killed, the parent is somebody else
  record("descriptors %ld %ld", count(getpid()), count(agent));
}

void record_fact(const char* promise, const char* name, double value, double least, double most) {
  record("fact %s %s %.4f %.4f %.4f", promise, name, value, least, most);
}

std::string path_in_folder(const std::string& name) { return record_folder + "/" + name; }

bool raise_flag(const std::string& name) {
  const int file = open(path_in_folder(name).c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
  return file >= 0 && close(file) == 0;
}

bool flag_is_up(const std::string& name) { return access(path_in_folder(name).c_str(), F_OK) == 0; }

bool await_flag(const std::string& name, double seconds) {
  for (const double end = now() + seconds; now() < end; sleep_for(0.002)) {
    if (flag_is_up(name)) return true;
  }
  return false;
}

double now() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void sleep_for(double seconds) {
  std::this_thread::sleep_until(std::chrono::steady_clock::now() +
                                std::chrono::duration<double>(seconds));
}

long status_kib(int pid, const std::string& field) {
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field + ":")) return std::stol(line.substr(field.size() + 1));
  }
  return 0;
}

}  // namespace audit
