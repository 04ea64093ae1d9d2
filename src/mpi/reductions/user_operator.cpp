#include "mpi/reductions/user_operator.h"

#include <algorithm>
#include <limits>

namespace sluice::mpi {

void UserFunction::operator()(const void* in, void* in_out, MPI_Count count,
                              const Datatype& type) const {
  MPI_Datatype handle = type.handle();
  if (const auto* large = std::get_if<MPI_User_function_c*>(&address)) {
    return (*large)(const_cast<void*>(in), in_out, &count, &handle);
  }
  if (const auto* own = std::get_if<WithState>(&address)) {
    return own->function(const_cast<void*>(in), in_out, count, handle, own->state.get());
  }
  MPI_User_function* const function = std::get<MPI_User_function*>(address);
  constexpr MPI_Count kMostAtOnce = std::numeric_limits<int>::max();
  for (MPI_Count first = 0; first < count; first += kMostAtOnce) {
    // The vector may be MPI_BOTTOM, to which nothing may be added while it is a pointer.
    const auto rest_of = [&](const void* vector) {
      return reinterpret_cast<void*>(reinterpret_cast<MPI_Aint>(vector) + first * type.extent());
    };
    int length = static_cast<int>(std::min(count - first, kMostAtOnce));
    if (cxx_caller) {
      cxx_caller(rest_of(in), rest_of(in_out), length, handle, function);
    } else {
      function(rest_of(in), rest_of(in_out), &length, &handle);
    }
  }
}

}  // namespace sluice::mpi
