#include "protocol/lane/lane_record.h"

#include <sodium.h>

#include <bit>

namespace sluice {
namespace {

// `purpose` is 0 for a record of the ring, and one more than the pressure for a credit.
link::Nonce nonce_of(std::uint64_t position, std::uint32_t purpose) {
  return std::bit_cast<link::Nonce>(std::array{
      static_cast<std::uint32_t>(position), static_cast<std::uint32_t>(position >> 32), purpose});
}

link::Nonce nonce_of(LaneCredit credit) {
  return nonce_of(credit.delivered, 1 + static_cast<std::uint32_t>(credit.pressure));
}

ConstBytes tagged_part(const LaneRecord& record, std::size_t payload_bytes) {
  return {reinterpret_cast<const std::byte*>(&record.header), sizeof record.header + payload_bytes};
}

bool are_equal(const link::FrameTag& one, const link::FrameTag& other) {
  return crypto_verify_16(reinterpret_cast<const unsigned char*>(one.data()),
                          reinterpret_cast<const unsigned char*>(other.data())) == 0;
}

}  // namespace

void LaneMac::sign(LaneRecord& record, std::size_t payload_bytes, std::uint64_t position) const {
  record.tag = gmac_.tag(tagged_part(record, payload_bytes), nonce_of(position, 0));
}

bool LaneMac::verify(const LaneRecord& record, std::size_t payload_bytes,
                     std::uint64_t position) const {
  return are_equal(record.tag,
                   gmac_.tag(tagged_part(record, payload_bytes), nonce_of(position, 0)));
}

void LaneMac::write_credit(LaneRecord& record, LaneCredit credit) const {
  record.seal.store(0, std::memory_order_relaxed);
  record.header = {.flags = static_cast<std::uint8_t>(credit.pressure),
                   .destination = LaneRecord::kCredit,
                   .sequence = static_cast<std::uint32_t>(credit.delivered),
                   .ack = static_cast<std::uint32_t>(credit.delivered >> 32)};
  record.tag = gmac_.tag({}, nonce_of(credit));
}

std::optional<LaneCredit> LaneMac::read_credit(const LaneRecord& record) const {
  const LaneCredit credit{std::uint64_t{record.header.ack} << 32 | record.header.sequence,
                          static_cast<PoolPressure>(record.header.flags)};
  if (!are_equal(record.tag, gmac_.tag({}, nonce_of(credit)))) return std::nullopt;
  return credit;
}

}  // namespace sluice
