#include "checkpoint/store/format.h"

#include <gtest/gtest.h>

#include <cstring>

namespace sluice::checkpoint {
namespace {

using Kind = Entry::Kind;

const Ledger kLedger{7, {6, 5, 0xfedc'ba98'7654'3210}, 4096, 2, Duration(1000), 8, 4};
const Manifest kManifest{kLedger.newest,
                         3,
                         4096,
                         {1, 2},
                         {{Kind::kFolder, 0700, 0, "a", ""},
                          {Kind::kFile, 0600, 9, "a/\n\xff", ""},
                          {Kind::kLink, 0777, 0, "b", "a"}}};

// Users keep these files for years. If this fails, the format needs a new version.
TEST(CheckpointFormat, VersionOneStaysAsItIs) {
  EXPECT_EQ(digest_of(encode(kLedger))[0], 8536981887004576189U);
  EXPECT_EQ(digest_of(encode(kManifest))[0], 6820977337757931716U);
  EXPECT_EQ(name_of(kLedger.newest), "5-6-fedcba9876543210");
  EXPECT_EQ(decode_ledger(encode(kLedger)), kLedger);
  EXPECT_EQ(decode_manifest(encode(kManifest)), kManifest);
}

TEST(CheckpointFormat, VersionTwoStaysAsItIs) {
  Ledger ledger = kLedger;
  ledger.job = 9;
  ledger.batch_job = {10, 11};
  ledger.follows_a_launch = true;
  Manifest manifest = kManifest;
  manifest.inputs = {{"the file a", 12, 13, true}, {"the file log", Input::kOutput}};
  EXPECT_EQ(digest_of(encode(ledger))[0], 7625552299248593429U);
  EXPECT_EQ(digest_of(encode(manifest))[0], 5576333552871208819U);
  EXPECT_EQ(decode_ledger(encode(ledger)), ledger);
  EXPECT_EQ(decode_manifest(encode(manifest)), manifest);
  EXPECT_EQ(name_of("left", {10, 11}), "left-000000000000000a-b");
}

TEST(CheckpointFormat, EveryChangedOrMissingByteIsDamage) {
  const std::string record = encode(kManifest);
  for (std::size_t at = 0; at < record.size(); ++at) {
    std::string changed = record;
    changed[at] ^= 2;
    EXPECT_THROW(decode_manifest(changed), Damaged);
    EXPECT_THROW(decode_manifest(record.substr(0, at)), Damaged);
  }
}

TEST(CheckpointFormat, ALaterVersionIsNotTakenForDamage) {
  std::string record = encode(kLedger);
  record[8] = 3;
  const std::size_t body = record.size() - sizeof(Digest);
  std::memcpy(&record[body], digest_of(record.substr(0, body)).data(), sizeof(Digest));
  EXPECT_THROW(decode_ledger(record), UnknownVersion);
}

TEST(CheckpointFormat, NoPathLeadsOutOfTheFolder) {
  for (const char* path :
       {"b/behind-the-link", "c/..", "c/../..", "c/.", "c/", "c//d", "d/e", "c"}) {
    Manifest manifest = kManifest;
    if (*path != 'b') manifest.entries.push_back({Kind::kFolder, 0700, 0, "c", ""});
    manifest.entries.push_back({.path = path});
    EXPECT_THROW(decode_manifest(encode(manifest)), Damaged) << path;
  }
  for (const char* path : {"/root", "..", ""})
    EXPECT_THROW(decode_manifest(encode(Manifest{.entries = {{.path = path}}})), Damaged) << path;
}

}  // namespace
}  // namespace sluice::checkpoint
