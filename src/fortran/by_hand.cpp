#include "fortran/by_hand.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "mpi/compatibility/fortran_support.h"

namespace sluice::fortran::by_hand {
namespace {

// C may set the index, and still fail.
template <class Complete>
int complete_any(int* index, const Complete& complete) {
  *index = MPI_UNDEFINED;
  const int code = complete();
  if (*index != MPI_UNDEFINED) ++*index;
  return code;
}

template <class Complete>
int complete_some(int* done, int* indices, const Complete& complete) {
  *done = 0;
  const int code = complete();
  for (int position = 0; position < *done; ++position) ++indices[position];
  return code;
}

template <class Query>
int as_integer(const char* pmpi_name, Query* query, MPI_Datatype type, int* result) {
  MPI_Aint wide = 0;
  const int code = query(type, &wide);
  if (code != MPI_SUCCESS) return code;
  *result = static_cast<int>(wide);
  if (std::in_range<int>(wide)) return MPI_SUCCESS;
  const mpi::FortranCall call{pmpi_name};
  return mpi::MPII_Refuse(&call, MPI_ERR_ARG,
                          "the result does not fit an INTEGER; rebuild the program with "
                          "MPI_Type_get_extent");
}

std::vector<MPI_Aint> widened(const int* values, int count) {
  return {values, values + std::max(count, 0)};
}

}  // namespace

int init() { return MPI_Init(nullptr, nullptr); }

int init_thread(int required, int* provided) {
  return MPI_Init_thread(nullptr, nullptr, required, provided);
}

int f_sync_reg(void* /*buffer*/) { return MPI_SUCCESS; }

// The first argument is often the buffer itself, or too short for an address.
int buffer_detach(void* /*unused*/, int* size) {
  void* memory = nullptr;
  return MPI_Buffer_detach(&memory, size);
}

int comm_detach_buffer(MPI_Comm comm, void* /*unused*/, int* size) {
  void* memory = nullptr;
  return MPI_Comm_detach_buffer(comm, &memory, size);
}

// The callbacks get the program's own variable as their state, and programs count on that.
int grequest_start(MPI_Grequest_query_function* query, MPI_Grequest_free_function* free,
                   MPI_Grequest_cancel_function* cancel, MPI_Aint* state, MPI_Request* request) {
  const int code = MPI_Grequest_start(query, free, cancel, state, request);
  if (code == MPI_SUCCESS) mpi::MPII_Grequest_set_lang_f77(*request);
  return code;
}

int waitany(int count, MPI_Request* requests, int* index, MPI_Status* status) {
  return complete_any(index, [&] { return MPI_Waitany(count, requests, index, status); });
}

int testany(int count, MPI_Request* requests, int* index, int* flag, MPI_Status* status) {
  return complete_any(index, [&] { return MPI_Testany(count, requests, index, flag, status); });
}

int waitsome(int count, MPI_Request* requests, int* done, int* indices, MPI_Status* statuses) {
  return complete_some(done, indices,
                       [&] { return MPI_Waitsome(count, requests, done, indices, statuses); });
}

int testsome(int count, MPI_Request* requests, int* done, int* indices, MPI_Status* statuses) {
  return complete_some(done, indices,
                       [&] { return MPI_Testsome(count, requests, done, indices, statuses); });
}

int request_get_status_any(int count, const MPI_Request* requests, int* index, int* flag,
                           MPI_Status* status) {
  return complete_any(
      index, [&] { return MPI_Request_get_status_any(count, requests, index, flag, status); });
}

int request_get_status_some(int count, const MPI_Request* requests, int* done, int* indices,
                            MPI_Status* statuses) {
  return complete_some(done, indices, [&] {
    return MPI_Request_get_status_some(count, requests, done, indices, statuses);
  });
}

int info_create_env(MPI_Info* info) { return MPI_Info_create_env(0, nullptr, info); }

int info_get(MPI_Info info, const char* key, int room, char* value, int* flag) {
  return MPI_Info_get(info, key, std::min(room, MPI_MAX_INFO_VAL), value, flag);
}

// C's lengths count the final null.
int info_get_string(MPI_Info info, const char* key, int* length, char* value, int* flag) {
  int in_c = *length > 0 ? std::min(*length, MPI_MAX_INFO_VAL) + 1 : *length;
  const int code = MPI_Info_get_string(info, key, &in_c, value, flag);
  if (code == MPI_SUCCESS && *flag) *length = in_c - 1;
  return code;
}

// Programs subtract such addresses, which is right even if they are cut short. So this only returns
// its error, and calls no handler.
int address(void* location, int* result) {
  MPI_Aint wide = 0;
  const int code = MPI_Address(location, &wide);
  *result = static_cast<int>(wide);
  return code == MPI_SUCCESS && !std::in_range<int>(wide) ? MPI_ERR_OTHER : code;
}

int type_hindexed(int count, int* lengths, const int* displacements, MPI_Datatype old,
                  MPI_Datatype* made) {
  return MPI_Type_hindexed(count, lengths, widened(displacements, count).data(), old, made);
}

int type_struct(int count, int* lengths, const int* displacements, MPI_Datatype* types,
                MPI_Datatype* made) {
  return MPI_Type_struct(count, lengths, widened(displacements, count).data(), types, made);
}

int type_extent(MPI_Datatype type, int* result) {
  return as_integer("PMPI_Type_extent", MPI_Type_extent, type, result);
}

int type_lb(MPI_Datatype type, int* result) {
  return as_integer("PMPI_Type_lb", MPI_Type_lb, type, result);
}

int type_ub(MPI_Datatype type, int* result) {
  return as_integer("PMPI_Type_ub", MPI_Type_ub, type, result);
}

}  // namespace sluice::fortran::by_hand
