#include "files/model/contents.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace files {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr Int kGuardBytes = 32;
constexpr Representation kNative = Representation::kNative;

// Calls `visit` with each run of a buffer, whose offset is then an index into its bytes.
void for_each_run(const Buffer& buffer, auto visit) {
  const Layout& layout = buffer.type->in_memory();
  for (Int item = 0; item < buffer.count; ++item) {
    for (const Run& run : layout.runs) {
      visit(Run{buffer.origin + item * layout.extent() + run.offset, run.count, run.basic});
    }
  }
}

// Reverses the bytes of each number, of which a complex element has two. A long or a wchar_t loses
// its upper half.
void swap_element(Basic basic, const std::uint8_t* from, std::uint8_t* to) {
  const Int size = size_of(basic, Representation::kExternal32);
  const Int number = basic == Basic::kDoubleComplex ? size / 2 : size;
  for (Int at = 0; at < size; at += number)
    std::reverse_copy(from + at, from + at + number, to + at);
}

void fill_upper_half(Basic basic, std::uint8_t* element) {
  const Int kept = size_of(basic, Representation::kExternal32);
  const bool negative = basic == Basic::kLong && element[kept - 1] >= 0x80;
  std::fill(element + kept, element + size_of(basic, kNative), negative ? 0xff : 0);
}

}  // namespace

void Contents::write(const Spans& spans, const Bytes& data) {
  const std::uint8_t* from = data.data();
  for (const Span& span : spans) {
    resize(std::max(size(), span.end()));
    std::memcpy(&bytes_[span.offset], from, span.size);
    from += span.size;
  }
}

Bytes Contents::read(const Spans& spans) const {
  Bytes data;
  Int position = 0;
  for (const Span& span : spans) {
    if (span.offset >= size()) break;
    data.resize(position);
    data.insert(data.end(), bytes_.begin() + span.offset,
                bytes_.begin() + std::min(span.end(), size()));
    position += span.size;
  }
  return data;
}

Buffer::Buffer(TypePtr item_type, Int items) : type(std::move(item_type)), count(items) {
  const Layout& layout = type->in_memory();
  const Int last = std::max<Int>(count - 1, 0) * layout.extent();
  origin = kGuardBytes - std::min<Int>(0, layout.true_lower + std::min<Int>(0, last));
  origin += -origin & 15;
  room = origin + std::max<Int>(0, layout.true_upper + std::max<Int>(0, last)) + kGuardBytes;
}

bool Buffer::overlaps_itself() const {
  Spans places = places_of(0, elements());
  std::ranges::sort(places, {}, &Span::offset);
  return std::ranges::adjacent_find(places, [](Span a, Span b) { return a.end() > b.offset; }) !=
         places.end();
}

void Buffer::narrow_values() {
  for_each_run(*this, [&](Run run) {
    const Int size = size_of(run.basic, kNative);
    for (Int i = 0; i < run.count; ++i) fill_upper_half(run.basic, &bytes[run.offset + i * size]);
  });
}

Bytes Buffer::pack(Representation representation) const {
  Bytes data(size_in(representation));
  std::uint8_t* to = data.data();
  for_each_run(*this, [&](Run run) {
    const Int size = size_of(run.basic, kNative), packed = size_of(run.basic, representation);
    if (representation == kNative) {
      std::memcpy(to, &bytes[run.offset], run.count * size);
    } else {
      for (Int i = 0; i < run.count; ++i)
        swap_element(run.basic, &bytes[run.offset + i * size], to + i * packed);
    }
    to += run.count * packed;
  });
  return data;
}

void Buffer::unpack(const Bytes& data, Representation representation) {
  Int at = 0;
  for_each_run(*this, [&](Run run) {
    const Int size = size_of(run.basic, kNative), packed = size_of(run.basic, representation);
    const Int whole = std::min(run.count, (std::ssize(data) - at) / packed);
    if (representation == kNative) {
      if (whole > 0) std::memcpy(&bytes[run.offset], &data[at], whole * size);
    } else {
      for (Int i = 0; i < whole; ++i) {
        swap_element(run.basic, &data[at + i * packed], &bytes[run.offset + i * size]);
        fill_upper_half(run.basic, &bytes[run.offset + i * size]);
      }
    }
    at += run.count * packed;
  });
}

Int Buffer::elements_within(Int size, Representation representation) const {
  Int whole = 0;
  for_each_run(*this, [&](Run run) {
    const Int packed = size_of(run.basic, representation);
    whole += std::clamp<Int>(size / packed, 0, run.count);
    size -= run.count * packed;
  });
  return whole;
}

Spans Buffer::places_of(Int first, Int last) const {
  Spans places;
  Int index = 0;
  for_each_run(*this, [&](Run run) {
    const Int size = size_of(run.basic, kNative);
    const Int from = std::max<Int>(first - index, 0), to = std::min(last - index, run.count);
    if (from < to) places.push_back({run.offset + from * size, (to - from) * size});
    index += run.count;
  });
  return places;
}

}  // namespace files
