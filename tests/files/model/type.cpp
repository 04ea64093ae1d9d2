#include "files/model/type.h"

#include <algorithm>

namespace files {
namespace {

struct BasicFacts {
  const char* name;
  Int native_size, alignment, external32_size;
};

const BasicFacts& facts_of(Basic basic) {
  static constexpr BasicFacts kFacts[] = {
      {"byte", 1, 1, 1},  {"char", 1, 1, 1},   {"wchar", 4, 4, 2},           {"short", 2, 2, 2},
      {"int", 4, 4, 4},   {"long", 8, 8, 4},   {"unsigned_long", 8, 8, 4},   {"long_long", 8, 8, 8},
      {"float", 4, 4, 4}, {"double", 8, 8, 8}, {"double_complex", 16, 8, 16}};
  static_assert(sizeof(long) == 8);
  return kFacts[static_cast<int>(basic)];
}

// Copies of a part, each one extent after the last.
struct Block {
  const Layout* part;
  Int offset, length;
};

class Range {
 public:
  void include(Int lower, Int upper) {
    lower_ = std::min(lower_.value_or(lower), lower);
    upper_ = std::max(upper_.value_or(upper), upper);
  }
  bool empty() const { return !lower_; }
  Int lower() const { return lower_.value_or(0); }
  Int upper() const { return upper_.value_or(0); }
  Int padded_upper(Int alignment) const {
    return lower() + (upper() - lower() + alignment - 1) / alignment * alignment;
  }

 private:
  std::optional<Int> lower_, upper_;
};

bool owns(const Dimension& dimension, Int coordinate, Int index) {
  if (dimension.distribution == Distribution::kNone) return true;
  Int block = dimension.block;
  if (block == 0 && dimension.distribution == Distribution::kCyclic) block = 1;
  if (block == 0) block = (dimension.size + dimension.processes - 1) / dimension.processes;
  return index / block % dimension.processes == coordinate;
}

// The positions in the whole array of the cells that a subarray or a distributed array selects.
Ints selected_cells(const Type& type) {
  const size_t rank = type.dimensions.size();
  Ints coordinates(rank);  // the grid of processes is in C's order, whatever the array's is
  for (Int rest = type.process, d = rank - 1; d >= 0; --d) {
    coordinates[d] = rest % type.dimensions[d].processes;
    rest /= type.dimensions[d].processes;
  }
  Ints cells{0};
  for (size_t step = 0; step < rank; ++step) {
    const size_t d = type.fortran_order ? rank - 1 - step : step;
    const Dimension& dimension = type.dimensions[d];
    Ints finer;
    for (Int cell : cells) {
      for (Int i = 0; i < dimension.size; ++i) {
        if (type.constructor == Constructor::kDarray
                ? owns(dimension, coordinates[d], i)
                : i >= dimension.start && i < dimension.start + dimension.subsize) {
          finer.push_back(cell * dimension.size + i);
        }
      }
    }
    cells = std::move(finer);
  }
  return cells;
}

std::vector<Block> blocks_of(const Type& type, Representation representation) {
  using enum Constructor;
  const Constructor how = type.constructor;
  std::vector<Block> blocks;
  if (how == kStruct) {
    for (size_t i = 0; i < type.parts.size(); ++i) {
      blocks.push_back(
          {&type.parts[i]->layout(representation), type.displacements[i], type.lengths[i]});
    }
    return blocks;
  }
  const Layout* part = &type.parts[0]->layout(representation);
  const Int unit =
      how == kHvector || how == kHindexed || how == kHindexedBlock ? 1 : part->extent();
  if (how == kContiguous) return {{part, 0, type.count}};
  if (how == kResized || how == kDup) return {{part, 0, 1}};
  if (how == kVector || how == kHvector) {
    for (Int i = 0; i < type.count; ++i)
      blocks.push_back({part, i * type.stride * unit, type.length});
  } else if (how == kSubarray || how == kDarray) {
    for (Int cell : selected_cells(type)) blocks.push_back({part, cell * unit, 1});
  } else {
    for (size_t i = 0; i < type.displacements.size(); ++i) {
      const Int length = how == kIndexed || how == kHindexed ? type.lengths[i] : type.length;
      blocks.push_back({part, type.displacements[i] * unit, length});
    }
  }
  return blocks;
}

void append(Layout& layout, Run run, Representation representation) {
  const Int size = size_of(run.basic, representation);
  layout.size += run.count * size;
  layout.elements += run.count;
  if (!layout.runs.empty()) {
    Run& last = layout.runs.back();
    if (last.basic == run.basic && last.offset + last.count * size == run.offset) {
      last.count += run.count;
      return;
    }
  }
  layout.runs.push_back(run);
}

Layout basic_layout(Basic basic, Representation representation) {
  Layout layout;
  append(layout, {0, 1, basic}, representation);
  layout.upper = layout.true_upper = layout.size;
  if (representation == Representation::kNative) layout.alignment = facts_of(basic).alignment;
  return layout;
}

void set_bounds(Layout& layout, Int lower, Int extent) {
  layout.lower = lower;
  layout.upper = lower + extent;
  layout.has_markers = true;
  layout.bounds_are_disputed = false;
}

Layout derived_layout(const Type& type, Representation representation) {
  Layout layout;
  Range data, markers, parts;
  for (const auto& [part, offset, length] : blocks_of(type, representation)) {
    for (Int i = 0; i < length; ++i) {
      const Int at = offset + i * part->extent();
      for (Run run : part->runs)
        append(layout, {at + run.offset, run.count, run.basic}, representation);
      if (part->size > 0) data.include(at + part->true_lower, at + part->true_upper);
      if (part->has_markers) markers.include(at + part->lower, at + part->upper);
      parts.include(at + part->lower, at + part->upper);
      layout.alignment = std::max(layout.alignment, part->alignment);
      layout.bounds_are_disputed |= part->size == 0 || part->extent() < 0;
    }
  }
  layout.true_lower = data.lower();
  layout.true_upper = data.upper();
  layout.has_markers = !markers.empty();
  layout.lower = layout.has_markers ? markers.lower() : data.lower();
  layout.upper = layout.has_markers ? markers.upper() : data.padded_upper(layout.alignment);
  const Int padding = type.constructor == Constructor::kStruct ? layout.alignment : 1;
  layout.bounds_are_disputed |=
      layout.lower != parts.lower() || layout.upper != parts.padded_upper(padding);

  if (type.constructor == Constructor::kResized) set_bounds(layout, type.lower, type.extent);
  if (!type.dimensions.empty()) {
    Int extent = type.parts[0]->layout(representation).extent();
    for (const Dimension& dimension : type.dimensions) extent *= dimension.size;
    set_bounds(layout, 0, extent);
  }
  return layout;
}

std::string list(const Ints& numbers) {
  std::string text;
  for (Int number : numbers) text += (text.empty() ? "" : ",") + std::to_string(number);
  return "[" + text + "], ";
}

std::string numbers(const Ints& values) {
  std::string text;
  for (Int value : values) text += std::to_string(value) + ", ";
  return text;
}

std::string array_text(const Type& type) {
  using std::to_string;
  const bool distributed = type.constructor == Constructor::kDarray;
  std::string text = distributed ? "process " + to_string(type.process) + ", " : "";
  for (const Dimension& d : type.dimensions) {
    static constexpr const char* kNames[] = {"none", "block", "cyclic"};
    text += distributed ? to_string(d.size) + " " + kNames[static_cast<int>(d.distribution)] + "(" +
                              (d.block ? to_string(d.block) : "default") + ") over " +
                              to_string(d.processes) + ", "
                        : to_string(d.subsize) + " of " + to_string(d.size) + " from " +
                              to_string(d.start) + ", ";
  }
  return text + (type.fortran_order ? "Fortran, " : "C, ");
}

std::string arguments_text(const Type& type) {
  using enum Constructor;
  switch (type.constructor) {
    case kContiguous:
      return numbers({type.count});
    case kVector:
    case kHvector:
      return numbers({type.count, type.length, type.stride});
    case kIndexed:
    case kHindexed:
    case kStruct:
      return list(type.lengths) + list(type.displacements);
    case kIndexedBlock:
    case kHindexedBlock:
      return numbers({type.length}) + list(type.displacements);
    case kSubarray:
    case kDarray:
      return array_text(type);
    case kResized:
      return numbers({type.lower, type.extent});
    default:
      return "";
  }
}

}  // namespace

Int size_of(Basic basic, Representation representation) {
  const BasicFacts& facts = facts_of(basic);
  return representation == Representation::kNative ? facts.native_size : facts.external32_size;
}

const Layout& Type::layout(Representation representation) const {
  std::optional<Layout>& known = known_layouts[static_cast<int>(representation)];
  if (!known) {
    known = constructor == Constructor::kBasic ? basic_layout(basic, representation)
                                               : derived_layout(*this, representation);
  }
  return *known;
}

std::string Type::text() const {
  static constexpr const char* kNames[] = {
      "",        "contiguous", "vector",        "hvector",
      "indexed", "hindexed",   "indexed_block", "hindexed_block",
      "struct",  "subarray",   "darray",        "resized",
      "dup"};
  if (constructor == Constructor::kBasic) return facts_of(basic).name;
  if (is_predefined_pair) return facts_of(basic).name + std::string("_int");
  std::string result = kNames[static_cast<int>(constructor)];
  result += (large_count_form ? "_c(" : "(") + arguments_text(*this);
  for (size_t i = 0; i < parts.size(); ++i) result += (i ? ", " : "") + parts[i]->text();
  return result + ")";
}

TypePtr share(Type type) { return std::make_shared<const Type>(std::move(type)); }

TypePtr basic_type(Basic basic) { return share({.basic = basic}); }

TypePtr pair_with_int(Basic first) {
  return share({.constructor = Constructor::kStruct,
                .basic = first,
                .parts = {basic_type(first), basic_type(Basic::kInt)},
                .lengths = {1, 1},
                .displacements = {0, std::max<Int>(facts_of(first).native_size, 4)},
                .is_predefined_pair = true});
}

TypePtr contiguous(Int count, TypePtr part) {
  return share(
      {.constructor = Constructor::kContiguous, .parts = {std::move(part)}, .count = count});
}

TypePtr resized(TypePtr part, Int lower, Int extent) {
  return share({.constructor = Constructor::kResized,
                .parts = {std::move(part)},
                .lower = lower,
                .extent = extent});
}

}  // namespace files
