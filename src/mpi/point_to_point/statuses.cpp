// What a status says about its message.
#include <cstring>

#include "mpi/entry.h"
#include "mpi/objects/datatype/datatype.h"
#include "mpi/objects/request/status.h"

namespace sluice::mpi {
namespace {

template <class Status>
Status& real(Status* status) {
  if (!is_wanted(status)) fail(MPI_ERR_ARG, "the status is null or MPI_STATUS_IGNORE");
  return *status;
}

template <class Count>
Count count_or_undefined(std::optional<std::uint64_t> count) {
  return count && std::in_range<Count>(*count) ? static_cast<Count>(*count) : MPI_UNDEFINED;
}

template <class Count>
int get_elements(const char* function, const MPI_Status* status, MPI_Datatype type, Count* count) {
  return enter(function, [&] {
    required(count, "count") =
        count_or_undefined<Count>(Datatype::from(type).basic_values_in(bytes_in(real(status))));
  });
}

int set_elements(const char* function, MPI_Status* status, MPI_Datatype type, MPI_Count count) {
  return enter(function, [&] {
    check_count(count);
    set_outcome(real(status), Datatype::from(type).bytes_of_basic_values(count),
                was_cancelled(real(status)));
  });
}

// A status is the same five integers in C and in both of Fortran's interfaces.
int copy_status(const char* function, const void* from, void* to) {
  return enter(function, [&] {
    std::memcpy(&real(static_cast<MPI_Status*>(to)), &real(static_cast<const MPI_Status*>(from)),
                sizeof(MPI_Status));
  });
}

}  // namespace

SLUICE_MPI_AND_C(Get_count, (const MPI_Status* status, MPI_Datatype type, Count* count), {
  return enter(__func__, [&] {
    const std::uint64_t bytes = bytes_in(real(status));
    const std::uint64_t size = Datatype::from(type).size();
    std::optional<std::uint64_t> items;
    if (bytes == 0) items = 0;
    if (size != 0 && bytes % size == 0) items = bytes / size;
    required(count, "count") = count_or_undefined<Count>(items);
  });
})

SLUICE_MPI_AND_C(Get_elements, (const MPI_Status* status, MPI_Datatype type, Count* count),
                 { return get_elements(__func__, status, type, count); })

SLUICE_MPI(Get_elements_x)(const MPI_Status* status, MPI_Datatype type, MPI_Count* count) {
  return get_elements(__func__, status, type, count);
}

SLUICE_MPI_AND_C(Status_set_elements, (MPI_Status * status, MPI_Datatype type, Count count),
                 { return set_elements(__func__, status, type, count); })

SLUICE_MPI(Status_set_elements_x)(MPI_Status* status, MPI_Datatype type, MPI_Count count) {
  return set_elements(__func__, status, type, count);
}

SLUICE_MPI(Test_cancelled)(const MPI_Status* status, int* flag) {
  return enter(__func__, [&] { required(flag, "flag") = was_cancelled(real(status)); });
}

SLUICE_MPI(Status_set_cancelled)(MPI_Status* status, int flag) {
  return enter(__func__, [&] { set_outcome(real(status), bytes_in(real(status)), flag != 0); });
}

SLUICE_MPI(Status_get_source)(const MPI_Status* status, int* source) {
  return enter(__func__, [&] { required(source, "source") = real(status).MPI_SOURCE; });
}

SLUICE_MPI(Status_set_source)(MPI_Status* status, int source) {
  return enter(__func__, [&] { real(status).MPI_SOURCE = source; });
}

SLUICE_MPI(Status_get_tag)(const MPI_Status* status, int* tag) {
  return enter(__func__, [&] { required(tag, "tag") = real(status).MPI_TAG; });
}

SLUICE_MPI(Status_set_tag)(MPI_Status* status, int tag) {
  return enter(__func__, [&] { real(status).MPI_TAG = tag; });
}

SLUICE_MPI(Status_get_error)(const MPI_Status* status, int* error) {
  return enter(__func__, [&] { required(error, "error") = real(status).MPI_ERROR; });
}

SLUICE_MPI(Status_set_error)(MPI_Status* status, int error) {
  return enter(__func__, [&] { real(status).MPI_ERROR = error; });
}

SLUICE_MPI(Status_c2f)(const MPI_Status* from, MPI_Fint* to) {
  return copy_status(__func__, from, to);
}

SLUICE_MPI(Status_f2c)(const MPI_Fint* from, MPI_Status* to) {
  return copy_status(__func__, from, to);
}

SLUICE_MPI(Status_c2f08)(const MPI_Status* from, MPI_F08_status* to) {
  return copy_status(__func__, from, to);
}

SLUICE_MPI(Status_f082c)(const MPI_F08_status* from, MPI_Status* to) {
  return copy_status(__func__, from, to);
}

SLUICE_MPI(Status_f2f08)(const MPI_Fint* from, MPI_F08_status* to) {
  return copy_status(__func__, from, to);
}

SLUICE_MPI(Status_f082f)(const MPI_F08_status* from, MPI_Fint* to) {
  return copy_status(__func__, from, to);
}

}  // namespace sluice::mpi
