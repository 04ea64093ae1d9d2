// A program's memory, seen as the stream of bytes that a message carries.
#pragma once

#include <cstring>

#include "base/types.h"

namespace sluice {

// A scattered datatype. Pieces are copied at any offset, so no message needs a packed copy.
class Layout {
 public:
  virtual ~Layout() = default;
  virtual void gather(const std::byte* base, std::uint64_t offset, Bytes out) const = 0;
  virtual void scatter(std::byte* base, std::uint64_t offset, ConstBytes in) const = 0;
};

struct Buffer {
  std::byte* base = nullptr;       // a send never writes through it
  std::uint64_t bytes = 0;         // length of the stream
  const Layout* layout = nullptr;  // null: contiguous

  void read(std::uint64_t offset, Bytes out) const {
    if (out.empty()) return;
    if (layout) return layout->gather(base, offset, out);
    std::memcpy(out.data(), base + offset, out.size());
  }
  void write(std::uint64_t offset, ConstBytes in) const {
    if (in.empty()) return;
    if (layout) return layout->scatter(base, offset, in);
    std::memcpy(base + offset, in.data(), in.size());
  }
};

}  // namespace sluice
