// Which bytes of a file a view shows.
#pragma once

#include <string>
#include <vector>

#include "files/model/type.h"

namespace files {

struct Span {
  Int offset, size;
  Int end() const { return offset + size; }
};
using Spans = std::vector<Span>;

// Both lists must be in ascending order.
bool intersect(const Spans& a, const Spans& b);

// Displacements may not be negative or decrease, and only a read-only file may show a byte twice.
bool is_legal_file_type(const Type& type, Representation representation, bool read_only);

struct View {
  Int displacement = 0;
  TypePtr etype = basic_type(Basic::kByte);
  TypePtr file_type = etype;
  std::string representation_name = "native";

  // The standard leaves "internal" to the library, and the model takes it for "native".
  Representation representation() const {
    return representation_name == "external32" ? Representation::kExternal32
                                               : Representation::kNative;
  }
  const Layout& tile() const { return file_type->layout(representation()); }
  Int etype_size() const { return etype->layout(representation()).size; }
  bool empty() const { return tile().size == 0; }

  // Where `size` bytes of data lie, beginning `offset` etypes into the view.
  Spans spans(Int offset, Int size) const;
  Int byte_offset(Int offset) const { return spans(offset, 1)[0].offset; }
  // The first etype that begins at or after a byte. For the file's size, that is the end of file.
  Int first_offset_from(Int byte) const;
  std::string text() const;
};

}  // namespace files
