#include "mpi/files/transfer/hidden_files.h"

#include <unistd.h>

namespace sluice::mpi {

std::string path_to_hide_beside(const DiskFile& file) {
  std::error_code error;
  const std::filesystem::path real = std::filesystem::canonical(file.path(), error);
  return !error && access(real.parent_path().c_str(), W_OK) == 0 ? real.string() : file.path();
}

HiddenFiles::HiddenFiles(DiskFile& file, const std::string& first_ranks_path, std::uint64_t opening)
    : beside_(first_ranks_path), opening_(opening) {
  if (!file.was_opened() || file.is_at(first_ranks_path) == true) return;
  // This machine has the file system mounted elsewhere.
  beside_ = std::filesystem::path(path_to_hide_beside(file)).replace_filename(beside_.filename());
}

std::string HiddenFiles::stem_for(const std::filesystem::path& file) {
  std::string name = file.filename();
  if (name.size() <= kLongestStem) return name;
  return fmt::format("{}{:016x}", name.substr(0, kLongestStem - 16),
                     std::hash<std::string>()(name));
}

std::string HiddenFiles::path_for(std::string_view purpose) const {
  return beside_.parent_path() /
         fmt::format(".{}.{}.{:016x}", stem_for(beside_), purpose, opening_);
}

std::filesystem::path HiddenFiles::findable_path_for(std::string_view purpose) const {
  const std::filesystem::path flat = path_for(purpose);
  return flat.parent_path() / flat.stem() / flat.extension();
}

void HiddenFiles::remove(DiskFile& hidden) {
  if (!hidden.was_opened()) return;
  try {
    hidden.close();
  } catch (const Error&) {  // nothing in it is needed now
  }
  unlink(hidden.path().c_str());
}

}  // namespace sluice::mpi
