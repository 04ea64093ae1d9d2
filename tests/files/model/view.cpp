#include "files/model/view.h"

#include <algorithm>

namespace files {

bool intersect(const Spans& a, const Spans& b) {
  for (auto i = a.begin(), j = b.begin(); i != a.end() && j != b.end();) {
    if (i->end() <= j->offset) {
      ++i;
    } else if (j->end() <= i->offset) {
      ++j;
    } else {
      return true;
    }
  }
  return false;
}

bool is_legal_file_type(const Type& type, Representation representation, bool read_only) {
  const Layout& layout = type.layout(representation);
  if (layout.extent() <= 0) return layout.size == 0 && layout.extent() == 0;
  Int end = 0, last_element = 0;
  for (Int tile : {0, 1}) {
    for (const Run& run : layout.runs) {
      const Int offset = tile * layout.extent() + run.offset;
      const Int size = size_of(run.basic, representation);
      const bool repeats = offset == last_element && offset + size == end;
      if (offset < end && !(read_only && repeats)) return false;
      end = offset + run.count * size;
      last_element = end - size;
    }
  }
  return true;
}

Spans View::spans(Int offset, Int size) const {
  Spans result;
  if (size == 0) return result;
  const Layout& layout = tile();
  const Representation sizes = representation();
  Int skip = offset * etype_size() % layout.size;
  for (Int index = offset * etype_size() / layout.size; size > 0; ++index) {
    for (const Run& run : layout.runs) {
      const Int run_size = run.count * size_of(run.basic, sizes);
      const Int skipped = std::min(skip, run_size);
      const Span span{displacement + index * layout.extent() + run.offset + skipped,
                      std::min(run_size - skipped, size)};
      skip -= skipped;
      size -= span.size;
      if (span.size == 0) continue;
      if (!result.empty() && result.back().end() == span.offset) {
        result.back().size += span.size;
      } else {
        result.push_back(span);
      }
    }
  }
  return result;
}

Int View::first_offset_from(Int byte) const {
  const Int tiles_before = (byte - displacement - tile().true_upper) / tile().extent();
  Int low = std::max<Int>(0, tiles_before) * (tile().size / etype_size());
  Int high = low + 3 * (tile().size / etype_size());
  while (low < high) {
    const Int middle = (low + high) / 2;
    if (byte_offset(middle) < byte) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

std::string View::text() const {
  return std::to_string(displacement) + ", etype " + etype->text() + ", file type " +
         file_type->text() + ", " + representation_name;
}

}  // namespace files
