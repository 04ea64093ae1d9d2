#include "checkpoint/store/piece.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

namespace sluice::checkpoint {
namespace {

void list_into(std::vector<Entry>& entries, const Path& root, const Path& folder) {
  for (const std::string& name : names_in(root / folder)) {
    const Path path = root / folder / name;
    struct stat status {};
    check_call(lstat(path.c_str(), &status), "read", path);
    Entry entry{.mode = status.st_mode & 0777, .path = folder / name};
    if (S_ISREG(status.st_mode)) {
      entry.size = status.st_size;
    } else if (S_ISLNK(status.st_mode)) {
      entry.kind = Entry::Kind::kLink;
      entry.target = std::filesystem::read_symlink(path);
    } else if (S_ISDIR(status.st_mode)) {
      entry.kind = Entry::Kind::kFolder;
      list_into(entries, root, folder / name);
    } else {
      throw Damaged(path.native() + " is neither a file, a folder nor a link");
    }
    entries.push_back(std::move(entry));
  }
}

std::vector<Entry> list(const Path& folder) {
  check_call(access(folder.c_str(), X_OK), "read", folder);
  std::vector<Entry> entries;
  list_into(entries, folder, {});
  std::ranges::sort(entries, {}, &Entry::path);
  return entries;
}

// The end of such a file is probably still in the program's buffer.
void refuse_open_files(const Path& folder) {
  const std::string inside = std::filesystem::canonical(folder) / "";
  for (const std::string& number : names_in("/proc/self/fd")) {
    std::error_code closed;
    const std::string file = std::filesystem::read_symlink("/proc/self/fd/" + number, closed);
    if (!file.starts_with(inside) || access(file.c_str(), F_OK) != 0) continue;
    if ((fcntl(std::stoi(number), F_GETFL) & O_ACCMODE) != O_RDONLY)
      throw Damaged(file + " is still open for writing; close it before the commit");
  }
}

// Many programs would not notice that their writes have failed.
void refuse_full_disk(const Path& folder) {
  constexpr std::uint64_t kLeastRoom = 64 * kKiB;
  struct statvfs disk {};
  check_call(statvfs(folder.c_str(), &disk), "read", folder);
  const std::uint64_t room = (geteuid() == 0 ? disk.f_bfree : disk.f_bavail) * disk.f_frsize;
  if (disk.f_blocks != 0 && room < kLeastRoom)
    throw std::system_error(ENOSPC, std::generic_category(), "cannot write " + folder.native());
}

bool have_same_shape(const Entry& one, const Entry& other) {
  return std::tie(one.kind, one.size, one.path, one.target) ==
         std::tie(other.kind, other.size, other.path, other.target);
}

void make_entry(const Path& path, const Entry& entry) {
  if (entry.kind == Entry::Kind::kFile) open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  if (entry.kind == Entry::Kind::kFolder) make_folder(path);
  if (entry.kind == Entry::Kind::kLink)
    check_call(symlink(entry.target.c_str(), path.c_str()), "make", path);
}

void read_through(PieceReader& reader, std::uint64_t left, FunctionRef<void(ConstBytes)> use) {
  std::vector<std::byte> buffer(std::min<std::uint64_t>(left, kChunkBytes));
  for (; left > 0; left -= buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(left, buffer.size()));
    reader.read(buffer);
    use(buffer);
  }
}

}  // namespace

Manifest Piece::read_manifest(RankId ranks) const try {
  Manifest manifest = decode_manifest(read_record(manifest_file()));
  if (manifest.stamp != stamp || manifest.rank != name.rank || manifest.ranks != ranks)
    throw Damaged("it belongs to another checkpoint");
  return manifest;
} catch (const Damaged& damage) {
  throw Damaged(fmt::format("{} is damaged: {}", manifest_file().native(), damage.what()));
}

void Piece::write_manifest(const Manifest& manifest) const {
  draft_record(manifest_file(), encode(manifest), sync);
  publish_record(manifest_file(), sync);
}

void Piece::remove() const {
  remove_tree(manifest_file());
  remove_tree(manifest_file().native() + ".draft");
  remove_tree(contents());
}

std::vector<Entry> list_draft(const Path& folder) {
  std::vector<Entry> entries = list(folder);
  refuse_open_files(folder);
  refuse_full_disk(folder);
  return entries;
}

Extents::Extents(const Piece& piece, const Manifest& manifest) {
  if (piece.name.form == Form::kCopy) {
    files_.emplace_back(piece.contents(), manifest.bytes());
    return;
  }
  for (const Entry& entry : manifest.entries) {
    if (entry.size > 0) files_.emplace_back(piece.contents() / entry.path, entry.size);
  }
  std::ranges::reverse(files_);
}

template <class Span, class Use>
void Extents::walk(Span bytes, int flags, Use use) {
  while (!bytes.empty()) {
    auto& [path, left] = files_.back();
    if (!open_) open_ = open_file(path, flags);
    const std::size_t count = std::min<std::uint64_t>(left, bytes.size());
    use(open_.get(), bytes.first(count), path);
    bytes = bytes.subspan(count);
    if ((left -= count) > 0) continue;
    check_call(close(open_.release()), "close",
               path);  // a file server may say only now that it is full
    files_.pop_back();
  }
}

PieceReader::PieceReader(const Piece& piece, const Manifest& manifest)
    : path_(piece.contents()), extents_(piece, manifest) {
  if (piece.name.form == Form::kFiles &&
      !std::ranges::equal(list(path_), manifest.entries, have_same_shape))
    throw Damaged(fmt::format("the files in {} have changed", path_.native()));
}

void PieceReader::read(Bytes bytes) {
  extents_.walk(bytes, O_RDONLY, [](int file, Bytes part, const Path& path) {
    if (read_fully(file, part, path) < part.size()) throw Damaged(path.native() + " is cut short");
  });
  checksum_.add(bytes);
}

void PieceReader::expect(const Digest& digest) const {
  if (checksum_.digest() != digest)
    throw Damaged(fmt::format("the checksum of {} is wrong", path_.native()));
}

PieceWriter::PieceWriter(Piece piece, Manifest manifest, const Path& used)
    : piece_(std::move(piece)), manifest_(std::move(manifest)), extents_(piece_, manifest_) {
  const Path contents = piece_.contents();
  make_folder(piece_.checkpoint);
  piece_.remove();
  if (piece_.name.form == Form::kFiles) {
    make_folder(contents);
    for (const Entry& entry : manifest_.entries) make_entry(contents / entry.path, entry);
    return;
  }
  if (!used.empty()) rename(used.c_str(), contents.c_str());
  check_call(ftruncate(open_file(contents, O_WRONLY | O_CREAT).get(), manifest_.bytes()), "write",
             contents);
}

void PieceWriter::write(ConstBytes bytes) { extents_.walk(bytes, O_WRONLY, write_fully); }

void PieceWriter::finish(const Digest& digest) {
  const Path contents = piece_.contents();
  if (piece_.name.form == Form::kFiles) {
    for (const Entry& entry : manifest_.entries) {
      const Path path = contents / entry.path;
      if (entry.kind != Entry::Kind::kLink)
        check_call(chmod(path.c_str(), entry.mode), "write", path);
    }
  } else if (piece_.sync == Sync::kYes) {
    sync_file(contents);
    sync_folder(piece_.checkpoint.parent_path());
  }
  manifest_.digest = digest;
  piece_.write_manifest(manifest_);
}

Digest digest_of(const Piece& piece, const Manifest& manifest) {
  PieceReader reader(piece, manifest);
  read_through(reader, manifest.bytes(), [](ConstBytes) {});
  return reader.digest();
}

void verify(const Piece& piece, RankId ranks) {
  const Manifest manifest = piece.read_manifest(ranks);
  PieceReader reader(piece, manifest);
  read_through(reader, manifest.bytes(), [](ConstBytes) {});
  reader.expect(manifest.digest);
}

// It syncs as it goes, or a file server would stand still for all of it at the end.
void copy(const Piece& from, const Piece& to, RankId ranks, FunctionRef<void()> on_progress) {
  constexpr int kChunksBetweenSyncs = 16;
  const Manifest manifest = from.read_manifest(ranks);
  PieceReader reader(from, manifest);
  PieceWriter writer(to, manifest);
  int chunks = 0;
  read_through(reader, manifest.bytes(), [&](ConstBytes bytes) {
    writer.write(bytes);
    if (++chunks % kChunksBetweenSyncs == 0) sync_file(to.contents());
    on_progress();
  });
  reader.expect(manifest.digest);
  writer.finish(manifest.digest);
}

}  // namespace sluice::checkpoint
