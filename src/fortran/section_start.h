// gfortran 12 begins two kinds of section at the wrong place, and their descriptors do not show it.
// So compiling/redeclare.awk has the program tell us more, just before such a call.
//
// - In a section of a pointer, such as p(2:), it skips elements by their size, even if the pointer
//   is to a part of larger ones. The pointer's own descriptor gives the right place.
// - In a section of strings of deferred length it skips nothing, and we can only refuse the call.
//
// The program also tells us of a pointer of a derived type. If that is to a component, it would
// otherwise be taken for a polymorphic array, whose elements fill their spans.
#pragma once

#include "fortran/descriptor.h"

namespace sluice::fortran {

// Corrects the descriptor of this thread's call's first or second buffer, or else returns false.
[[nodiscard]] bool correct_start(int which, const Descriptor& array);

}  // namespace sluice::fortran
