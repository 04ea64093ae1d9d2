// What the checkpoints read from a shared folder: records, and the names of files. Whatever is
// accepted must be written back as the same bytes, and must stay within its folder.
#include <algorithm>
#include <filesystem>

#include "base/check.h"
#include "checkpoint/store/format.h"

namespace {

using namespace sluice::checkpoint;

void append(std::string& record, std::uint64_t number) {
  record.append(reinterpret_cast<const char*>(&number), sizeof number);
}

// No mutation would get past the digest.
std::string sealed(std::string record) {
  for (const std::uint64_t half : digest_of(record)) append(record, half);
  return record;
}

// Nor would many find a manifest with several entries. Each line of the input becomes one.
std::string manifest_from(std::string_view lines) {
  Manifest manifest;
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n', 1));
    lines.remove_prefix(std::min(lines.size(), line.size() + 1));
    if ((line[0] & 4) != 0) manifest.inputs.push_back({std::string(line), lines.size()});
    const auto kind = static_cast<Entry::Kind>(line[0] & 3);
    manifest.entries.push_back({.kind = kind,
                                .path = std::string(line.substr(1)),
                                .target = kind == Entry::Kind::kLink ? "/" : ""});
  }
  return encode(manifest);
}

void check_paths(const Manifest& manifest) {
  for (const Entry& entry : manifest.entries) {
    const std::filesystem::path path = entry.path;
    SLUICE_CHECK(path.is_relative() && path.has_filename() && *path.begin() != ".." &&
                 path.lexically_normal().native() == entry.path);
    for (const Entry& other : manifest.entries)
      SLUICE_CHECK(other.kind == Entry::Kind::kFolder || !entry.path.starts_with(other.path + "/"));
  }
}

template <class Read>
void try_to(Read read) try {
  read();
} catch (const Damaged&) {
} catch (const UnknownVersion&) {
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  if (const auto stamp = stamp_named(input)) SLUICE_CHECK(name_of(*stamp) == input);
  if (const auto piece = piece_named(input)) SLUICE_CHECK(piece->rank >= 0);
  epoch_of_ledger_named(input);
  if (const auto mark = mark_named("left", input)) SLUICE_CHECK(name_of("left", *mark) == input);
  mark_named("finished", input);

  const std::string record = size % 3 == 0   ? input
                             : size % 3 == 1 ? sealed("SLUICECP" + input)
                                             : manifest_from(input);
  try_to([&] { SLUICE_CHECK(encode(decode_ledger(record)) == record); });
  try_to([&] {
    const Manifest manifest = decode_manifest(record);
    SLUICE_CHECK(encode(manifest) == record);
    check_paths(manifest);
    differences(manifest.inputs, manifest.inputs);
  });
  return 0;
}
