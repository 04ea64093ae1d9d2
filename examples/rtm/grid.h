// The vertical slice of earth that is imaged. Everything is stored column by column.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace rtm {

inline constexpr int kColumns = 640;
inline constexpr int kRows = 320;
inline constexpr float kCellMetres = 10;

// This many cells along each edge absorb the waves, and are not part of the image.
inline constexpr int kBorder = 32;
inline constexpr int kImageRows = kRows - 2 * kBorder;

// Ranks own whole tiles, and send their results one tile, or 8 KiB, at a time.
inline constexpr int kTileColumns = 8;
inline constexpr int kTiles = kColumns / kTileColumns;
inline constexpr int kTileCells = kTileColumns * kImageRows;

// The columns [begin, end).
struct Strip {
  int begin = 0;
  int end = 0;

  // One of `parts` nearly equal strips.
  static Strip share(int part, int parts) {
    return {part * kTiles / parts * kTileColumns, (part + 1) * kTiles / parts * kTileColumns};
  }
  [[nodiscard]] int width() const { return end - begin; }
  [[nodiscard]] bool contains(int x) const { return begin <= x && x < end; }
};

inline constexpr Strip kWholeWidth{0, kColumns};

// A value for each cell of a strip: field[x][z], with x counted across the whole grid.
template <typename Value>
class Field {
 public:
  Field(Strip strip, int rows)
      : strip_(strip), rows_(rows), cells_(static_cast<std::size_t>(strip.width()) * rows) {}

  Value* operator[](int x) { return cells_.data() + (x - strip_.begin) * rows_; }
  const Value* operator[](int x) const { return cells_.data() + (x - strip_.begin) * rows_; }

  [[nodiscard]] Strip strip() const { return strip_; }
  [[nodiscard]] std::span<Value> cells() { return cells_; }
  [[nodiscard]] std::span<const Value> cells() const { return cells_; }

 private:
  Strip strip_;
  std::ptrdiff_t rows_;
  std::vector<Value> cells_;
};

}  // namespace rtm
