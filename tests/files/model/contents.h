// What a file holds, and how data looks on its way between a buffer and a file.
#pragma once

#include <cstdint>
#include <vector>

#include "files/model/view.h"

namespace files {

using Bytes = std::vector<std::uint8_t>;

// Bytes that were never written are zero.
class Contents {
 public:
  explicit Contents(Bytes bytes = {}) : bytes_(std::move(bytes)) {}

  Int size() const { return bytes_.size(); }
  const Bytes& bytes() const { return bytes_; }
  void resize(Int size) { bytes_.resize(size); }
  void write(const Spans& spans, const Bytes& data);
  // The result ends with the last byte that lies before the end of the file.
  Bytes read(const Spans& spans) const;

 private:
  Bytes bytes_;
};

// `count` items of a type, with guard bytes before and after them.
struct Buffer {
  Buffer(TypePtr type, Int count);

  Int size_in(Representation representation) const {
    return count * type->layout(representation).size;
  }
  Int elements() const { return count * type->in_memory().elements; }
  bool overlaps_itself() const;

  // Gives every long and wchar_t a value that external32 can hold.
  void narrow_values();
  Bytes pack(Representation representation) const;
  // Stores the elements that are whole in `data`.
  void unpack(const Bytes& data, Representation representation);
  // How many elements are whole in the first `size` bytes of the packed form.
  Int elements_within(Int size, Representation representation) const;
  // Where in `bytes` the elements from `first` up to `last` lie.
  Spans places_of(Int first, Int last) const;

  TypePtr type;
  Int count;
  Int origin = 0;  // the index in `bytes` of the address that the call is given
  Int room = 0;    // the size that `bytes` must have
  Bytes bytes;
};

}  // namespace files
