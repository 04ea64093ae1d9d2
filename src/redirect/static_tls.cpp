#include "redirect/static_tls.h"

#include <alloca.h>
#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace sluice::redirect {
namespace {

constexpr char kVariable[] = "GLIBC_TUNABLES=";
constexpr char kTunable[] = "glibc.rtld.optional_static_tls=";
// The tunable's default. The loader's own reserve is about twice that again, which leaves room for
// libraries that are opened later.
constexpr std::size_t kUsualRoom = 512;

template <typename Entry>
bool read_entry(int file, std::size_t table, std::size_t index, Entry& entry) {
  const auto at = static_cast<off_t>(table + index * sizeof entry);
  return pread(file, &entry, sizeof entry, at) == sizeof entry;
}

bool asks_for_static_tls(int file, const ElfW(Phdr) & dynamic) {
  ElfW(Dyn) entry{};
  for (std::size_t i = 0; read_entry(file, dynamic.p_offset, i, entry); ++i) {
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_FLAGS) return (entry.d_un.d_val & DF_STATIC_TLS) != 0;
  }
  return false;
}

std::size_t static_tls_of(const char* library) {
  if (!std::strchr(library, '/')) return 0;  // the program itself, or the kernel's library
  const int file = open(library, O_RDONLY | O_CLOEXEC);
  if (file < 0) return 0;
  std::size_t bytes = 0;
  bool is_static = false;
  ElfW(Ehdr) header{};
  ElfW(Phdr) part{};
  read_entry(file, 0, 0, header);
  for (std::size_t i = 0; i < header.e_phnum && read_entry(file, header.e_phoff, i, part); ++i) {
    if (part.p_type == PT_TLS) bytes = part.p_memsz + part.p_align;
    if (part.p_type == PT_DYNAMIC) is_static = asks_for_static_tls(file, part);
  }
  close(file);
  return is_static ? bytes : 0;
}

bool sets_tunables(const char* entry) {
  return std::strncmp(entry, kVariable, std::strlen(kVariable)) == 0;
}

// Of several settings the last one counts.
std::size_t room_in(const char* tunables) {
  std::size_t room = kUsualRoom;
  while ((tunables = std::strstr(tunables, kTunable))) {
    tunables += std::strlen(kTunable);
    room = std::strtoul(tunables, nullptr, 0);
  }
  return room;
}

void start_again(char** arguments, char** environment, const char* tunables, std::size_t room) {
  char setting[4096];
  const int length = std::snprintf(setting, sizeof setting, "%s%s%s%s%zu", kVariable, tunables,
                                   *tunables ? ":" : "", kTunable, room);
  // Under the name by which it was started, unless that is a script's, or the loader was started.
  char program[PATH_MAX] = {};
  char named[PATH_MAX] = {};
  const auto* const name = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  if (length >= int{sizeof setting} || getauxval(AT_BASE) == 0) return;
  if (!realpath("/proc/self/exe", program)) return;
  const bool is_named = name && realpath(name, named) && std::strcmp(named, program) == 0;

  std::size_t count = 0;
  while (environment[count]) ++count;
  auto** const changed = static_cast<char**>(alloca((count + 2) * sizeof(char*)));
  char** next = changed;
  for (char** entry = environment; *entry; ++entry) {
    if (!sets_tunables(*entry)) *next++ = *entry;
  }
  *next++ = setting;
  *next = nullptr;
  execve(is_named ? name : program, arguments, changed);
}

}  // namespace

void make_room_for(const char* library, char** arguments, char** environment) {
  static std::size_t needed = 0;
  needed += static_tls_of(library);
  const char* tunables = "";
  for (char** entry = environment; *entry; ++entry) {
    if (sets_tunables(*entry)) tunables = *entry + std::strlen(kVariable);
  }
  if (needed <= room_in(tunables) + kUsualRoom) return;
  start_again(arguments, environment, tunables, needed + kUsualRoom);
}

}  // namespace sluice::redirect
