// Datatypes as trees of constructor calls, and their type maps by the standard's definitions.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace files {

using Int = std::int64_t;
using Ints = std::vector<Int>;

enum class Representation { kNative, kExternal32 };

enum class Basic {
  kByte,
  kChar,
  kWchar,
  kShort,
  kInt,
  kLong,
  kUnsignedLong,
  kLongLong,
  kFloat,
  kDouble,
  kDoubleComplex
};

Int size_of(Basic basic, Representation representation);

// Neighbours in a type map that are of one basic type, and lie side by side.
struct Run {
  Int offset;
  Int count;
  Basic basic;
};

struct Layout {
  std::vector<Run> runs;  // in the order of the type map
  Int size = 0;
  Int elements = 0;
  Int lower = 0, upper = 0;
  Int true_lower = 0, true_upper = 0;
  Int alignment = 1;
  bool has_markers = false;  // its bounds were set, and do not follow from its data
  // Libraries derive bounds from those of a type's parts, and the standard from its type map. Where
  // the two differ, the tester sets the bounds itself.
  bool bounds_are_disputed = false;

  Int extent() const { return upper - lower; }
};

enum class Constructor {
  kBasic,
  kContiguous,
  kVector,
  kHvector,
  kIndexed,
  kHindexed,
  kIndexedBlock,
  kHindexedBlock,
  kStruct,
  kSubarray,
  kDarray,
  kResized,
  kDup
};

enum class Distribution { kNone, kBlock, kCyclic };

// One dimension of a subarray or a distributed array.
struct Dimension {
  Int size = 1;
  Int subsize = 1, start = 0;
  Distribution distribution = Distribution::kNone;
  Int block = 0;  // 0 is the default
  Int processes = 1;
};

struct Type;
using TypePtr = std::shared_ptr<const Type>;

// Each constructor uses the fields that correspond to its arguments.
struct Type {
  Constructor constructor = Constructor::kBasic;
  Basic basic = Basic::kByte;
  std::vector<TypePtr> parts;
  Int count = 0, length = 0, stride = 0;
  Ints lengths, displacements;
  std::vector<Dimension> dimensions;
  bool fortran_order = false;
  Int process = 0;
  Int lower = 0, extent = 0;
  bool large_count_form = false;
  bool is_predefined_pair = false;  // a struct that is MPI_SHORT_INT or MPI_DOUBLE_INT

  // In a file, a type is what the same calls would make on a machine with the file's sizes.
  const Layout& layout(Representation representation) const;
  const Layout& in_memory() const { return layout(Representation::kNative); }
  std::string text() const;

  mutable std::optional<Layout> known_layouts[2];
};

TypePtr share(Type type);
TypePtr basic_type(Basic basic);
TypePtr pair_with_int(Basic first);
TypePtr contiguous(Int count, TypePtr part);
TypePtr resized(TypePtr part, Int lower, Int extent);

}  // namespace files
