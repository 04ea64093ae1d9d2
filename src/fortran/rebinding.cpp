// Leads some calls of the program's Fortran code to us: free() for freed_buffers.h, and gfortran's
// packing for packing.h. The code may have been linked with MPICH, or with no MPI at all, so this
// is done at run time, in the table through which a loaded file calls other files. Only files that
// call MPI's Fortran names are changed.
#include <dlfcn.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <span>
#include <string_view>
#include <vector>

#include "fortran/freed_buffers.h"
#include "fortran/markers.h"
#include "fortran/object_file.h"
#include "fortran/packing.h"

namespace sluice::fortran {
namespace {

bool fills_a_slot(const Elf64_Rela& relocation) {
  [[maybe_unused]] const auto type = ELF64_R_TYPE(relocation.r_info);
#if defined(__x86_64__)
  return type == R_X86_64_JUMP_SLOT || type == R_X86_64_GLOB_DAT;
#elif defined(__aarch64__)
  return type == R_AARCH64_JUMP_SLOT || type == R_AARCH64_GLOB_DAT;
#else
  return false;
#endif
}

// NOLINTBEGIN(performance-no-int-to-ptr)
class LoadedFile {
 public:
  explicit LoadedFile(const dl_phdr_info& file) : base_(file.dlpi_addr) {
    for (const Elf64_Phdr& segment : std::span(file.dlpi_phdr, file.dlpi_phnum)) {
      const std::uintptr_t start = base_ + segment.p_vaddr;
      if (segment.p_type == PT_DYNAMIC) dynamic_ = reinterpret_cast<const Elf64_Dyn*>(start);
      if (segment.p_type == PT_GNU_RELRO) {
        read_only_start_ = page_of(start);
        read_only_end_ = page_of(start + segment.p_memsz);
      }
    }
    add_imports(DT_JMPREL, DT_PLTRELSZ);
    add_imports(DT_RELA, DT_RELASZ);
  }

  bool imports(std::string_view prefix) const {
    return std::ranges::any_of(imports_,
                               [&](const Import& each) { return each.name.starts_with(prefix); });
  }

  bool omits_underscores() const {
    return std::ranges::any_of(imports_, [](const Import& each) {
      return each.name.starts_with("mpi_") && !each.name.ends_with('_');
    });
  }

  // Null if it imports none. Only a first call fills a slot that is bound lazily.
  Free* bound_free() const {
    const auto found = std::ranges::find(imports_, "free", &Import::name);
    if (found == imports_.end()) return nullptr;
    const std::atomic_ref slot(*reinterpret_cast<Free**>(found->slot));
    slot.load()(nullptr);
    return slot.load();
  }

  template <class Function>
  void rebind(std::string_view name, Function* function) const {
    for (const Import& each : imports_) {
      if (each.name != name) continue;
      const std::uintptr_t page = page_of(each.slot);
      const bool is_read_only = page >= read_only_start_ && page < read_only_end_;
      void* const start = reinterpret_cast<void*>(page);
      if (is_read_only && mprotect(start, 1, PROT_READ | PROT_WRITE) != 0) continue;
      std::atomic_ref(*reinterpret_cast<Function**>(each.slot)).store(function);
      if (is_read_only) mprotect(start, 1, PROT_READ);
    }
  }

 private:
  struct Import {
    std::string_view name;
    std::uintptr_t slot;
  };

  static std::uintptr_t page_of(std::uintptr_t address) {
    return address - address % static_cast<std::uintptr_t>(getpagesize());
  }

  std::uintptr_t value_of(Elf64_Sxword tag) const {
    for (const Elf64_Dyn* entry = dynamic_; entry && entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == tag) return entry->d_un.d_val;
    }
    return 0;
  }

  // The loader adds the base to these addresses only where it may write.
  template <class Entry>
  const Entry* table(Elf64_Sxword tag) const {
    const std::uintptr_t address = value_of(tag);
    return reinterpret_cast<const Entry*>(address < base_ ? base_ + address : address);
  }

  void add_imports(Elf64_Sxword tag, Elf64_Sxword size_tag) {
    const auto* const symbols = table<Elf64_Sym>(DT_SYMTAB);
    const char* const names = table<char>(DT_STRTAB);
    const std::size_t count = value_of(size_tag) / sizeof(Elf64_Rela);
    for (const Elf64_Rela& relocation : std::span(table<Elf64_Rela>(tag), count)) {
      if (!fills_a_slot(relocation)) continue;
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      // An import with a value serves all files as the function's address, and so this one too.
      if (symbol.st_shndx != SHN_UNDEF || symbol.st_value != 0) continue;
      imports_.push_back({names + symbol.st_name, base_ + relocation.r_offset});
    }
  }

  std::uintptr_t base_;
  const Elf64_Dyn* dynamic_ = nullptr;
  std::uintptr_t read_only_start_ = 0;
  std::uintptr_t read_only_end_ = 0;
  std::vector<Import> imports_;
};

// If the loader was run by its own name, the kernel takes that for the program.
const char* program_path() {
  return getauxval(AT_BASE) != 0 ? "/proc/self/exe"
                                 : reinterpret_cast<const char*>(getauxval(AT_EXECFN));
}
// NOLINTEND(performance-no-int-to-ptr)

void rebind(const dl_phdr_info& loaded) {
  const LoadedFile file(loaded);
  if (!file.imports("mpi_") && !file.imports("pmpi_")) return;
  if (can_stand_in_for(file.bound_free())) file.rebind("free", free_and_check);
  const char* const path = *loaded.dlpi_name ? loaded.dlpi_name : program_path();
  if (!*loaded.dlpi_name && file.omits_underscores()) {
    find_markers_without_underscores(path, loaded.dlpi_addr);
  }
  // Our packing reads a descriptor's span, and older compilers have not been shown to set that.
  constexpr int kFirstWithSpans = 11;
  if (file.imports("_gfortran_internal_pack") && oldest_gcc_in(path) >= kFirstWithSpans) {
    file.rebind("_gfortran_internal_pack", MPII_Fortran_pack);
    file.rebind("_gfortran_internal_unpack", MPII_Fortran_unpack);
  }
}

struct Census {
  std::uint64_t listed = 0;
  std::uint64_t ever_loaded = 0;
};

Census take_census() {
  Census census;
  const auto count = [](dl_phdr_info* file, std::size_t /*size*/, void* result) {
    auto& so_far = *static_cast<Census*>(result);
    so_far = {so_far.listed + 1, file->dlpi_adds};
    return 0;
  };
  dl_iterate_phdr(count, &census);
  return census;
}

std::atomic<std::uint64_t> files_seen = 0;

[[gnu::constructor]] void rebind_new_files() {
  Census census = take_census();
  if (census.ever_loaded == files_seen) return;
  // A file is listed before its table is filled. This waits for another thread's dlopen() to end.
  Dl_info unused;
  dladdr(&files_seen, &unused);
  const auto visit = [](dl_phdr_info* file, std::size_t /*size*/, void* argument) {
    auto& left = *static_cast<Census*>(argument);
    if (file->dlpi_adds != left.ever_loaded) return 1;  // the newer file will bring us back here
    if (left.listed-- <= left.ever_loaded - files_seen) rebind(*file);  // new ones are the last
    return 0;
  };
  if (dl_iterate_phdr(visit, &census) == 0) files_seen = census.ever_loaded;
}

}  // namespace

// The C library's start-up code in each file calls this hook of the profiler's, if there is one.
// Nothing else tells us of a library that dlopen() has loaded, before its code runs.
// NOLINTNEXTLINE(readability-identifier-naming,bugprone-reserved-identifier)
extern "C" [[gnu::visibility("default")]] void __gmon_start__() {
  if (files_seen != 0) rebind_new_files();  // or else this library is not ready
}

}  // namespace sluice::fortran
