// The table through which the program, or one of its libraries, calls other files. By changing it
// we can stand in for a function without exporting its name. The Fortran library uses this too, and
// links nothing else of this layer, so it is all in the header.
#pragma once

#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <span>
#include <string_view>
#include <vector>

namespace sluice::os {

inline bool fills_a_slot(const Elf64_Rela& relocation) {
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
  struct Import {
    std::string_view name;
    std::uintptr_t slot;
  };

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

  bool has_dynamic_section(const Elf64_Dyn* section) const { return dynamic_ == section; }
  const std::vector<Import>& all_imports() const { return imports_; }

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
// NOLINTEND(performance-no-int-to-ptr)

// Visits the files that have been loaded since `files_seen`, which starts at 0, and brings that up
// to date. Returns false if yet another file has been loaded meanwhile, and the visit was cut
// short.
inline bool visit_new_files(std::atomic<std::uint64_t>& files_seen,
                            void (*visit)(const dl_phdr_info&)) {
  struct Census {
    std::uint64_t listed = 0;
    std::uint64_t ever_loaded = 0;
    const std::atomic<std::uint64_t>& seen;
    void (*visit)(const dl_phdr_info&);
  } census{.seen = files_seen, .visit = visit};
  const auto count = [](dl_phdr_info* file, std::size_t /*size*/, void* argument) {
    auto& so_far = *static_cast<Census*>(argument);
    ++so_far.listed;
    so_far.ever_loaded = file->dlpi_adds;
    return 0;
  };
  dl_iterate_phdr(count, &census);
  if (census.ever_loaded == files_seen) return true;
  // A file is listed before its table is filled. This waits for another thread's dlopen() to end.
  Dl_info unused;
  dladdr(&files_seen, &unused);
  const auto visit_if_new = [](dl_phdr_info* file, std::size_t /*size*/, void* argument) {
    auto& left = *static_cast<Census*>(argument);
    if (file->dlpi_adds != left.ever_loaded) return 1;
    if (left.listed-- <= left.ever_loaded - left.seen) left.visit(*file);  // new ones are the last
    return 0;
  };
  if (dl_iterate_phdr(visit_if_new, &census) != 0) return false;
  files_seen = census.ever_loaded;
  return true;
}

}  // namespace sluice::os
