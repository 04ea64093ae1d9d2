#include "fortran/object_file.h"

#include <elf.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <string>

namespace sluice::fortran {
namespace {

// All zeroes if the file is too short.
template <class Record>
Record read_at(std::ifstream& file, std::uint64_t offset) {
  Record record{};
  file.seekg(static_cast<std::streamoff>(offset));
  return file.read(reinterpret_cast<char*>(&record), sizeof record) ? record : Record{};
}

std::string text_at(std::ifstream& file, std::uint64_t offset) {
  std::string text;
  std::getline(file.seekg(static_cast<std::streamoff>(offset)), text, '\0');
  return text;
}

// A signature is like "GCC: (Debian 12.2.0-14) 12.2.0".
int oldest_signature(std::ifstream& file, const Elf64_Shdr& comments) {
  int oldest = 0;
  for (std::uint64_t offset = 0; offset < comments.sh_size && file;) {
    const std::string comment = text_at(file, comments.sh_offset + offset);
    offset += comment.size() + 1;
    if (!comment.starts_with("GCC: ")) continue;
    const std::size_t end_of_vendor = comment.find(") ");
    if (end_of_vendor == std::string::npos) return 0;
    const auto version = static_cast<int>(std::strtol(&comment[end_of_vendor + 2], nullptr, 10));
    if (version == 0) return 0;
    oldest = oldest == 0 ? version : std::min(oldest, version);
  }
  return oldest;
}

Elf64_Shdr section_at(std::ifstream& file, std::uint64_t index) {
  const auto header = read_at<Elf64_Ehdr>(file, 0);
  return read_at<Elf64_Shdr>(file, header.e_shoff + index * sizeof(Elf64_Shdr));
}

// An empty one if there is none.
Elf64_Shdr section_named(std::ifstream& file, std::string_view name) {
  const auto header = read_at<Elf64_Ehdr>(file, 0);
  const std::uint64_t names = section_at(file, header.e_shstrndx).sh_offset;
  for (std::uint64_t index = 0; index < header.e_shnum; ++index) {
    const Elf64_Shdr each = section_at(file, index);
    if (text_at(file, names + each.sh_name) == name) return each;
  }
  return {};
}

}  // namespace

int oldest_gcc_in(const char* path) {
  std::ifstream file(path, std::ios::binary);
  return oldest_signature(file, section_named(file, ".comment"));
}

std::map<std::string, std::uint64_t> variables_in(const char* path) {
  std::ifstream file(path, std::ios::binary);
  const Elf64_Shdr symbols = section_named(file, ".symtab");
  const std::uint64_t names = section_at(file, symbols.sh_link).sh_offset;
  std::map<std::string, std::uint64_t> variables;
  for (std::uint64_t offset = 0; offset < symbols.sh_size && file; offset += sizeof(Elf64_Sym)) {
    const auto symbol = read_at<Elf64_Sym>(file, symbols.sh_offset + offset);
    if (ELF64_ST_TYPE(symbol.st_info) == STT_OBJECT && symbol.st_shndx != SHN_UNDEF) {
      variables.emplace(text_at(file, names + symbol.st_name), symbol.st_value);
    }
  }
  return variables;
}

}  // namespace sluice::fortran
