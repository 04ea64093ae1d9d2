#include "files/play/handles.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace files {
namespace {

const MPI_Datatype kBasics[] = {MPI_BYTE,  MPI_CHAR,   MPI_WCHAR,           MPI_SHORT,
                                MPI_INT,   MPI_LONG,   MPI_UNSIGNED_LONG,   MPI_LONG_LONG,
                                MPI_FLOAT, MPI_DOUBLE, MPI_C_DOUBLE_COMPLEX};

bool is_predefined(MPI_Datatype handle) {
  return handle == MPI_SHORT_INT || handle == MPI_DOUBLE_INT ||
         std::ranges::find(kBasics, handle) != std::end(kBasics);
}

// A list of numbers as an argument of whichever width the function takes. It is never null.
class Array {
 public:
  explicit Array(const Ints& values)
      : ints_(values.begin(), values.end()), longs_(values.begin(), values.end()) {
    ints_.push_back(0);
    longs_.push_back(0);
    long_longs_.assign(longs_.begin(), longs_.end());
  }
  operator const int*() const { return ints_.data(); }
  operator const long*() const { return longs_.data(); }
  operator const long long*() const { return long_longs_.data(); }

 private:
  std::vector<int> ints_;
  std::vector<long> longs_;
  std::vector<long long> long_longs_;
};

Array column(const Type& type, auto field) {
  Ints values;
  for (const Dimension& dimension : type.dimensions)
    values.push_back(std::invoke(field, dimension));
  return Array(values);
}

#if MPI_VERSION >= 4
#define CONSTRUCT(name, ...)                                      \
  (type.large_count_form ? MPI_Type_##name##_c(__VA_ARGS__, made) \
                         : MPI_Type_##name(__VA_ARGS__, made))
#else
#define CONSTRUCT(name, ...) MPI_Type_##name(__VA_ARGS__, made)
#endif

int construct_array(const Type& type, MPI_Datatype part, MPI_Datatype* made) {
  const int rank = type.dimensions.size();
  const int order = type.fortran_order ? MPI_ORDER_FORTRAN : MPI_ORDER_C;
  const Array sizes = column(type, &Dimension::size);
  if (type.constructor == Constructor::kSubarray) {
    return CONSTRUCT(create_subarray, rank, sizes, column(type, &Dimension::subsize),
                     column(type, &Dimension::start), order, part);
  }
  int processes = 1;
  for (const Dimension& dimension : type.dimensions) processes *= dimension.processes;
  const Array distributions = column(type, [](const Dimension& dimension) {
    const int names[] = {MPI_DISTRIBUTE_NONE, MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC};
    return names[static_cast<int>(dimension.distribution)];
  });
  const Array blocks = column(type, [](const Dimension& dimension) {
    return dimension.block ? dimension.block : MPI_DISTRIBUTE_DFLT_DARG;
  });
  return CONSTRUCT(create_darray, processes, type.process, rank, sizes, distributions, blocks,
                   column(type, &Dimension::processes), order, part);
}

int construct(const Type& type, const std::vector<MPI_Datatype>& parts, MPI_Datatype* made) {
  using enum Constructor;
  const MPI_Datatype part = parts[0];
  const int blocks = type.displacements.size();
  const Array lengths(type.lengths), displacements(type.displacements);
  switch (type.constructor) {
    case kContiguous:
      return CONSTRUCT(contiguous, type.count, part);
    case kVector:
      return CONSTRUCT(vector, type.count, type.length, type.stride, part);
    case kHvector:
      return CONSTRUCT(create_hvector, type.count, type.length, type.stride, part);
    case kIndexed:
      return CONSTRUCT(indexed, blocks, lengths, displacements, part);
    case kHindexed:
      return CONSTRUCT(create_hindexed, blocks, lengths, displacements, part);
    case kIndexedBlock:
      return CONSTRUCT(create_indexed_block, blocks, type.length, displacements, part);
    case kHindexedBlock:
      return CONSTRUCT(create_hindexed_block, blocks, type.length, displacements, part);
    case kStruct:
      return CONSTRUCT(create_struct, blocks, lengths, displacements, parts.data());
    case kResized:
      return CONSTRUCT(create_resized, part, type.lower, type.extent);
    case kDup:
      return MPI_Type_dup(part, made);
    default:
      return construct_array(type, part, made);
  }
}

MPI_Datatype build(const Type& type) {
  if (type.constructor == Constructor::kBasic) return kBasics[static_cast<int>(type.basic)];
  if (type.is_predefined_pair) return type.basic == Basic::kShort ? MPI_SHORT_INT : MPI_DOUBLE_INT;
  std::vector<MPI_Datatype> parts;
  parts.reserve(type.parts.size());
  for (const TypePtr& part : type.parts) parts.push_back(build(*part));
  MPI_Datatype made = MPI_DATATYPE_NULL;
  expect_success(construct(type, parts, &made));
  for (MPI_Datatype part : parts) Datatype::release(part);
  return made;
}

}  // namespace

void expect_success(int code) {
  if (code == MPI_SUCCESS) return;
  char text[MPI_MAX_ERROR_STRING] = "";
  int length = 0;
  MPI_Error_string(code, text, &length);
  throw Disagreement(std::string("the call failed: ") + text);
}

void expect_equal(const char* what, Int got, Int expected) {
  if (got == expected) return;
  throw Disagreement(std::string(what) + " is " + std::to_string(got) + ", and should be " +
                     std::to_string(expected));
}

Datatype::Datatype(const Type& type) : handle_(build(type)) {
  if (!is_predefined(handle_)) expect_success(MPI_Type_commit(&handle_));
}

Datatype::Datatype(const Type& type, Int count, const void* address) {
  const Datatype item(type);
  const int length = count;
  MPI_Aint displacement = 0;
  expect_success(MPI_Get_address(address, &displacement));
  expect_success(MPI_Type_create_hindexed(1, &length, &displacement, item, &handle_));
  expect_success(MPI_Type_commit(&handle_));
}

void Datatype::release(MPI_Datatype handle) {
  if (!is_predefined(handle)) MPI_Type_free(&handle);
}

Info::Info(const Hints& hints) {
  if (hints.empty()) return;
  expect_success(MPI_Info_create(&handle_));
  for (const auto& [key, value] : hints)
    expect_success(MPI_Info_set(handle_, key.c_str(), value.c_str()));
}

Info::~Info() {
  if (handle_ != MPI_INFO_NULL) MPI_Info_free(&handle_);
}

}  // namespace files
