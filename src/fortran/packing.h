// A call without an interface, as under mpif.h, gets only an address. For a section, gfortran may
// have its library pack a copy before the call, and unpack it afterwards. Those two steps come
// through here (see packing_stubs.ld, exports.map and rebinding.cpp), which mends two faults:
//
// - gfortran 12's library packs the wrong elements of a pointer to a component.
// - The copy is freed once it is unpacked, even if a request still uses it. That now ends the job.
#pragma once

#include "fortran/descriptor.h"

namespace sluice::fortran {

// The call `name` has made a request that uses the buffer.
void watch_if_packed(const void* buffer, const char* name, mpi::RequestIdentity request);

// gfortran's two functions, under names that libgfortran cannot take.
#pragma GCC visibility push(default)
extern "C" {
void* MPII_Fortran_pack(const Descriptor* array);
void MPII_Fortran_unpack(const Descriptor* array, const void* copy);
}
#pragma GCC visibility pop

}  // namespace sluice::fortran
