// The stored format of ledgers and manifests, and the names of files. It is version 2, and
// a record that has none of the fields in brackets is written as version 1.
//
// A record is "SLUICECP", the version, its kind, its fields, and the digest of all that. Every
// number has 64 bits, with the low byte first; a text is its length and its bytes.
//
//   ledger-EPOCH                   kind 1: epoch, stamp, ranks, attempt, cost in ns, run,
//                                  fresh since, [job, batch job's id and turn, follows]
//   KIND-LINEAGE-NUMBER            an empty mark; see MarkKind in shelf.h
//   NUMBER-EPOCH-LINEAGE/          a checkpoint; its stamp is epoch, number, lineage
//     rank-R/                      the files as the program wrote them
//     copy-R                       or their contents end to end, in the manifest's order
//     rank-R.manifest              kind 2: stamp, rank, ranks, the contents' digest, a count, and
//     copy-R.manifest              so many of kind, mode, size, path, target; [a count, and so many
//                                  inputs, each a name, two digests and a flag]. It is written
//                                  last.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "checkpoint/rules/inputs.h"
#include "checkpoint/rules/ledger.h"
#include "checkpoint/store/checksum.h"

namespace sluice::checkpoint {

struct Damaged : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// It must not be taken for damage, and passed over.
struct UnknownVersion : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Entry {
  enum class Kind : std::uint8_t { kFile, kFolder, kLink };

  Kind kind = Kind::kFile;
  std::uint32_t mode = 0;
  std::uint64_t size = 0;  // of a file
  std::string path;        // within the rank's folder
  std::string target;      // of a link

  bool operator==(const Entry&) const = default;
};

struct Manifest {
  Stamp stamp;
  RankId rank = 0;
  RankId ranks = 0;
  Digest digest{};
  std::vector<Entry> entries;  // sorted by path
  Inputs inputs;               // none in format 1

  std::uint64_t bytes() const;
  bool operator==(const Manifest&) const = default;
};

std::string encode(const Ledger& ledger);
std::string encode(const Manifest& manifest);
// These throw Damaged or UnknownVersion. No path of a manifest leads out of its folder.
Ledger decode_ledger(std::string_view record);
Manifest decode_manifest(std::string_view record);

struct PieceName {
  RankId rank = 0;
  Form form = Form::kFiles;

  bool operator==(const PieceName&) const = default;
};

inline constexpr std::string_view kManifestSuffix = ".manifest";

std::string name_of(const Stamp& stamp);
std::string name_of(const PieceName& piece);
std::string name_of_ledger(std::uint64_t epoch);
std::string name_of(std::string_view kind, const Mark& mark);
// Nothing for any name but those that the above give.
std::optional<Stamp> stamp_named(const std::string& name);
std::optional<PieceName> piece_named(const std::string& name);
std::optional<std::uint64_t> epoch_of_ledger_named(const std::string& name);
std::optional<Mark> mark_named(std::string_view kind, const std::string& name);

}  // namespace sluice::checkpoint
