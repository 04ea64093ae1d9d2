#include "mpi/files/romio/library.h"

#include <dlfcn.h>

#include <array>
#include <climits>
#include <string>

#include "mpi/objects/error/error.h"

namespace sluice::mpi {
namespace {

// The loader worked it out when it loaded us, so it is right even if the program has since changed
// its working directory.
std::string folder_of_this_library() {
  Dl_info unused;
  void* library = nullptr;
  std::array<char, PATH_MAX> folder{};
  if (!dladdr1(reinterpret_cast<void*>(&find_in_romio), &unused, &library, RTLD_DL_LINKMAP) ||
      dlinfo(library, RTLD_DI_ORIGIN, folder.data()) != 0) {
    fail(MPI_ERR_INTERN, "cannot tell where Sluice's library is");
  }
  return folder.data();
}

void* load() {
  const std::string path = folder_of_this_library() + "/libsluice-romio.so";
  void* library = dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  if (!library) {
    fail(MPI_ERR_UNSUPPORTED_OPERATION, "this copy of Sluice has no MPI-IO: {}", dlerror());
  }
  return library;
}

}  // namespace

void* find_in_romio(const char* name) {
  static void* const library = load();
  void* address = dlsym(library, name);
  if (!address) fail(MPI_ERR_INTERN, "ROMIO has no {}", name);
  return address;
}

int advance_shared_pointer(MPI_File file, MPI_Offset units, MPI_Offset* before) {
  using Advance = void(MPI_File, MPI_Offset, MPI_Offset*, int*);
  static auto* const advance = reinterpret_cast<Advance*>(find_in_romio("MPIR_Romio_shared_fp"));
  int code = MPI_SUCCESS;
  advance(file, units, before, &code);
  return code;
}

}  // namespace sluice::mpi
