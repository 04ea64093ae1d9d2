// elfutils' libdw, which nearly every Linux system has. It is looked up when it is needed, so
// Sluice builds and runs without it.
#pragma once

#include <dlfcn.h>

#include <stdexcept>

namespace sluice::launch::libdw {

inline void* library() {
  static void* const handle = dlopen("libdw.so.1", RTLD_NOW);
  if (!handle) throw std::runtime_error("its machine lacks libdw.so.1; install elfutils");
  return handle;
}

// The types are those of <elfutils/libdwfl.h>, with void for each handle.
template <class Result, class... Arguments>
Result call(const char* name, Arguments... arguments) {
  void* const function = dlsym(library(), name);
  if (!function) throw std::runtime_error("its machine's libdw is too old");
  return reinterpret_cast<Result (*)(Arguments...)>(function)(arguments...);
}

}  // namespace sluice::launch::libdw
