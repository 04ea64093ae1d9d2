// A stretch of a buffer's stream of bytes.
#pragma once

#include <algorithm>

#include "protocol/rank/base/buffer.h"

namespace sluice::collective {

class View {
 public:
  View() = default;
  View(const Buffer& whole) : base_(whole.base), layout_(whole.layout), bytes_(whole.bytes) {}
  View(const std::byte* data, std::uint64_t bytes)
      : base_(const_cast<std::byte*>(data)), bytes_(bytes) {}

  std::uint64_t bytes() const { return bytes_; }
  bool is_contiguous() const { return layout_ == nullptr; }
  std::byte* data() const { return base_ + offset_; }  // if it is contiguous

  View part(std::uint64_t offset, std::uint64_t bytes) const {
    View part = *this;
    part.offset_ += offset;
    part.bytes_ = bytes;
    return part;
  }
  // The same, but cut short at this view's end.
  View part_up_to(std::uint64_t offset, std::uint64_t most) const {
    return part(offset, std::min(most, bytes_ - offset));
  }

  void read(std::byte* out) const { whole().read(offset_, {out, bytes_}); }
  void write(const std::byte* in) const { whole().write(offset_, {in, bytes_}); }

  // The bytes in one piece: where they are, or else packed into `spare`.
  const std::byte* packed(std::byte* spare) const {
    if (is_contiguous()) return data();
    read(spare);
    return spare;
  }

  bool is_same_as(const View& other) const {
    if (bytes_ != other.bytes_ || layout_ != other.layout_) return false;
    return is_contiguous() ? data() == other.data()
                           : base_ == other.base_ && offset_ == other.offset_;
  }

 private:
  Buffer whole() const { return {base_, offset_ + bytes_, layout_}; }

  std::byte* base_ = nullptr;
  const Layout* layout_ = nullptr;
  std::uint64_t offset_ = 0;
  std::uint64_t bytes_ = 0;
};

// The views have the same length. Unless both are contiguous, they hold either the same bytes or
// different ones.
void copy(const View& from, const View& to);

// Presents a view to the endpoint, whose buffers always begin at the start of their stream.
class ViewAsBuffer final : Layout {
 public:
  explicit ViewAsBuffer(const View& view) : view_(view) {}

  Buffer buffer() const {
    if (view_.is_contiguous()) return {view_.data(), view_.bytes()};
    return {nullptr, view_.bytes(), this};
  }

 private:
  void gather(const std::byte*, std::uint64_t offset, Bytes out) const override {
    view_.part(offset, out.size()).read(out.data());
  }
  void scatter(std::byte*, std::uint64_t offset, ConstBytes in) const override {
    view_.part(offset, in.size()).write(in.data());
  }

  View view_;
};

}  // namespace sluice::collective
