// A library for LD_AUDIT, which has the loader take Sluice's library wherever MPICH's is asked for.
//
// LD_LIBRARY_PATH alone loses against a program's RPATH. LD_PRELOAD would not, but it puts all of
// Sluice into every command of a job script, and ahead of a profiler that the program is linked to.
// This one is in those commands too, so it needs nothing but the C library.
#include <dlfcn.h>
#include <link.h>

#include <climits>
#include <cstdio>
#include <cstring>

namespace {

char own_library[PATH_MAX];  // in the folder of this one

bool is_mpich(const char* name) {
  const char* const slash = std::strrchr(name, '/');
  const char* const file = slash ? slash + 1 : name;
  return std::strcmp(file, "libmpich.so.12") == 0 || std::strcmp(file, "libmpi.so.12") == 0;
}

}  // namespace

extern "C" {

[[gnu::visibility("default")]] unsigned int la_version(unsigned int /*loaders*/) {
  Dl_info self{};
  const char* const slash =
      dladdr(own_library, &self) ? std::strrchr(self.dli_fname, '/') : nullptr;
  const int folder = slash ? static_cast<int>(slash + 1 - self.dli_fname) : 0;
  std::snprintf(own_library, sizeof own_library, "%.*slibmpich.so.12", folder,
                slash ? self.dli_fname : "");
  return 1;  // the first version of the interface has all that we use
}

[[gnu::visibility("default")]] char* la_objsearch(const char* name, uintptr_t* /*cookie*/,
                                                  unsigned int flag) {
  return flag == LA_SER_ORIG && is_mpich(name) ? own_library : const_cast<char*>(name);
}

}  // extern "C"
