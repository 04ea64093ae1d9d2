#include "fortran/compiler_version.h"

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

}  // namespace

int oldest_gcc_in(const char* path) {
  std::ifstream file(path, std::ios::binary);
  const auto header = read_at<Elf64_Ehdr>(file, 0);
  const auto section = [&](std::uint64_t index) {
    return read_at<Elf64_Shdr>(file, header.e_shoff + index * sizeof(Elf64_Shdr));
  };
  const std::uint64_t names = section(header.e_shstrndx).sh_offset;
  for (std::uint64_t index = 0; index < header.e_shnum; ++index) {
    const Elf64_Shdr each = section(index);
    if (text_at(file, names + each.sh_name) == ".comment") return oldest_signature(file, each);
  }
  return 0;
}

}  // namespace sluice::fortran
