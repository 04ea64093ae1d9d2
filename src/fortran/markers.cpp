// Under mpif.h and the mpi module, the markers lie in common blocks, of which a program or library
// that was built against MPICH has copies of its own. The dynamic linker makes one of all copies
// that can see each other, but libraries that dlopen() loads one by one cannot. So this library
// makes itself visible to all that come later, which then use the blocks below. Whatever first
// loaded it may have had a copy that took precedence, so each marker has two possible addresses
// for each way in which compilers spell a block's name.
#include "fortran/markers.h"

#include <dlfcn.h>

#include <bit>
#include <iterator>

#include "fortran/object_file.h"

namespace sluice::fortran {

struct FirstBlock {
  int bottom;
  int in_place;
  MPI_Status status_ignore;
};

struct SecondBlock {
  MPI_Status statuses_ignore;
  int errcodes_ignore;
};

// As initialised data, a block also replaces the copy of whatever is linked with this library.
#define SLUICE_SPELLING(Type, name)                                                       \
  [[gnu::visibility("default"), gnu::section(".data"), gnu::aligned(64)]] Type name = {}; \
  [[gnu::visibility("hidden"), gnu::alias(#name)]] extern Type own_##name;
#define SLUICE_COMMON_BLOCK(Type, name, NAME)                                       \
  SLUICE_SPELLING(Type, name##_)                                                    \
  SLUICE_SPELLING(Type, name)                                                       \
  SLUICE_SPELLING(Type, NAME)                                                       \
  /* Volatile, or the compiler would take two for one. */                           \
  static Type* volatile copies_of_##name[] = {&name##_,    &own_##name##_, &(name), \
                                              &own_##name, &(NAME),        &own_##NAME};

// NOLINTBEGIN(readability-identifier-naming,bugprone-reserved-identifier,modernize-avoid-c-arrays)
extern "C" {
SLUICE_COMMON_BLOCK(FirstBlock, mpipriv1, MPIPRIV1)
SLUICE_COMMON_BLOCK(SecondBlock, mpipriv2, MPIPRIV2)
SLUICE_COMMON_BLOCK(int, mpifcmb5, MPIFCMB5)
SLUICE_COMMON_BLOCK(int, mpifcmb9, MPIFCMB9)
SLUICE_COMMON_BLOCK(int, mpifcmba, MPIFCMBA)

// Those of mpi_f08 are variables of a module, which its users do not copy.
#pragma GCC visibility push(default)
extern int MPIR_F08_MPI_BOTTOM;
extern int MPIR_F08_MPI_IN_PLACE;
extern MPI_Status MPIR_F08_MPI_STATUS_IGNORE_OBJ;
extern MPI_Status MPIR_F08_MPI_STATUSES_IGNORE_OBJ;
extern int __mpi_f08_link_constants_MOD_mpi_unweighted;
extern int __mpi_f08_link_constants_MOD_mpi_weights_empty;
extern int __mpi_f08_link_constants_MOD_mpi_buffer_automatic;

// Profiling tools for MPICH read these, after calling that function.
void* MPIR_F_MPI_BOTTOM;
void* MPIR_F_MPI_IN_PLACE;
void* MPIR_F_MPI_UNWEIGHTED;
void* MPIR_F_MPI_WEIGHTS_EMPTY;
void* MPIR_F_MPI_BUFFER_AUTOMATIC;
int MPIR_F_NeedInit;
void mpirinitf_() {}
#pragma GCC visibility pop
}
// NOLINTEND(readability-identifier-naming,bugprone-reserved-identifier,modernize-avoid-c-arrays)

namespace {

[[gnu::constructor]] void publish_markers() {
  MPI_F_STATUS_IGNORE = reinterpret_cast<MPI_Fint*>(&mpipriv1_.status_ignore);
  MPI_F_STATUSES_IGNORE = reinterpret_cast<MPI_Fint*>(&mpipriv2_.statuses_ignore);
  MPIR_F_MPI_BOTTOM = &mpipriv1_.bottom;
  MPIR_F_MPI_IN_PLACE = &mpipriv1_.in_place;
  MPIR_F_MPI_UNWEIGHTED = &mpifcmb5_;
  MPIR_F_MPI_WEIGHTS_EMPTY = &mpifcmb9_;
  MPIR_F_MPI_BUFFER_AUTOMATIC = &mpifcmba_;
  Dl_info self;
  if (dladdr(reinterpret_cast<void*>(publish_markers), &self) != 0) {
    dlopen(self.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);
  }
}

}  // namespace

// The linker exports a program's block only if a library has that name too, which MPICH's has not.
// Its address takes the place that the exported one would have had.
bool find_markers_without_underscores(const char* path, std::uintptr_t base) {
  constexpr int kWithoutUnderscore = 2;
  const bool exports_its_own = copies_of_mpipriv1[kWithoutUnderscore] != &own_mpipriv1;
  const auto variables = variables_in(path);
  const auto find = [&]<class Block>(const char* name, Block* volatile& copy) {
    const auto found = variables.find(name);
    if (found != variables.end()) copy = std::bit_cast<Block*>(base + found->second);
  };
  find("mpipriv1", copies_of_mpipriv1[kWithoutUnderscore]);
  find("mpipriv2", copies_of_mpipriv2[kWithoutUnderscore]);
  find("mpifcmb5", copies_of_mpifcmb5[kWithoutUnderscore]);
  find("mpifcmb9", copies_of_mpifcmb9[kWithoutUnderscore]);
  find("mpifcmba", copies_of_mpifcmba[kWithoutUnderscore]);
  return exports_its_own || !variables.empty();
}

void* c_buffer(void* address) {
  for (const FirstBlock* block : copies_of_mpipriv1) {
    if (address == &block->bottom) return MPI_BOTTOM;
    // Under -fdefault-integer-8, MPICH's mpif.h has it in the place of a marker that is no buffer.
    if (address == &block->in_place || address == &block->status_ignore) return MPI_IN_PLACE;
  }
  if (address == &MPIR_F08_MPI_BOTTOM) return MPI_BOTTOM;
  return address == &MPIR_F08_MPI_IN_PLACE ? MPI_IN_PLACE : address;
}

void* c_storage(void* address) {
  for (const int* block : copies_of_mpifcmba) {
    if (address == block) return MPI_BUFFER_AUTOMATIC;
  }
  return address == f08_storage(MPI_BUFFER_AUTOMATIC) ? MPI_BUFFER_AUTOMATIC : c_buffer(address);
}

void* f08_storage(void* address) {
  return address == MPI_BUFFER_AUTOMATIC ? &__mpi_f08_link_constants_MOD_mpi_buffer_automatic
                                         : address;
}

MPI_Status* c_status(MPI_Status* address) {
  for (std::size_t copy = 0; copy < std::size(copies_of_mpipriv1); ++copy) {
    if (address == &copies_of_mpipriv1[copy]->status_ignore ||
        address == &copies_of_mpipriv2[copy]->statuses_ignore) {
      return MPI_STATUS_IGNORE;
    }
  }
  const bool is_ignored =
      address == &MPIR_F08_MPI_STATUS_IGNORE_OBJ || address == &MPIR_F08_MPI_STATUSES_IGNORE_OBJ;
  return is_ignored ? MPI_STATUS_IGNORE : address;
}

int* c_weights(int* address) {
  for (std::size_t copy = 0; copy < std::size(copies_of_mpipriv1); ++copy) {
    if (address == copies_of_mpifcmb5[copy]) return MPI_UNWEIGHTED;
    if (address == copies_of_mpifcmb9[copy]) return MPI_WEIGHTS_EMPTY;
  }
  if (address == &__mpi_f08_link_constants_MOD_mpi_unweighted) return MPI_UNWEIGHTED;
  return address == &__mpi_f08_link_constants_MOD_mpi_weights_empty ? MPI_WEIGHTS_EMPTY : address;
}

}  // namespace sluice::fortran
