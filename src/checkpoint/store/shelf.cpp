#include "checkpoint/store/shelf.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <bit>

#include "checkpoint/rules/choice.h"
#include "os/free_memory.h"

namespace sluice::checkpoint {
namespace {

constexpr std::string_view kUsedPrefix = "used-";
constexpr std::string_view kMachinePrefix = "machine-";

std::string_view word_for(MarkKind kind) {
  return std::array{"finished", "left", "output", "fresh", "launch", "ended", "strays", "seat"}.at(
      static_cast<int>(kind));
}

std::optional<Ledger> ledger_in(const Path& file) try {
  return decode_ledger(read_record(file));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// Everybody who may write in the folder above may write here, so a second user is not locked out.
void make_folder_for_all(const Path& path) {
  struct stat above {};
  if (access(path.c_str(), F_OK) == 0) return;
  make_folder(path);
  if (stat((path / "..").c_str(), &above) == 0)
    chmod(path.c_str(), (above.st_mode & 03777) | S_IRWXU);
}

// A file server may show another owner for all that a user makes, as NFS does for root.
bool is_owner_of_our_files(uid_t owner, const Path& folder) {
  std::string probe = folder / "probe-XXXXXX";
  const os::FileDescriptor file(mkostemp(probe.data(), O_CLOEXEC));
  if (!file) return false;
  struct stat status {};
  const bool is_same = stat(probe.c_str(), &status) == 0 && status.st_uid == owner &&
                       fstat(file.get(), &status) == 0 && status.st_uid == owner;
  unlink(probe.c_str());
  return is_same;
}

}  // namespace

Piece Shelf::piece(const Stamp& stamp, RankId rank, Form form) const {
  return {path_ / name_of(stamp), stamp, {rank, form}, sync_};
}

Path Shelf::used_file(std::uint64_t epoch, RankId rank) const {
  return path_ / fmt::format("{}{:x}-{}", kUsedPrefix, epoch, rank);
}

void Shelf::expect_memory_for(std::uint64_t bytes, int ranks) const {
  // For the buffers and sockets through which the copies pass.
  const std::uint64_t reserve = ranks * 16 * kMiB;
  struct statfs disk {};
  if (bytes < kMiB || statfs(path_.c_str(), &disk) != 0 || disk.f_type != TMPFS_MAGIC) return;
  if (const std::uint64_t room = os::free_memory(); room < bytes + reserve) {
    throw std::runtime_error(
        fmt::format("{} needs {} MiB more of memory, and {} MiB is left, of which the ranks need "
                    "{}; SLUICE_CHECKPOINT_LOCAL "
                    "can name a disk",
                    path_.native(), bytes / kMiB, room / kMiB, reserve / kMiB));
  }
}

// Not flock(), which the program's children would inherit.
bool Shelf::lock() {
  lock_ = {};
  lock_ = open_file(path_ / "lock", O_WRONLY | O_CREAT);
  struct flock whole {
    .l_type = F_WRLCK
  };
  if (fcntl(lock_.get(), F_SETLK, &whole) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) check_call(-1, "lock", path_);
  return false;
}

bool Shelf::is_locked() const {
  const os::FileDescriptor file(open((path_ / "lock").c_str(), O_RDONLY | O_CLOEXEC));
  struct flock whole {
    .l_type = F_WRLCK
  };
  return fcntl(file.get(), F_GETLK, &whole) == 0 && whole.l_type != F_UNLCK;
}

Shelf::Ledgers Shelf::ledgers() const {
  Ledgers found;
  for (const std::string& name : names_in(path_)) {
    if (!epoch_of_ledger_named(name)) continue;
    try {
      found.readable.push_back(decode_ledger(read_record(path_ / name)));
    } catch (const UnknownVersion& error) {
      throw UnknownVersion(
          fmt::format("cannot read {}: {}", (path_ / name).native(), error.what()));
    } catch (const std::runtime_error&) {
      found.has_damage = true;
    }
  }
  found.has_damage |= found.readable.empty() && !stamps().empty();
  return found;
}

std::vector<Stamp> Shelf::stamps() const {
  std::vector<Stamp> all;
  for (const std::string& name : names_in(path_)) {
    if (const std::optional<Stamp> stamp = stamp_named(name)) all.push_back(*stamp);
  }
  return all;
}

std::vector<PieceName> Shelf::whole_pieces(const Stamp& stamp) const {
  std::vector<PieceName> all;
  for (std::string name : names_in(path_ / name_of(stamp))) {
    if (!name.ends_with(kManifestSuffix)) continue;
    name.resize(name.size() - kManifestSuffix.size());
    if (const std::optional<PieceName> piece = piece_named(name)) all.push_back(*piece);
  }
  return all;
}

void Shelf::draft(const Ledger& ledger) const {
  draft_record(path_ / name_of_ledger(ledger.epoch), encode(ledger), sync_);
}

void Shelf::publish(const Ledger& ledger) const {
  publish_record(path_ / name_of_ledger(ledger.epoch), sync_);
  for (const std::string& name : names_in(path_)) {
    const auto epoch = epoch_of_ledger_named(name.substr(0, name.find('.')));
    if (!epoch || *epoch >= ledger.epoch) continue;
    const std::optional<Ledger> old =
        name.ends_with(".draft") ? std::nullopt : ledger_in(path_ / name);
    if (!old || is_outdated(*old, ledger, marks(MarkKind::kFinished))) remove_tree(path_ / name);
  }
}

void Shelf::put(MarkKind kind, const Mark& mark) const {
  open_file(path_ / name_of(word_for(kind), mark), O_WRONLY | O_CREAT);
  if (sync_ == Sync::kYes) sync_folder(path_);
}

bool Shelf::has(MarkKind kind, const Mark& mark) const {
  return access((path_ / name_of(word_for(kind), mark)).c_str(), F_OK) == 0;
}

std::vector<Mark> Shelf::marks(MarkKind kind) const {
  std::vector<Mark> all;
  for (const std::string& name : names_in(path_)) {
    if (const std::optional<Mark> mark = mark_named(word_for(kind), name)) all.push_back(*mark);
  }
  return all;
}

void Shelf::remove_marks(MarkKind kind, FunctionRef<bool(const Mark&)> may_go) const {
  for (const Mark& mark : marks(kind)) {
    if (may_go(mark)) remove_tree(path_ / name_of(word_for(kind), mark));
  }
}

bool Shelf::awaits_an_exit() const {
  return std::ranges::any_of(names_in(path_),
                             [](const std::string& name) { return name.starts_with("exit-of-"); });
}

void Shelf::remove_checkpoints(FunctionRef<bool(const Stamp&)> may_go) const {
  for (const Stamp& stamp : stamps()) {
    if (may_go(stamp)) remove_tree(path_ / name_of(stamp));
  }
}

void Shelf::remove_lineages(FunctionRef<bool(std::uint64_t, std::uint64_t)> may_go) const {
  remove_checkpoints([&](const Stamp& each) { return may_go(each.lineage, each.epoch); });
  for (const Ledger& each : ledgers().readable) {
    if (may_go(each.newest.lineage, each.epoch)) remove_tree(path_ / name_of_ledger(each.epoch));
  }
}

void Shelf::remember_fresh_start(std::uint64_t since) const {
  if (since == 0) return;
  put(MarkKind::kFresh, {.number = since});
  remove_marks(MarkKind::kFresh, [&](const Mark& each) { return each.number < since; });
}

void Shelf::remove_finished(std::uint64_t lineage) const {
  // An attempt that was lost before the first commit had a lineage of its own.
  const std::vector<Ledger> own = ledgers().readable;
  remove_checkpoints([&](const Stamp& each) { return may_delete_at_once(each, own, {}); });
  if (std::ranges::all_of(stamps(), [&](const Stamp& each) { return each.lineage == lineage; }))
    return remove();
  remove_used_files({});
  remove_lineages([&](std::uint64_t each, std::uint64_t) { return each == lineage; });
}

void Shelf::recycle(const Stamp& stamp, std::uint64_t epoch, Share share) const {
  const Path folder = path_ / name_of(stamp);
  for (const std::string& name : names_in(folder)) {
    const PieceName owner = piece_named(name.substr(0, name.find('.'))).value_or(PieceName{});
    if (owner.rank % share.of != share.index) continue;
    const Piece old = piece(stamp, owner.rank, owner.form);
    remove_tree(old.manifest_file());
    if (owner.form == Form::kCopy)
      rename(old.contents().c_str(), used_file(epoch, owner.rank).c_str());
    remove_tree(folder / name);
  }
  rmdir(folder.c_str());  // if this was the last share
}

void Shelf::remove_used_files(Share share) const {
  for (const std::string& name : names_in(path_)) {
    const bool is_ours = std::atoi(&name[name.rfind('-') + 1]) % share.of == share.index;
    if (name.starts_with(kUsedPrefix) && is_ours) remove_tree(path_ / name);
  }
}

void Shelf::remove() const {
  const Path aside = path_.parent_path() / ("removed-" + path_.filename().native());
  remove_tree(aside);
  if (rename(path_.c_str(), aside.c_str()) == 0) remove_tree(aside);
  rmdir(path_.parent_path().c_str());  // if this was the host's last
}

std::uint64_t number_of_name(std::string_view name_of_job) { return digest_of(name_of_job)[0]; }

Path folder_of(const Path& parent, std::uint64_t job) {
  return parent / fmt::format("sluice-checkpoints-{}-{:016x}", geteuid(), job);
}

Path private_folder(const Path& parent, std::uint64_t job) {
  make_folder_for_all(parent);  // but not those above it, which would hide a typing error
  Path folder = folder_of(parent, job);
  make_folder(folder);
  struct stat status {};
  check_call(lstat(folder.c_str(), &status), "read", folder);
  const bool is_ours = status.st_uid == geteuid();
  if (!S_ISDIR(status.st_mode) || !(is_ours || is_owner_of_our_files(status.st_uid, folder)))
    throw std::runtime_error(folder.native() + " is no folder of this user's; remove it");
  // A server that decides on the owner may decide on the mode as well.
  if ((status.st_mode & 0777) != S_IRWXU && chmod(folder.c_str(), S_IRWXU) != 0 && is_ours)
    check_call(-1, "make", folder);
  return folder;
}

std::vector<Path> folders_of_kin(const Path& parent, std::uint64_t job) {
  const std::string own = folder_of(parent, job).filename();
  const std::string prefix = own.substr(0, own.size() - std::countr_zero(kKinBits) / 4);
  std::vector<Path> found;
  for (const std::string& name : names_in(parent)) {
    if (!name.starts_with(prefix) || name == own) continue;
    const std::vector<Mark> finished = Shelf(parent / name).marks(MarkKind::kFinished);
    const auto is_unfinished = [&](const Path& path) {
      return !Shelf(path).is_locked() &&
             std::ranges::any_of(Shelf(path).stamps(), [&](const Stamp& at) {
               return !has_finished(at.lineage, at.epoch, finished);
             });
    };
    if (is_unfinished(parent / name) ||
        std::ranges::any_of(shelves_beside(parent / name / ""), is_unfinished))
      found.push_back(parent / name);
  }
  return found;
}

Path folder_under_another_id(const Path& parent, std::uint64_t job) {
  const std::string own = folder_of(parent, job).filename();
  for (const std::string& name : names_in(parent)) {
    struct stat status {};
    if (name != own && name.starts_with(own.substr(0, own.find_first_of("0123456789"))) &&
        name.ends_with(own.substr(own.rfind('-'))) &&
        lstat((parent / name).c_str(), &status) == 0 && status.st_uid == geteuid() &&
        !Shelf(parent / name).stamps().empty())
      return parent / name;
  }
  return {};
}

Path shelf_of_machine(const Path& jobs_folder, std::int32_t position) {
  return jobs_folder / fmt::format("{}{}", kMachinePrefix, position);
}

std::vector<Path> shelves_beside(const Path& shelf) {
  std::vector<Path> others;
  for (const std::string& name : names_in(shelf.parent_path())) {
    if (name.starts_with(kMachinePrefix) && name != shelf.filename())
      others.push_back(shelf.parent_path() / name);
  }
  return others;
}

}  // namespace sluice::checkpoint
