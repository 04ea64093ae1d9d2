#include "checkpoint/store/piece.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

namespace sluice::checkpoint {
namespace {

bool have_same_shape(const Entry& one, const Entry& other) {
  return std::tie(one.kind, one.size, one.path, one.target) ==
         std::tie(other.kind, other.size, other.path, other.target);
}

void make_entry(const Path& path, const Entry& entry) {
  expect_size_allowed(entry.size, path);
  if (entry.kind == Entry::Kind::kFile) open_file(path, O_WRONLY | O_CREAT | O_EXCL);
  if (entry.kind == Entry::Kind::kFolder) make_folder(path);
  if (entry.kind == Entry::Kind::kLink)
    check_call(symlink(entry.target.c_str(), path.c_str()), "make", path);
}

void sync_contents(const Piece& piece, const Manifest& manifest) {
  sync_folder(piece.checkpoint.parent_path());
  if (piece.name.form == Form::kCopy) return sync_file(piece.contents());
  sync_folder(piece.contents());
  for (const Entry& entry : manifest.entries) {
    if (entry.kind == Entry::Kind::kFile) sync_file(piece.contents() / entry.path);
    if (entry.kind == Entry::Kind::kFolder) sync_folder(piece.contents() / entry.path);
  }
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
  if (sync == Sync::kYes) sync_contents(*this, manifest);
  draft_record(manifest_file(), encode(manifest), sync);
  publish_record(manifest_file(), sync);
}

void Piece::remove() const {
  remove_tree(manifest_file());
  remove_tree(manifest_file().native() + ".draft");
  remove_tree(contents());
}

std::optional<Entry> entry_at(const Path& folder, const std::string& name) {
  const Path path = folder / name;
  struct stat status {};
  check_call(lstat(path.c_str(), &status), "read", path);
  Entry entry{.mode = status.st_mode & 0777, .path = name};
  if (S_ISREG(status.st_mode)) {
    entry.size = status.st_size;
  } else if (S_ISLNK(status.st_mode)) {
    entry.kind = Entry::Kind::kLink;
    entry.target = std::filesystem::read_symlink(path);
  } else if (S_ISDIR(status.st_mode)) {
    entry.kind = Entry::Kind::kFolder;
  } else {
    return std::nullopt;
  }
  return entry;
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
  if (piece.name.form != Form::kFiles) return;
  check_call(access(path_.c_str(), X_OK), "read", path_);
  for (const Entry& listed : manifest.entries) {
    const std::optional<Entry> found = entry_at(path_, listed.path);
    if (!found || !have_same_shape(*found, listed))
      throw Damaged(fmt::format("the files in {} have changed", path_.native()));
  }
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
  expect_size_allowed(manifest_.bytes(), contents);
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
  if (piece.name.form != Form::kFiles) return;
  for (const std::string& name : paths_below(piece.contents())) {
    if (!std::ranges::binary_search(manifest.entries, name, {}, &Entry::path))
      remove_tree(piece.contents() / name);
  }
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
