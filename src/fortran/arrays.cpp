#include "fortran/arrays.h"

#include <limits>

#include "fortran/send_copy.h"

namespace sluice::fortran {
namespace {

// The error handler has been called.
struct Refused {
  int code;
};

}  // namespace

int Arrays::run(const Call& call, FunctionRef<int(Arrays&)> body) {
  try {
    Arrays arrays(call);
    const int code = body(arrays);
    if (!arrays.copies_) return code;
    if (call.lifetime == Lifetime::kCall) {
      arrays.copies_->copy_out();
    } else if (code == MPI_SUCCESS) {
      mpi::MPII_Request_keep_copies(*call.request, arrays.copies_.release());
    }
    return code;
  } catch (const Refused& refused) {
    return refused.code;
  } catch (const std::bad_alloc&) {
    return mpi::MPII_Refuse(&call, MPI_ERR_NO_MEM, "out of memory for a copy of an array section");
  }
}

Arrays::~Arrays() {
  for (MPI_Datatype& type : types_) {
    if (type != MPI_DATATYPE_NULL) PMPI_Type_free(&type);
  }
}

void* Arrays::buffer(const Descriptor& array, Access access) {
  const std::optional<mpi::ArraySection> section = array.section();
  if (!section) return array.base;
  const bool goes_too_soon = array.is_temporary() && call_.lifetime != Lifetime::kCall;
  if (goes_too_soon && (access == Access::kWrite || call_.lifetime == Lifetime::kPersistent)) {
    refuse(MPI_ERR_BUFFER,
           "the buffer is a copy that the compiler discards when this call returns, as it makes of "
           "points%x; pass a whole array or a section such as a(2,:), and rebuild with Sluice's "
           "mpifort and gfortran 12 or later");
  }
  if (section->is_contiguous() && !goes_too_soon) return array.base;
  if (!copies_) copies_ = std::make_unique<SectionCopies>();
  return copies_->add(*section, access);
}

void* Arrays::storage(const Descriptor& array) const {
  const std::optional<mpi::ArraySection> section = array.section();
  if (section && (!section->is_contiguous() || array.is_temporary())) {
    refuse(MPI_ERR_BUFFER, "the buffer must be a contiguous array; rebuild the program with one");
  }
  return array.base;
}

void* Arrays::variable(const Descriptor& array) const {
  if (array.section() && array.is_temporary()) {
    refuse(MPI_ERR_BUFFER,
           "the argument is a copy that the compiler discards when this call returns, as it makes "
           "of points%x; rebuild the program with one element, such as points(1)%x");
  }
  return array.base;
}

MPI_Count Arrays::most_items(const Descriptor& array, MPI_Datatype type) {
  constexpr MPI_Count kNoLimit = std::numeric_limits<MPI_Count>::max();
  const std::optional<mpi::ArraySection> section = array.section();
  if (!section || section->is_contiguous()) return kNoLimit;
  const mpi::TouchedBytes one = touched_by(1, type);
  const mpi::TouchedBytes two = touched_by(2, type);
  const std::uint64_t end_of_first = one.offset + one.bytes;
  // Unless the first item fits and the others lie after it, make_type judges the whole count.
  const bool do_ascend = two.offset == one.offset && two.bytes > one.bytes;
  if (one.offset < 0 || end_of_first > section->bytes() || !do_ascend) return kNoLimit;
  const std::uint64_t extent = two.bytes - one.bytes;
  return static_cast<MPI_Count>(1 + (section->bytes() - end_of_first) / extent);
}

MPI_Datatype Arrays::make_type(const mpi::ArraySection& section, MPI_Count count,
                               MPI_Datatype type) {
  MPI_Datatype& made = types_.emplace_back(MPI_DATATYPE_NULL);
  const int code = mpi::MPII_Type_create_section(&call_, &section, count, type, &made);
  if (code != MPI_SUCCESS) throw Refused{code};
  return made;
}

void Arrays::check_start(const Descriptor& array) const {
  if (array.type != Descriptor::kMisplaced) return;
  refuse(MPI_ERR_BUFFER,
         "the buffer is a section of strings of deferred length, which the compiler begins at the "
         "wrong place; rebuild with its first string, or a copy");
}

void Arrays::refuse(int error_class, const char* why) const {
  throw Refused{mpi::MPII_Refuse(&call_, error_class, why)};
}

}  // namespace sluice::fortran
