#include "protocol/common/datagram.h"

#include <sodium.h>

#include "protocol/common/crypto/frame_mac.h"

namespace sluice {
namespace {

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }
unsigned char* raw(void* bytes) { return static_cast<unsigned char*>(bytes); }

link::Key derive(const link::Key& key, ConstBytes purpose) {
  link::Key derived;
  crypto_generichash_blake2b(raw(derived.data()), derived.size(), raw(purpose.data()),
                             purpose.size(), raw(key.data()), key.size());
  return derived;
}

}  // namespace

link::Key shortcut_key(const JobKey& key) {
  return derive(key, std::as_bytes(std::span("sluice shortcuts")));
}

DatagramMac::DatagramMac(const link::Key& shortcut_key, RankId source, RankId destination) {
  const std::array ends{source, destination};
  key_ = derive(shortcut_key, std::as_bytes(std::span(ends)));
}

void DatagramMac::seal(Bytes datagram) const {
  const ConstBytes message = datagram.first(datagram.size() - link::kTagBytes);
  std::ranges::copy(link::tag_under(one_time_key(datagram), message),
                    datagram.last(link::kTagBytes).begin());
}

bool DatagramMac::verify(ConstBytes datagram) const {
  const ConstBytes message = datagram.first(datagram.size() - link::kTagBytes);
  return link::verify_under(one_time_key(datagram), message, datagram.last(link::kTagBytes));
}

link::Key DatagramMac::one_time_key(ConstBytes datagram) const {
  static_assert(offsetof(DatagramHeader, serial) == 0 &&
                sizeof(DatagramHeader::serial) == crypto_stream_chacha20_NONCEBYTES);
  link::Key key;
  crypto_stream_chacha20(raw(key.data()), key.size(), raw(datagram.data()), raw(key_.data()));
  return key;
}

}  // namespace sluice
