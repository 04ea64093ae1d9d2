// The datatypes for Fortran's selected_int_kind and selected_real_kind. Like the compiler, these
// functions choose the smallest type that has the decimal digits and exponent range asked for.
#include <limits>
#include <map>
#include <mutex>

#include "mpi/entry.h"
#include "mpi/objects/datatype/datatype.h"

namespace sluice::mpi {
namespace {

struct Kind {
  int digits;
  int range;
  MPI_Datatype type;
};

constexpr int kLongDigits = std::numeric_limits<long double>::digits10;
constexpr int kLongRange = -std::numeric_limits<long double>::min_exponent10;

constexpr Kind kIntegers[] = {
    {0, 2, MPI_INTEGER1}, {0, 4, MPI_INTEGER2}, {0, 9, MPI_INTEGER4}, {0, 18, MPI_INTEGER8}};
constexpr Kind kReals[] = {{6, 37, MPI_REAL4},
                           {15, 307, MPI_REAL8},
                           {kLongDigits, kLongRange, MPI_LONG_DOUBLE},
                           {33, 4931, MPI_REAL16}};
constexpr Kind kComplexNumbers[] = {{6, 37, MPI_COMPLEX8},
                                    {15, 307, MPI_COMPLEX16},
                                    {kLongDigits, kLongRange, MPI_C_LONG_DOUBLE_COMPLEX},
                                    {33, 4931, MPI_COMPLEX32}};

// MPI counts these datatypes as predefined, so programs never free them. Asking again must
// therefore give the same one.
MPI_Datatype the_one_for(int combiner, const std::vector<int>& arguments, MPI_Datatype same_as) {
  static std::mutex mutex;
  static auto& made = *new std::map<std::pair<int, std::vector<int>>, Datatype*>;
  const std::lock_guard lock(mutex);
  Datatype*& type = made[{combiner, arguments}];
  if (!type) {
    type = &Datatype::create_permanent(Datatype::from(same_as).shape(),
                                       TypeRecipe{combiner, arguments, {}, {}});
    type->commit();
  }
  return type->handle();
}

// MPI_UNDEFINED, which is negative, asks for nothing.
int select_kind(const char* function, int combiner, std::span<const Kind> kinds, int digits,
                int range, MPI_Datatype* result) {
  return enter(function, [&] {
    required(result, "new datatype");
    if (digits == MPI_UNDEFINED && range == MPI_UNDEFINED) {
      fail(MPI_ERR_ARG, "neither a precision nor a range is given");
    }
    for (const Kind& kind : kinds) {
      if (kind.digits < digits || kind.range < range) continue;
      const bool has_digits = combiner != MPI_COMBINER_F90_INTEGER;
      *result = the_one_for(combiner, has_digits ? std::vector{digits, range} : std::vector{range},
                            kind.type);
      return;
    }
    fail(MPI_ERR_ARG, "no datatype has so great a precision or range");
  });
}

}  // namespace

SLUICE_MPI(Type_create_f90_integer)(int range, MPI_Datatype* result) {
  return select_kind(__func__, MPI_COMBINER_F90_INTEGER, kIntegers, MPI_UNDEFINED, range, result);
}

SLUICE_MPI(Type_create_f90_real)(int digits, int range, MPI_Datatype* result) {
  return select_kind(__func__, MPI_COMBINER_F90_REAL, kReals, digits, range, result);
}

SLUICE_MPI(Type_create_f90_complex)(int digits, int range, MPI_Datatype* result) {
  return select_kind(__func__, MPI_COMBINER_F90_COMPLEX, kComplexNumbers, digits, range, result);
}

}  // namespace sluice::mpi
