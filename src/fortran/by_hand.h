// The functions that differ from C's in more than how their arguments are passed. Each is named
// after its row in functions.txt, and gets arguments that have been converted as for C.
#pragma once

#include <mpi.h>

namespace sluice::fortran::by_hand {

// ---- by_hand.cpp

int init();
int init_thread(int required, int* provided);
int f_sync_reg(void* buffer);
int buffer_detach(void* unused, int* size);
int comm_detach_buffer(MPI_Comm comm, void* unused, int* size);
int grequest_start(MPI_Grequest_query_function* query, MPI_Grequest_free_function* free,
                   MPI_Grequest_cancel_function* cancel, MPI_Aint* state, MPI_Request* request);

// Fortran counts requests from 1.
int waitany(int count, MPI_Request* requests, int* index, MPI_Status* status);
int testany(int count, MPI_Request* requests, int* index, int* flag, MPI_Status* status);
int waitsome(int count, MPI_Request* requests, int* done, int* indices, MPI_Status* statuses);
int testsome(int count, MPI_Request* requests, int* done, int* indices, MPI_Status* statuses);
int request_get_status_any(int count, const MPI_Request* requests, int* index, int* flag,
                           MPI_Status* status);
int request_get_status_some(int count, const MPI_Request* requests, int* done, int* indices,
                            MPI_Status* statuses);

// MPICH 4.0's mpi_f08 has these under names that no standard has.
inline int delete_error_class(int code) { return MPI_Remove_error_class(code); }
inline int delete_error_code(int code) { return MPI_Remove_error_code(code); }
inline int delete_error_string(int code) { return MPI_Remove_error_string(code); }

int info_create_env(MPI_Info* info);
int info_get(MPI_Info info, const char* key, int room, char* value, int* flag);
int info_get_string(MPI_Info info, const char* key, int* length, char* value, int* flag);

// In MPI-1, an address is an INTEGER.
int address(void* location, int* result);
int type_hindexed(int count, int* lengths, const int* displacements, MPI_Datatype old,
                  MPI_Datatype* made);
int type_struct(int count, int* lengths, const int* displacements, MPI_Datatype* types,
                MPI_Datatype* made);
int type_extent(MPI_Datatype type, int* result);
int type_lb(MPI_Datatype type, int* result);
int type_ub(MPI_Datatype type, int* result);

// ---- attributes.cpp

int comm_create_keyval(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
                       MPI_Aint state);
int comm_set_attr(MPI_Comm comm, int key, MPI_Aint value);
int comm_get_attr(MPI_Comm comm, int key, MPI_Aint* value, int* flag);
int type_create_keyval(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
                       MPI_Aint state);
int type_set_attr(MPI_Datatype type, int key, MPI_Aint value);
int type_get_attr(MPI_Datatype type, int key, MPI_Aint* value, int* flag);
int win_create_keyval(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key,
                      MPI_Aint state);
int win_set_attr(MPI_Win window, int key, MPI_Aint value);
int win_get_attr(MPI_Win window, int key, MPI_Aint* value, int* flag);
int keyval_create(MPI_Copy_function* copy, MPI_Delete_function* erase, int* key, int state);
int attr_put(MPI_Comm comm, int key, int value);
int attr_get(MPI_Comm comm, int key, int* value, int* flag);

// The predefined callbacks of mpif.h and the mpi module.
void copy_attribute(int* owner, int* key, void* state, const MPI_Aint* value, MPI_Aint* copy,
                    int* keep, int* code);
void copy_integer_attribute(int* owner, int* key, void* state, const int* value, int* copy,
                            int* keep, int* code);
void copy_no_attribute(int* owner, int* key, void* state, void* value, void* copy, int* keep,
                       int* code);
void delete_nothing(int* owner, int* key, void* value, void* state, int* code);

}  // namespace sluice::fortran::by_hand
