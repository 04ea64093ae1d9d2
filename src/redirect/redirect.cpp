// A library for LD_AUDIT, which has the loader take Sluice's libraries in place of MPICH's.
//
// LD_LIBRARY_PATH alone loses against a program's RPATH. LD_PRELOAD would not, but it puts all of
// Sluice into every command of a job script, and ahead of a profiler that the program is linked to.
// This one is in those commands too, so it needs nothing but the C library.
//
// It gains no speed, and none was measured: it keeps such a program from silently staying on MPICH.
// It is off because only the user can set a variable before another launcher loads the program.
// Turn it on under other launchers for programs built against MPICH. See
// journal/bugs/rpath-runs-on-mpich.md.
#include <dlfcn.h>
#include <link.h>

#include <climits>
#include <cstdio>
#include <cstring>

#include "redirect/static_tls.h"

namespace {

struct Library {
  const char* name;  // Debian's, which is also ours
  const char* usual_name;
  char own_path[PATH_MAX];  // in the folder of this one
};

Library libraries[] = {{"libmpich.so.12", "libmpi.so.12", {}},
                       {"libmpichfort.so.12", "libmpifort.so.12", {}}};

const char* replacement_for(const char* path) {
  const char* const slash = std::strrchr(path, '/');
  const char* const file = slash ? slash + 1 : path;
  for (const Library& library : libraries) {
    if (std::strcmp(file, library.name) == 0 || std::strcmp(file, library.usual_name) == 0) {
      return library.own_path;
    }
  }
  return path;
}

// Null once the program is loaded, since its code may run from then on.
char** arguments = nullptr;
char** environment = nullptr;

[[gnu::constructor]] void note_start(int /*count*/, char** words, char** variables) {
  arguments = words;
  environment = variables;
}

}  // namespace

extern "C" {

[[gnu::visibility("default")]] unsigned int la_version(unsigned int /*loaders*/) {
  Dl_info self{};
  const char* const slash = dladdr(libraries, &self) ? std::strrchr(self.dli_fname, '/') : nullptr;
  const int folder = slash ? static_cast<int>(slash + 1 - self.dli_fname) : 0;
  for (Library& library : libraries) {
    std::snprintf(library.own_path, sizeof library.own_path, "%.*s%s", folder,
                  slash ? self.dli_fname : "", library.name);
  }
  return 1;  // the first version of the interface has all that we use
}

[[gnu::visibility("default")]] char* la_objsearch(const char* name, uintptr_t* /*cookie*/,
                                                  unsigned int flag) {
  return const_cast<char*>(flag == LA_SER_ORIG ? replacement_for(name) : name);
}

[[gnu::visibility("default")]] unsigned int la_objopen(link_map* object, Lmid_t space,
                                                       uintptr_t* /*cookie*/) {
  if (arguments && space == LM_ID_BASE) {
    sluice::redirect::make_room_for(object->l_name, arguments, environment);
  }
  return 0;  // no symbol is audited
}

[[gnu::visibility("default")]] void la_activity(uintptr_t* /*cookie*/, unsigned int flag) {
  if (flag == LA_ACT_CONSISTENT) arguments = nullptr;
}

}  // extern "C"
