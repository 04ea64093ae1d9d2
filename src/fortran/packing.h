// A call without an interface, as under mpif.h, gets only an address. For a section, gfortran may
// have its library pack a copy before the call, and unpack it afterwards. Those two steps come
// through here (see packing_stubs.ld, exports.map and rebinding.cpp), to be checked:
//
// - gfortran's library packs the wrong elements of a pointer to a component. That ends the job.
// - The copy is freed once it is unpacked, even if a request still uses it. That ends the job.
// - It copies even a(i:i, j:j), which code that packs in line passes as it is. That is left out.
// - An unchanged copy is written back even into a constant, which would crash. That is left out.
#pragma once

#include <initializer_list>

#include "fortran/descriptor.h"

namespace sluice::fortran {

// A pointer to a component of a derived type looks like a polymorphic array, which gfortran passes
// rightly to the program's own procedures. So it is let through, and a call of MPI asks here
// whether a buffer is such an array, packed since the last call that asked.
bool was_packed_in_doubt(std::initializer_list<const void*> buffers);

// For a call with descriptors, which show the truth.
void forget_doubts();

// gfortran's two functions, under names that libgfortran cannot take.
#pragma GCC visibility push(default)
extern "C" {
void* MPII_Fortran_pack(const Descriptor* array);
void MPII_Fortran_unpack(const Descriptor* array, const void* copy);
}
#pragma GCC visibility pop

}  // namespace sluice::fortran
