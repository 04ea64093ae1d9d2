#include "checkpoint/store/draft.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

namespace sluice::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kLeastRoom = 64 * kKiB;

bool is_within(const Path& path, const Path& folder) {
  return (path / "").native().starts_with((folder / "").native());
}

// The folder has another path on a spare, and nothing else of this machine's goes with it.
void make_link_movable(const Path& root, Entry& link) {
  const Path target = link.target;
  const Path from_root = (Path(link.path).parent_path() / target).lexically_normal();
  if (target.is_relative() && *from_root.begin() != "..") return;

  const Path path = root / link.path;
  const Path spelt = path.parent_path() / target;
  std::error_code is_unreachable;
  const Path place = fs::weakly_canonical(spelt.parent_path(), is_unreachable) / spelt.filename();
  if (is_unreachable) return;
  const Path jobs_folder = root.parent_path().parent_path().parent_path();
  if (is_within(place.lexically_normal(), root)) {
    link.target = place.lexically_normal().lexically_relative(path.parent_path());
  } else if (is_within(place.lexically_normal(), jobs_folder.parent_path()) ||
             is_within(place.lexically_normal(), "/dev/shm")) {
    throw Mistake(
        fmt::format("the link {} leads to {}, which will not be there at a restore; "
                    "write that file into the rank's own folder",
                    path.native(), link.target));
  } else if (target.is_relative() ||
             link.target.find(jobs_folder.filename()) != std::string::npos) {
    link.target = place;
  } else {
    return;
  }
  check_call(unlink(path.c_str()), "change", path);
  check_call(symlink(link.target.c_str(), path.c_str()), "change", path);
}

// The end of such a file is probably still in the program's buffer.
void refuse_open_files(const Path& root) {
  for (const std::string& number : names_in("/proc/self/fd")) {
    std::error_code closed;
    const Path file = fs::read_symlink("/proc/self/fd/" + number, closed);
    if (!is_within(file, root) || access(file.c_str(), F_OK) != 0) continue;
    if ((fcntl(std::stoi(number), F_GETFL) & O_ACCMODE) != O_RDONLY)
      throw Mistake(file.native() + " is still open for writing; close it before the commit");
  }
}

// Only a write meets all limits: on blocks, on files, and a quota.
void try_to_write_beside(const Path& root) {
  const Path probe = root.native() + ".probe";
  try {
    const os::FileDescriptor file = open_file(probe, O_WRONLY | O_CREAT | O_TRUNC);
    write_fully(file.get(), std::vector<std::byte>(std::min(kLeastRoom, longest_file())), root);
  } catch (const std::system_error&) {
    remove_tree(probe);
    throw;
  }
  remove_tree(probe);
}

}  // namespace

Draft inspect_draft(const Piece& piece, fs::file_time_type begun_at) {
  check_call(access(piece.contents().c_str(), X_OK), "read", piece.contents());
  const Path root = fs::canonical(piece.contents());
  Draft draft;
  for (const std::string& name : paths_below(root)) {
    const Path path = root / name;
    std::optional<Entry> entry = entry_at(root, name);
    if (!entry) throw Mistake(path.native() + " is neither a file, a folder nor a link");
    if (entry->kind == Entry::Kind::kLink) make_link_movable(root, *entry);
    if (entry->kind == Entry::Kind::kFile) {
      expect_size_allowed(entry->size + 1, path);  // or the limit has cut it short
      struct stat status {};
      check_call(lstat(path.c_str(), &status), "read", path);
      if (fs::last_write_time(path) >= begun_at)
        draft.room_taken += status.st_blocks * S_BLKSIZE / status.st_nlink;
    }
    draft.entries.push_back(std::move(*entry));
  }
  refuse_open_files(root);
  try_to_write_beside(root);
  return draft;
}

std::uint64_t room_on_disk(const Path& folder) {
  struct statvfs disk {};
  check_call(statvfs(folder.c_str(), &disk), "read", folder);
  if (disk.f_blocks == 0) return UINT64_MAX;  // it has no limit
  return (geteuid() == 0 ? disk.f_bfree : disk.f_bavail) * disk.f_frsize;
}

void refuse_filled_disk(const Path& folder, std::uint64_t room_before, std::uint64_t room_taken) {
  if (room_before < room_taken + kLeastRoom)
    throw std::system_error(ENOSPC, std::generic_category(), "cannot write " + folder.native());
}

}  // namespace sluice::checkpoint
