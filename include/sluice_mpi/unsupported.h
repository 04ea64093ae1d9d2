/* Part of mpi.h: the functions that load, and fail with MPI_ERR_UNSUPPORTED_OPERATION. The library
   makes their definitions from this list; the error goes to the parameter named comm or
   errhandler, if any. */
/* clang-format off */

/* One-sided communication */
SLUICE_FUNCTION(int, Accumulate, (const void*, int, MPI_Datatype, int, MPI_Aint, int, MPI_Datatype,
    MPI_Op, MPI_Win))
SLUICE_FUNCTION(int, Accumulate_c, (const void*, MPI_Count, MPI_Datatype, int, MPI_Aint, MPI_Count,
    MPI_Datatype, MPI_Op, MPI_Win))
SLUICE_FUNCTION(int, Compare_and_swap, (const void*, const void*, void*, MPI_Datatype, int,
    MPI_Aint, MPI_Win))
SLUICE_FUNCTION(int, Fetch_and_op, (const void*, void*, MPI_Datatype, int, MPI_Aint, MPI_Op,
    MPI_Win))
SLUICE_FUNCTION(int, Get, (void*, int, MPI_Datatype, int, MPI_Aint, int, MPI_Datatype, MPI_Win))
SLUICE_FUNCTION(int, Get_accumulate, (const void*, int, MPI_Datatype, void*, int, MPI_Datatype, int,
    MPI_Aint, int, MPI_Datatype, MPI_Op, MPI_Win))
SLUICE_FUNCTION(int, Get_accumulate_c, (const void*, MPI_Count, MPI_Datatype, void*, MPI_Count,
    MPI_Datatype, int, MPI_Aint, MPI_Count, MPI_Datatype, MPI_Op, MPI_Win))
SLUICE_FUNCTION(int, Get_c, (void*, MPI_Count, MPI_Datatype, int, MPI_Aint, MPI_Count, MPI_Datatype,
    MPI_Win))
SLUICE_FUNCTION(int, Put, (const void*, int, MPI_Datatype, int, MPI_Aint, int, MPI_Datatype,
    MPI_Win))
SLUICE_FUNCTION(int, Put_c, (const void*, MPI_Count, MPI_Datatype, int, MPI_Aint, MPI_Count,
    MPI_Datatype, MPI_Win))
SLUICE_FUNCTION(int, Raccumulate, (const void*, int, MPI_Datatype, int, MPI_Aint, int, MPI_Datatype,
    MPI_Op, MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Raccumulate_c, (const void*, MPI_Count, MPI_Datatype, int, MPI_Aint, MPI_Count,
    MPI_Datatype, MPI_Op, MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Rget, (void*, int, MPI_Datatype, int, MPI_Aint, int, MPI_Datatype, MPI_Win,
    MPI_Request*))
SLUICE_FUNCTION(int, Rget_accumulate, (const void*, int, MPI_Datatype, void*, int, MPI_Datatype,
    int, MPI_Aint, int, MPI_Datatype, MPI_Op, MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Rget_accumulate_c, (const void*, MPI_Count, MPI_Datatype, void*, MPI_Count,
    MPI_Datatype, int, MPI_Aint, MPI_Count, MPI_Datatype, MPI_Op, MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Rget_c, (void*, MPI_Count, MPI_Datatype, int, MPI_Aint, MPI_Count,
    MPI_Datatype, MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Rput, (const void*, int, MPI_Datatype, int, MPI_Aint, int, MPI_Datatype,
    MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Rput_c, (const void*, MPI_Count, MPI_Datatype, int, MPI_Aint, MPI_Count,
    MPI_Datatype, MPI_Win, MPI_Request*))
SLUICE_FUNCTION(int, Win_allocate, (MPI_Aint, int, MPI_Info, MPI_Comm comm, void*, MPI_Win*))
SLUICE_FUNCTION(int, Win_allocate_c, (MPI_Aint, MPI_Aint, MPI_Info, MPI_Comm comm, void*, MPI_Win*))
SLUICE_FUNCTION(int, Win_allocate_shared, (MPI_Aint, int, MPI_Info, MPI_Comm comm, void*, MPI_Win*))
SLUICE_FUNCTION(int, Win_allocate_shared_c, (MPI_Aint, MPI_Aint, MPI_Info, MPI_Comm comm, void*,
    MPI_Win*))
SLUICE_FUNCTION(int, Win_attach, (MPI_Win, void*, MPI_Aint))
SLUICE_FUNCTION(int, Win_call_errhandler, (MPI_Win, int))
SLUICE_FUNCTION(int, Win_complete, (MPI_Win))
SLUICE_FUNCTION(int, Win_create, (void*, MPI_Aint, int, MPI_Info, MPI_Comm comm, MPI_Win*))
SLUICE_FUNCTION(int, Win_create_c, (void*, MPI_Aint, MPI_Aint, MPI_Info, MPI_Comm comm, MPI_Win*))
SLUICE_FUNCTION(int, Win_create_dynamic, (MPI_Info, MPI_Comm comm, MPI_Win*))
SLUICE_FUNCTION(int, Win_create_errhandler, (MPI_Win_errhandler_function*, MPI_Errhandler*))
SLUICE_FUNCTION(int, Win_create_keyval, (MPI_Win_copy_attr_function*, MPI_Win_delete_attr_function*,
    int*, void*))
SLUICE_FUNCTION(int, Win_delete_attr, (MPI_Win, int))
SLUICE_FUNCTION(int, Win_detach, (MPI_Win, const void*))
SLUICE_FUNCTION(int, Win_fence, (int, MPI_Win))
SLUICE_FUNCTION(int, Win_flush, (int, MPI_Win))
SLUICE_FUNCTION(int, Win_flush_all, (MPI_Win))
SLUICE_FUNCTION(int, Win_flush_local, (int, MPI_Win))
SLUICE_FUNCTION(int, Win_flush_local_all, (MPI_Win))
SLUICE_FUNCTION(int, Win_free, (MPI_Win*))
SLUICE_FUNCTION(int, Win_free_keyval, (int*))
SLUICE_FUNCTION(int, Win_get_attr, (MPI_Win, int, void*, int*))
SLUICE_FUNCTION(int, Win_get_errhandler, (MPI_Win, MPI_Errhandler*))
SLUICE_FUNCTION(int, Win_get_group, (MPI_Win, MPI_Group*))
SLUICE_FUNCTION(int, Win_get_info, (MPI_Win, MPI_Info*))
SLUICE_FUNCTION(int, Win_get_name, (MPI_Win, char*, int*))
SLUICE_FUNCTION(int, Win_lock, (int, int, int, MPI_Win))
SLUICE_FUNCTION(int, Win_lock_all, (int, MPI_Win))
SLUICE_FUNCTION(int, Win_post, (MPI_Group, int, MPI_Win))
SLUICE_FUNCTION(int, Win_set_attr, (MPI_Win, int, void*))
SLUICE_FUNCTION(int, Win_set_errhandler, (MPI_Win, MPI_Errhandler))
SLUICE_FUNCTION(int, Win_set_info, (MPI_Win, MPI_Info))
SLUICE_FUNCTION(int, Win_set_name, (MPI_Win, const char*))
SLUICE_FUNCTION(int, Win_shared_query, (MPI_Win, int, MPI_Aint*, int*, void*))
SLUICE_FUNCTION(int, Win_shared_query_c, (MPI_Win, int, MPI_Aint*, MPI_Aint*, void*))
SLUICE_FUNCTION(int, Win_start, (MPI_Group, int, MPI_Win))
SLUICE_FUNCTION(int, Win_sync, (MPI_Win))
SLUICE_FUNCTION(int, Win_test, (MPI_Win, int*))
SLUICE_FUNCTION(int, Win_unlock, (int, MPI_Win))
SLUICE_FUNCTION(int, Win_unlock_all, (MPI_Win))
SLUICE_FUNCTION(int, Win_wait, (MPI_Win))

/* Sessions */
SLUICE_FUNCTION(int, Comm_create_from_group, (MPI_Group, const char*, MPI_Info,
    MPI_Errhandler errhandler, MPI_Comm*))
SLUICE_FUNCTION(int, Group_from_session_pset, (MPI_Session, const char*, MPI_Group*))
SLUICE_FUNCTION(int, Session_call_errhandler, (MPI_Session, int))
SLUICE_FUNCTION(int, Session_create_errhandler, (MPI_Session_errhandler_function*, MPI_Errhandler*))
SLUICE_FUNCTION(int, Session_finalize, (MPI_Session*))
SLUICE_FUNCTION(int, Session_get_errhandler, (MPI_Session, MPI_Errhandler*))
SLUICE_FUNCTION(int, Session_get_info, (MPI_Session, MPI_Info*))
SLUICE_FUNCTION(int, Session_get_nth_pset, (MPI_Session, MPI_Info, int, int*, char*))
SLUICE_FUNCTION(int, Session_get_num_psets, (MPI_Session, MPI_Info, int*))
SLUICE_FUNCTION(int, Session_get_pset_info, (MPI_Session, const char*, MPI_Info*))
SLUICE_FUNCTION(int, Session_init, (MPI_Info, MPI_Errhandler errhandler, MPI_Session*))
SLUICE_FUNCTION(int, Session_set_errhandler, (MPI_Session, MPI_Errhandler))

/* Spawning, and connecting to other jobs */
SLUICE_FUNCTION(int, Close_port, (const char*))
SLUICE_FUNCTION(int, Comm_accept, (const char*, MPI_Info, int, MPI_Comm comm, MPI_Comm*))
SLUICE_FUNCTION(int, Comm_connect, (const char*, MPI_Info, int, MPI_Comm comm, MPI_Comm*))
SLUICE_FUNCTION(int, Comm_join, (int, MPI_Comm*))
SLUICE_FUNCTION(int, Comm_spawn, (const char*, char**, int, MPI_Info, int, MPI_Comm comm, MPI_Comm*,
    int*))
SLUICE_FUNCTION(int, Comm_spawn_multiple, (int, char**, char***, const int*, const MPI_Info*, int,
    MPI_Comm comm, MPI_Comm*, int*))
SLUICE_FUNCTION(int, Lookup_name, (const char*, MPI_Info, char*))
SLUICE_FUNCTION(int, Open_port, (MPI_Info, char*))
SLUICE_FUNCTION(int, Publish_name, (const char*, MPI_Info, const char*))
SLUICE_FUNCTION(int, Unpublish_name, (const char*, MPI_Info, const char*))

/* Partitioned messages */
SLUICE_FUNCTION(int, Parrived, (MPI_Request, int, int*))
SLUICE_FUNCTION(int, Pready, (int, MPI_Request))
SLUICE_FUNCTION(int, Pready_list, (int, int*, MPI_Request))
SLUICE_FUNCTION(int, Pready_range, (int, int, MPI_Request))
SLUICE_FUNCTION(int, Precv_init, (void*, int, MPI_Count, MPI_Datatype, int, int, MPI_Comm comm,
    MPI_Info, MPI_Request*))
SLUICE_FUNCTION(int, Psend_init, (const void*, int, MPI_Count, MPI_Datatype, int, int,
    MPI_Comm comm, MPI_Info, MPI_Request*))
