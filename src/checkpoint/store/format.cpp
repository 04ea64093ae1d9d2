#include "checkpoint/store/format.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <set>

namespace sluice::checkpoint {
namespace {

constexpr std::string_view kMagic = "SLUICECP";
constexpr std::uint64_t kNewestVersion = 2;
enum RecordKind : std::uint8_t { kLedger = 1, kManifest = 2 };
// Sizes can be added, and epochs and numbers raised, without overflow.
constexpr std::uint64_t kLargest = std::uint64_t{1} << 62;

class Writer {
 public:
  Writer(RecordKind kind, std::uint64_t version) { *this << version << kind; }

  Writer& operator<<(std::uint64_t number) {
    for (int shift = 0; shift < 64; shift += 8) record_ += static_cast<char>(number >> shift);
    return *this;
  }
  Writer& operator<<(const std::string& text) {
    *this << text.size();
    record_ += text;
    return *this;
  }
  Writer& operator<<(const Stamp& stamp) {
    return *this << stamp.epoch << stamp.number << stamp.lineage;
  }
  Writer& operator<<(const Digest& digest) { return *this << digest[0] << digest[1]; }

  std::string seal() { return (*this << digest_of(record_)).record_; }

 private:
  std::string record_{kMagic};
};

void require(bool condition, const char* otherwise) {
  if (!condition) throw Damaged(otherwise);
}

class Reader {
 public:
  // Every version is to end with such a digest, so that damage is never taken for a new version.
  Reader(std::string_view record, RecordKind kind) {
    require(record.starts_with(kMagic) && record.size() >= kMagic.size() + sizeof(Digest),
            "it is no record of a checkpoint");
    const std::string_view body = record.substr(0, record.size() - sizeof(Digest));
    rest_ = record.substr(body.size());
    require(digest() == digest_of(body), "its checksum is wrong");
    rest_ = body.substr(kMagic.size());
    if (version_ = number(UINT64_MAX); version_ == 0 || version_ > kNewestVersion) {
      throw UnknownVersion(
          fmt::format("it has version {} of the format, and this Sluice reads 1 to {}", version_,
                      kNewestVersion));
    }
    require(number() == kind, "it is another kind of record");
  }

  std::uint64_t number(std::uint64_t most = kLargest) {
    std::uint64_t value = 0;
    for (int shift = 0; const unsigned char byte : take(sizeof value)) {
      value |= std::uint64_t{byte} << shift;
      shift += 8;
    }
    require(value <= most, "a number is out of range");
    return value;
  }
  std::uint64_t version() const { return version_; }
  std::string text() { return std::string(take(number())); }
  Stamp stamp() { return {number(), number(), number(UINT64_MAX)}; }
  Digest digest() { return {number(UINT64_MAX), number(UINT64_MAX)}; }
  void end() const { require(rest_.empty(), "it is too long"); }

 private:
  std::string_view take(std::uint64_t bytes) {
    require(bytes <= rest_.size(), "it is too short");
    return std::exchange(rest_, rest_.substr(bytes)).substr(0, bytes);
  }

  std::string_view rest_;
  std::uint64_t version_ = 0;
};

// Each entry lies in a folder that an earlier one has made, and so never behind a link.
void check_paths(const std::vector<Entry>& entries) {
  std::set<std::string_view> folders;
  for (std::string_view before; const Entry& entry : entries) {
    const std::string_view path = entry.path;
    require(std::exchange(before, path) < path, "its paths are out of order");
    const std::size_t slash = path.rfind('/');
    const std::string_view name = slash == path.npos ? path : path.substr(slash + 1);
    require(!name.empty() && name != "." && name != ".." && name.find('\0') == name.npos &&
                (slash == path.npos || folders.contains(path.substr(0, slash))),
            "a path leads out of its folder");
    if (entry.kind == Entry::Kind::kFolder) folders.insert(path);
  }
}

Entry read_entry(Reader& reader) {
  Entry entry{.kind = static_cast<Entry::Kind>(reader.number(2)),
              .mode = static_cast<std::uint32_t>(reader.number(0777)),
              .size = reader.number(),
              .path = reader.text(),
              .target = reader.text()};
  require((entry.kind == Entry::Kind::kFile || entry.size == 0) &&
              (entry.kind == Entry::Kind::kLink) != entry.target.empty() &&
              entry.target.find('\0') == std::string::npos,
          "an entry contradicts its kind");
  return entry;
}

// Takes a number and the character behind it. The callers check the whole name by making it again.
std::uint64_t take_number(std::string_view& name, int base) {
  std::uint64_t value = 0;
  const char* const end = std::from_chars(name.data(), name.data() + name.size(), value, base).ptr;
  name.remove_prefix(std::min<std::size_t>(name.size(), end - name.data() + 1));
  return value;
}

std::uint64_t number_behind_dash(std::string_view name, int base) {
  name.remove_prefix(name.find('-') + 1);
  return take_number(name, base);
}

}  // namespace

std::uint64_t Manifest::bytes() const {
  std::uint64_t total = 0;
  for (const Entry& entry : entries) total += entry.size;
  return total;
}

std::string encode(const Ledger& ledger) {
  Writer writer(kLedger, ledger.job == 0 ? 1 : 2);
  writer << ledger.epoch << ledger.newest << ledger.ranks << ledger.attempt << ledger.cost.count()
         << ledger.run << ledger.fresh_since;
  if (ledger.job != 0)
    writer << ledger.job << ledger.batch_job.id << ledger.batch_job.turn << ledger.follows_a_launch;
  return writer.seal();
}

std::string encode(const Manifest& manifest) {
  Writer writer(kManifest, manifest.inputs.empty() ? 1 : 2);
  writer << manifest.stamp << manifest.rank << manifest.ranks << manifest.digest
         << manifest.entries.size();
  for (const Entry& entry : manifest.entries) {
    writer << static_cast<std::uint64_t>(entry.kind) << entry.mode << entry.size << entry.path
           << entry.target;
  }
  if (!manifest.inputs.empty()) writer << manifest.inputs.size();
  for (const Input& input : manifest.inputs)
    writer << input.name << input.digest << input.dated << input.was_read;
  return writer.seal();
}

Ledger decode_ledger(std::string_view record) {
  constexpr Duration kHighestCost = std::chrono::hours(24 * 365);
  Reader reader(record, kLedger);
  Ledger ledger{.epoch = reader.number(),
                .newest = reader.stamp(),
                .ranks = static_cast<RankId>(reader.number(INT32_MAX)),
                .attempt = static_cast<std::int32_t>(reader.number(INT32_MAX)),
                .cost = Duration(reader.number(kHighestCost.count())),
                .run = reader.number(UINT64_MAX),
                .fresh_since = reader.number()};
  if (reader.version() >= 2) {
    ledger.job = reader.number(UINT64_MAX);
    ledger.batch_job = {reader.number(UINT64_MAX), reader.number(UINT64_MAX)};
    ledger.follows_a_launch = reader.number(1) != 0;
    require(ledger.job != 0, "it names no job");
  }
  reader.end();
  return ledger;
}

Manifest decode_manifest(std::string_view record) {
  Reader reader(record, kManifest);
  Manifest manifest{.stamp = reader.stamp(),
                    .rank = static_cast<RankId>(reader.number(INT32_MAX)),
                    .ranks = static_cast<RankId>(reader.number(INT32_MAX)),
                    .digest = reader.digest()};
  std::uint64_t total = 0;
  for (std::uint64_t left = reader.number(); left > 0; --left) {
    total += manifest.entries.emplace_back(read_entry(reader)).size;
    require(total <= kLargest, "its files are too large");
  }
  if (reader.version() >= 2) {
    for (std::uint64_t left = reader.number(); left > 0; --left)
      manifest.inputs.push_back({reader.text(), reader.number(UINT64_MAX),
                                 reader.number(UINT64_MAX), reader.number(1) != 0});
    require(!manifest.inputs.empty(), "it names no input");
  }
  reader.end();
  check_paths(manifest.entries);
  return manifest;
}

std::string name_of(const Stamp& stamp) {
  return fmt::format("{}-{:x}-{:016x}", stamp.number, stamp.epoch, stamp.lineage);
}

std::string name_of(const PieceName& piece) {
  return fmt::format("{}-{}", piece.form == Form::kFiles ? "rank" : "copy", piece.rank);
}

std::string name_of_ledger(std::uint64_t epoch) { return fmt::format("ledger-{:x}", epoch); }

std::string name_of(std::string_view kind, const Mark& mark) {
  return fmt::format("{}-{:016x}-{:x}", kind, mark.lineage, mark.number);
}

std::optional<Stamp> stamp_named(const std::string& name) {
  std::string_view rest = name;
  Stamp stamp;
  stamp.number = take_number(rest, 10);
  stamp.epoch = take_number(rest, 16);
  stamp.lineage = take_number(rest, 16);
  const bool is_sound = stamp.is_checkpoint() && std::max(stamp.number, stamp.epoch) <= kLargest;
  return is_sound && name_of(stamp) == name ? std::optional(stamp) : std::nullopt;
}

std::optional<PieceName> piece_named(const std::string& name) {
  const PieceName piece{static_cast<RankId>(number_behind_dash(name, 10) & INT32_MAX),
                        name.starts_with("rank") ? Form::kFiles : Form::kCopy};
  return name_of(piece) == name ? std::optional(piece) : std::nullopt;
}

std::optional<std::uint64_t> epoch_of_ledger_named(const std::string& name) {
  const std::uint64_t epoch = number_behind_dash(name, 16);
  return name_of_ledger(epoch) == name ? std::optional(epoch) : std::nullopt;
}

std::optional<Mark> mark_named(std::string_view kind, const std::string& name) {
  std::string_view rest = name;
  rest.remove_prefix(rest.find('-') + 1);
  Mark mark;
  mark.lineage = take_number(rest, 16);
  mark.number = take_number(rest, 16);
  if (name == fmt::format("finished-{:016x}", mark.lineage) && kind == "finished")
    return Mark{mark.lineage, kLastEpochOfFormat1};
  return name_of(kind, mark) == name && (kind != "fresh" || mark.number <= kLargest)
             ? std::optional(mark)
             : std::nullopt;
}

}  // namespace sluice::checkpoint
