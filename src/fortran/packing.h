// A call without an interface, as under mpif.h, gets only an address. For a section, gfortran has
// its library pack a copy before the call, and unpack it afterwards. In a program that is linked
// with this library, those two steps come through here (see packing_stubs.ld and exports.map),
// which mends two faults:
//
// - gfortran 12's library packs the wrong elements of a pointer to a component.
// - The copy is freed once it is unpacked, even if a request still uses it. That now ends the job.
#pragma once

#include <mpi.h>

#include <initializer_list>

namespace sluice::fortran {

// For each call that makes a request, when the C function has returned `code`, which is passed on.
// A buffer that the request does not touch may be given as null.
int watch_packed_buffers(const char* name, int code, const MPI_Request* request,
                         std::initializer_list<const void*> buffers);

}  // namespace sluice::fortran
