#include "protocol/rank/shortcut/fragments.h"

#include <algorithm>
#include <limits>

#include "protocol/common/encoding.h"

namespace sluice {

static_assert(offsetof(FragmentHeader, zero) == offsetof(DatagramHeader, serial));
static_assert(kLongestDatagram <= std::numeric_limits<std::uint16_t>::max());

void cut_into_fragments(RankId source, ConstBytes datagram, std::vector<std::byte>& train) {
  SLUICE_CHECK(datagram.size() <= kLongestDatagram);
  constexpr std::size_t kStride = kFragmentBytes - sizeof(FragmentHeader);
  train.clear();
  for (std::size_t offset = 0; offset < datagram.size(); offset += kStride) {
    const FragmentHeader header{.source = source,
                                .offset = static_cast<std::uint16_t>(offset),
                                .datagram_bytes = static_cast<std::uint16_t>(datagram.size())};
    for (const ConstBytes part :
         {ConstBytes(std::as_bytes(std::span(&header, 1))),
          datagram.subspan(offset, std::min(kStride, datagram.size() - offset))}) {
      train.insert(train.end(), part.begin(), part.end());
    }
  }
}

std::optional<ConstBytes> FragmentJoiner::take(ConstBytes received) {
  if (received.size() < sizeof(FragmentHeader)) return std::nullopt;
  ConstBytes part = received;
  const auto header = take_value<FragmentHeader>(part);
  if (header.zero != 0) return received;
  if (header.datagram_bytes > kLongestDatagram ||
      header.offset + part.size() > header.datagram_bytes) {
    return std::nullopt;
  }

  auto datagram = std::ranges::find(unfinished_, header.source, &Unfinished::source);
  if (header.offset == 0) {
    if (datagram != unfinished_.end()) unfinished_.erase(datagram);
    if (unfinished_.size() == kMostUnfinished) unfinished_.erase(unfinished_.begin());
    datagram = unfinished_.insert(unfinished_.end(), {header.source, header.datagram_bytes, {}});
    datagram->bytes.reserve(header.datagram_bytes);
  } else if (datagram == unfinished_.end() || header.offset != datagram->bytes.size() ||
             header.datagram_bytes != datagram->datagram_bytes) {
    return std::nullopt;
  }
  datagram->bytes.insert(datagram->bytes.end(), part.begin(), part.end());
  if (datagram->bytes.size() < datagram->datagram_bytes) return std::nullopt;
  finished_ = std::move(datagram->bytes);
  unfinished_.erase(datagram);
  return finished_;
}

}  // namespace sluice
