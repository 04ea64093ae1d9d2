// Reading and writing one rank's part of a checkpoint as a stream of bytes, in either form.
// A piece is whole once it has a manifest.
#pragma once

#include "base/function_ref.h"
#include "checkpoint/store/files.h"
#include "checkpoint/store/format.h"

namespace sluice::checkpoint {

// Small enough to stay in a core's cache between the file, the checksum and the network.
inline constexpr std::size_t kChunkBytes = 512 * kKiB;

struct Piece {
  Path checkpoint;  // the folder
  Stamp stamp;
  PieceName name;
  Sync sync = Sync::kNo;

  Path contents() const { return checkpoint / name_of(name); }
  Path manifest_file() const { return contents().native() + std::string(kManifestSuffix); }

  Manifest read_manifest(RankId ranks) const;  // throws Damaged if it is another piece's
  void write_manifest(const Manifest& manifest) const;
  void remove() const;
};

// Nothing for what no manifest can list, such as a pipe.
std::optional<Entry> entry_at(const Path& folder, const std::string& name);

// The files that hold a piece's bytes, one after the other.
class Extents {
 public:
  Extents(const Piece& piece, const Manifest& manifest);

  // Hands `use` the open file and the part of `bytes` that belongs to it, until all are used.
  template <class Span, class Use>
  void walk(Span bytes, int flags, Use use);

 private:
  std::vector<std::pair<Path, std::uint64_t>> files_;  // the next is last; none is empty
  os::FileDescriptor open_;
};

class PieceReader {
 public:
  // Throws Damaged if the folder no longer has what the manifest lists.
  PieceReader(const Piece& piece, const Manifest& manifest);

  void read(Bytes bytes);
  Digest digest() const { return checksum_.digest(); }
  // After the last byte. Throws Damaged.
  void expect(const Digest& digest) const;

 private:
  Path path_;
  Extents extents_;
  Checksum checksum_;
};

class PieceWriter {
 public:
  // A copy takes over the file `used`, if there is one: fresh pages cost more than the bytes do.
  PieceWriter(Piece piece, Manifest manifest, const Path& used = {});

  void write(ConstBytes bytes);
  void finish(const Digest& digest);

 private:
  Piece piece_;
  Manifest manifest_;
  Extents extents_;
};

Digest digest_of(const Piece& piece, const Manifest& manifest);
// These read all of it, and throw if it is not whole. The first also removes what a reader has left
// among the files, such as a lock.
void verify(const Piece& piece, RankId ranks);
void copy(const Piece& from, const Piece& to, RankId ranks, FunctionRef<void()> on_progress);

}  // namespace sluice::checkpoint
