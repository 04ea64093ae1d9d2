/* Part of mpi.h: the functions that Sluice supports. */
/* clang-format off */

/* Starting and ending */
SLUICE_FUNCTION(int, Init, (int* argc, char*** argv))
SLUICE_FUNCTION(int, Init_thread, (int* argc, char*** argv, int required, int* provided))
SLUICE_FUNCTION(int, Initialized, (int* flag))
SLUICE_FUNCTION(int, Finalize, (void))
SLUICE_FUNCTION(int, Finalized, (int* flag))
SLUICE_FUNCTION(int, Abort, (MPI_Comm comm, int errorcode))
SLUICE_FUNCTION(int, Query_thread, (int* provided))
SLUICE_FUNCTION(int, Is_thread_main, (int* flag))

/* The environment */
SLUICE_FUNCTION(int, Get_version, (int* version, int* subversion))
SLUICE_FUNCTION(int, Get_library_version, (char* version, int* resultlen))
SLUICE_FUNCTION(int, Get_processor_name, (char* name, int* resultlen))
SLUICE_FUNCTION(double, Wtime, (void))
SLUICE_FUNCTION(double, Wtick, (void))
SLUICE_FUNCTION(int, Alloc_mem, (MPI_Aint size, MPI_Info info, void* baseptr))
SLUICE_FUNCTION(int, Free_mem, (void* base))
SLUICE_FUNCTION(int, Pcontrol, (const int level, ...))

/* Blocking messages */
SLUICE_FUNCTION(int, Send, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Ssend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Rsend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Bsend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Recv, (void* buf, int count, MPI_Datatype datatype, int source, int tag,
    MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Sendrecv, (const void* sendbuf, int sendcount, MPI_Datatype sendtype, int dest,
    int sendtag, void* recvbuf, int recvcount, MPI_Datatype recvtype, int source, int recvtag,
    MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Sendrecv_replace, (void* buf, int count, MPI_Datatype datatype, int dest,
    int sendtag, int source, int recvtag, MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Buffer_attach, (void* buffer, int size))
SLUICE_FUNCTION(int, Buffer_detach, (void* buffer_addr, int* size))

/* Nonblocking and persistent messages */
SLUICE_FUNCTION(int, Isend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Issend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Irsend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ibsend, (const void* buf, int count, MPI_Datatype datatype, int dest, int tag,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Irecv, (void* buf, int count, MPI_Datatype datatype, int source, int tag,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Send_init, (const void* buf, int count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ssend_init, (const void* buf, int count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Rsend_init, (const void* buf, int count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Bsend_init, (const void* buf, int count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Recv_init, (void* buf, int count, MPI_Datatype datatype, int source, int tag,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Start, (MPI_Request* request))
SLUICE_FUNCTION(int, Startall, (int count, MPI_Request requests[]))
SLUICE_FUNCTION(int, Isendrecv, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    int dest, int sendtag, void* recvbuf, int recvcount, MPI_Datatype recvtype, int source,
    int recvtag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Isendrecv_replace, (void* buf, int count, MPI_Datatype datatype, int dest,
    int sendtag, int source, int recvtag, MPI_Comm comm, MPI_Request* request))

/* Completion */
SLUICE_FUNCTION(int, Wait, (MPI_Request* request, MPI_Status* status))
SLUICE_FUNCTION(int, Waitall, (int count, MPI_Request requests[], MPI_Status statuses[]))
SLUICE_FUNCTION(int, Waitany, (int count, MPI_Request requests[], int* indx, MPI_Status* status))
SLUICE_FUNCTION(int, Waitsome, (int incount, MPI_Request requests[], int* outcount, int indices[],
    MPI_Status statuses[]))
SLUICE_FUNCTION(int, Test, (MPI_Request* request, int* flag, MPI_Status* status))
SLUICE_FUNCTION(int, Testall, (int count, MPI_Request requests[], int* flag, MPI_Status statuses[]))
SLUICE_FUNCTION(int, Testany, (int count, MPI_Request requests[], int* indx, int* flag,
    MPI_Status* status))
SLUICE_FUNCTION(int, Testsome, (int incount, MPI_Request requests[], int* outcount, int indices[],
    MPI_Status statuses[]))
SLUICE_FUNCTION(int, Request_get_status, (MPI_Request request, int* flag, MPI_Status* status))
SLUICE_FUNCTION(int, Request_free, (MPI_Request* request))
SLUICE_FUNCTION(int, Cancel, (MPI_Request* request))

/* Generalized requests */
SLUICE_FUNCTION(int, Grequest_complete, (MPI_Request))
SLUICE_FUNCTION(int, Grequest_start, (MPI_Grequest_query_function*, MPI_Grequest_free_function*,
    MPI_Grequest_cancel_function*, void*, MPI_Request*))

/* Probes */
SLUICE_FUNCTION(int, Probe, (int source, int tag, MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Iprobe, (int source, int tag, MPI_Comm comm, int* flag, MPI_Status* status))
SLUICE_FUNCTION(int, Mprobe, (int source, int tag, MPI_Comm comm, MPI_Message* message,
    MPI_Status* status))
SLUICE_FUNCTION(int, Improbe, (int source, int tag, MPI_Comm comm, int* flag, MPI_Message* message,
    MPI_Status* status))
SLUICE_FUNCTION(int, Mrecv, (void* buf, int count, MPI_Datatype datatype, MPI_Message* message,
    MPI_Status* status))
SLUICE_FUNCTION(int, Imrecv, (void* buf, int count, MPI_Datatype datatype, MPI_Message* message,
    MPI_Request* request))

/* Statuses */
SLUICE_FUNCTION(int, Get_count, (const MPI_Status* status, MPI_Datatype datatype, int* count))
SLUICE_FUNCTION(int, Get_elements, (const MPI_Status* status, MPI_Datatype datatype, int* count))
SLUICE_FUNCTION(int, Get_elements_x, (const MPI_Status* status, MPI_Datatype datatype,
    MPI_Count* count))
SLUICE_FUNCTION(int, Test_cancelled, (const MPI_Status* status, int* flag))
SLUICE_FUNCTION(int, Status_set_elements, (MPI_Status* status, MPI_Datatype datatype, int count))
SLUICE_FUNCTION(int, Status_set_elements_x, (MPI_Status* status, MPI_Datatype datatype,
    MPI_Count count))
SLUICE_FUNCTION(int, Status_set_cancelled, (MPI_Status* status, int flag))
SLUICE_FUNCTION(int, Status_c2f, (const MPI_Status* c_status, MPI_Fint* f_status))
SLUICE_FUNCTION(int, Status_f2c, (const MPI_Fint* f_status, MPI_Status* c_status))
SLUICE_FUNCTION(int, Status_c2f08, (const MPI_Status* c_status, MPI_F08_status* f08_status))
SLUICE_FUNCTION(int, Status_f082c, (const MPI_F08_status* f08_status, MPI_Status* c_status))
SLUICE_FUNCTION(int, Status_f2f08, (const MPI_Fint* f_status, MPI_F08_status* f08_status))
SLUICE_FUNCTION(int, Status_f082f, (const MPI_F08_status* f08_status, MPI_Fint* f_status))

/* Collectives */
SLUICE_FUNCTION(int, Barrier, (MPI_Comm comm))
SLUICE_FUNCTION(int, Bcast, (void* buffer, int count, MPI_Datatype datatype, int root,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Gather, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Gatherv, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Scatter, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Scatterv, (const void* sendbuf, const int sendcounts[], const int displs[],
    MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype, int root,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Allgather, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Allgatherv, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, const int recvcounts[], const int displs[], MPI_Datatype recvtype,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Alltoall, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Alltoallv, (const void* sendbuf, const int sendcounts[], const int sdispls[],
    MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Alltoallw, (const void* sendbuf, const int sendcounts[], const int sdispls[],
    const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[], const int rdispls[],
    const MPI_Datatype recvtypes[], MPI_Comm comm))
SLUICE_FUNCTION(int, Reduce, (const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype,
    MPI_Op op, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Allreduce, (const void* sendbuf, void* recvbuf, int count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Reduce_scatter, (const void* sendbuf, void* recvbuf, const int recvcounts[],
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Reduce_scatter_block, (const void* sendbuf, void* recvbuf, int recvcount,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Scan, (const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype,
    MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Exscan, (const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype,
    MPI_Op op, MPI_Comm comm))

/* Nonblocking collectives */
SLUICE_FUNCTION(int, Ibarrier, (MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ibcast, (void* buffer, int count, MPI_Datatype datatype, int root,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Igather, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Igatherv, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iscatter, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Iscatterv, (const void* sendbuf, const int sendcounts[], const int displs[],
    MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype, int root,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iallgather, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iallgatherv, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, const int recvcounts[], const int displs[], MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Ialltoall, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ialltoallv, (const void* sendbuf, const int sendcounts[], const int sdispls[],
    MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ialltoallw, (const void* sendbuf, const int sendcounts[], const int sdispls[],
    const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[], const int rdispls[],
    const MPI_Datatype recvtypes[], MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ireduce, (const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype,
    MPI_Op op, int root, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iallreduce, (const void* sendbuf, void* recvbuf, int count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ireduce_scatter, (const void* sendbuf, void* recvbuf, const int recvcounts[],
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ireduce_scatter_block, (const void* sendbuf, void* recvbuf, int recvcount,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iscan, (const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype,
    MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iexscan, (const void* sendbuf, void* recvbuf, int count, MPI_Datatype datatype,
    MPI_Op op, MPI_Comm comm, MPI_Request* request))

/* Persistent collectives */
SLUICE_FUNCTION(int, Barrier_init, (MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Bcast_init, (void* buffer, int count, MPI_Datatype datatype, int root,
    MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Gather_init, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Gatherv_init, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, const int recvcounts[], const int displs[], MPI_Datatype recvtype, int root,
    MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Scatter_init, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Scatterv_init, (const void* sendbuf, const int sendcounts[],
    const int displs[], MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype,
    int root, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Allgather_init, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Allgatherv_init, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, const int recvcounts[], const int displs[], MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Alltoall_init, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Alltoallv_init, (const void* sendbuf, const int sendcounts[],
    const int sdispls[], MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
    const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Alltoallw_init, (const void* sendbuf, const int sendcounts[],
    const int sdispls[], const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
    const int rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Reduce_init, (const void* sendbuf, void* recvbuf, int count,
    MPI_Datatype datatype, MPI_Op op, int root, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Allreduce_init, (const void* sendbuf, void* recvbuf, int count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Reduce_scatter_init, (const void* sendbuf, void* recvbuf,
    const int recvcounts[], MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Reduce_scatter_block_init, (const void* sendbuf, void* recvbuf, int recvcount,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Scan_init, (const void* sendbuf, void* recvbuf, int count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Exscan_init, (const void* sendbuf, void* recvbuf, int count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))

/* Reduction operations */
SLUICE_FUNCTION(int, Op_create, (MPI_User_function* user_fn, int commute, MPI_Op* op))
SLUICE_FUNCTION(int, Op_free, (MPI_Op* op))
SLUICE_FUNCTION(int, Op_commutative, (MPI_Op op, int* commute))
SLUICE_FUNCTION(int, Reduce_local, (const void* inbuf, void* inoutbuf, int count,
    MPI_Datatype datatype, MPI_Op op))

/* Groups */
SLUICE_FUNCTION(int, Group_size, (MPI_Group group, int* size))
SLUICE_FUNCTION(int, Group_rank, (MPI_Group group, int* rank))
SLUICE_FUNCTION(int, Group_compare, (MPI_Group group1, MPI_Group group2, int* result))
SLUICE_FUNCTION(int, Group_translate_ranks, (MPI_Group group1, int n, const int ranks1[],
    MPI_Group group2, int ranks2[]))
SLUICE_FUNCTION(int, Group_incl, (MPI_Group group, int n, const int ranks[], MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_excl, (MPI_Group group, int n, const int ranks[], MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_range_incl, (MPI_Group group, int n, int ranges[][3],
    MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_range_excl, (MPI_Group group, int n, int ranges[][3],
    MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_union, (MPI_Group group1, MPI_Group group2, MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_intersection, (MPI_Group group1, MPI_Group group2, MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_difference, (MPI_Group group1, MPI_Group group2, MPI_Group* newgroup))
SLUICE_FUNCTION(int, Group_free, (MPI_Group* group))

/* Communicators */
SLUICE_FUNCTION(int, Comm_size, (MPI_Comm comm, int* size))
SLUICE_FUNCTION(int, Comm_rank, (MPI_Comm comm, int* rank))
SLUICE_FUNCTION(int, Comm_group, (MPI_Comm comm, MPI_Group* group))
SLUICE_FUNCTION(int, Comm_compare, (MPI_Comm comm1, MPI_Comm comm2, int* result))
SLUICE_FUNCTION(int, Comm_test_inter, (MPI_Comm comm, int* flag))
SLUICE_FUNCTION(int, Comm_get_parent, (MPI_Comm* parent))
SLUICE_FUNCTION(int, Comm_dup, (MPI_Comm comm, MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Comm_dup_with_info, (MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Comm_split, (MPI_Comm comm, int color, int key, MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Comm_split_type, (MPI_Comm comm, int split_type, int key, MPI_Info info,
    MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Comm_create, (MPI_Comm comm, MPI_Group group, MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Comm_create_group, (MPI_Comm comm, MPI_Group group, int tag,
    MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Comm_free, (MPI_Comm* comm))
SLUICE_FUNCTION(int, Comm_disconnect, (MPI_Comm* comm))
SLUICE_FUNCTION(int, Comm_set_name, (MPI_Comm comm, const char* comm_name))
SLUICE_FUNCTION(int, Comm_get_name, (MPI_Comm comm, char* comm_name, int* resultlen))
SLUICE_FUNCTION(int, Comm_set_info, (MPI_Comm comm, MPI_Info info))
SLUICE_FUNCTION(int, Comm_get_info, (MPI_Comm comm, MPI_Info* info_used))
SLUICE_FUNCTION(int, Comm_idup, (MPI_Comm comm, MPI_Comm* newcomm, MPI_Request* request))
SLUICE_FUNCTION(int, Comm_idup_with_info, (MPI_Comm comm, MPI_Info info, MPI_Comm* newcomm,
    MPI_Request* request))

/* Cartesian grids */
SLUICE_FUNCTION(int, Dims_create, (int nnodes, int ndims, int dims[]))
SLUICE_FUNCTION(int, Cart_create, (MPI_Comm comm_old, int ndims, const int dims[],
    const int periods[], int reorder, MPI_Comm* comm_cart))
SLUICE_FUNCTION(int, Cart_sub, (MPI_Comm comm, const int remain_dims[], MPI_Comm* newcomm))
SLUICE_FUNCTION(int, Cart_map, (MPI_Comm comm, int ndims, const int dims[], const int periods[],
    int* newrank))
SLUICE_FUNCTION(int, Topo_test, (MPI_Comm comm, int* status))
SLUICE_FUNCTION(int, Cartdim_get, (MPI_Comm comm, int* ndims))
SLUICE_FUNCTION(int, Cart_get, (MPI_Comm comm, int maxdims, int dims[], int periods[],
    int coords[]))
SLUICE_FUNCTION(int, Cart_rank, (MPI_Comm comm, const int coords[], int* rank))
SLUICE_FUNCTION(int, Cart_coords, (MPI_Comm comm, int rank, int maxdims, int coords[]))
SLUICE_FUNCTION(int, Cart_shift, (MPI_Comm comm, int direction, int disp, int* rank_source,
    int* rank_dest))

/* Graph topologies */
SLUICE_FUNCTION(int, Dist_graph_create, (MPI_Comm comm, int count, const int sources[],
    const int degrees[], const int destinations[], const int weights[], MPI_Info info, int reorder,
    MPI_Comm* result))
SLUICE_FUNCTION(int, Dist_graph_create_adjacent, (MPI_Comm comm, int indegree, const int sources[],
    const int source_weights[], int outdegree, const int destinations[],
    const int destination_weights[], MPI_Info info, int reorder, MPI_Comm* result))
SLUICE_FUNCTION(int, Dist_graph_neighbors, (MPI_Comm comm, int source_room, int sources[],
    int source_weights[], int destination_room, int destinations[], int destination_weights[]))
SLUICE_FUNCTION(int, Dist_graph_neighbors_count, (MPI_Comm comm, int* indegree, int* outdegree,
    int* weighted))
SLUICE_FUNCTION(int, Graph_create, (MPI_Comm comm, int nodes, const int index[], const int edges[],
    int reorder, MPI_Comm* result))
SLUICE_FUNCTION(int, Graph_get, (MPI_Comm comm, int index_room, int edge_room, int index[],
    int edges[]))
SLUICE_FUNCTION(int, Graph_map, (MPI_Comm comm, int nodes, const int index[], const int edges[],
    int* rank))
SLUICE_FUNCTION(int, Graph_neighbors, (MPI_Comm comm, int rank, int room, int neighbours[]))
SLUICE_FUNCTION(int, Graph_neighbors_count, (MPI_Comm comm, int rank, int* count))
SLUICE_FUNCTION(int, Graphdims_get, (MPI_Comm comm, int* nodes, int* edges))

/* Neighbourhood collectives */
SLUICE_FUNCTION(int, Ineighbor_allgather, (const void* sendbuf, int sendcount,
    MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_allgather_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_allgatherv, (const void* sendbuf, int sendcount,
    MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_allgatherv_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_alltoall, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_alltoall_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_alltoallv, (const void* sendbuf, const int sendcounts[],
    const int sdispls[], MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
    const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_alltoallv_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[],
    const MPI_Aint rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_alltoallw, (const void* sendbuf, const int sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
    const MPI_Aint rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ineighbor_alltoallw_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf,
    const MPI_Count recvcounts[], const MPI_Aint rdispls[], const MPI_Datatype recvtypes[],
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_allgather, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_allgather_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_allgather_init, (const void* sendbuf, int sendcount,
    MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_allgather_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_allgatherv, (const void* sendbuf, int sendcount,
    MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_allgatherv_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_allgatherv_init, (const void* sendbuf, int sendcount,
    MPI_Datatype sendtype, void* recvbuf, const int recvcounts[], const int rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_allgatherv_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint rdispls[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_alltoall, (const void* sendbuf, int sendcount, MPI_Datatype sendtype,
    void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_alltoall_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_alltoall_init, (const void* sendbuf, int sendcount,
    MPI_Datatype sendtype, void* recvbuf, int recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_alltoall_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_alltoallv, (const void* sendbuf, const int sendcounts[],
    const int sdispls[], MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
    const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_alltoallv_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[],
    const MPI_Aint rdispls[], MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_alltoallv_init, (const void* sendbuf, const int sendcounts[],
    const int sdispls[], MPI_Datatype sendtype, void* recvbuf, const int recvcounts[],
    const int rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_alltoallv_init_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[],
    const MPI_Aint rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_alltoallw, (const void* sendbuf, const int sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
    const MPI_Aint rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_alltoallw_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf,
    const MPI_Count recvcounts[], const MPI_Aint rdispls[], const MPI_Datatype recvtypes[],
    MPI_Comm comm))
SLUICE_FUNCTION(int, Neighbor_alltoallw_init, (const void* sendbuf, const int sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf, const int recvcounts[],
    const MPI_Aint rdispls[], const MPI_Datatype recvtypes[], MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Neighbor_alltoallw_init_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf,
    const MPI_Count recvcounts[], const MPI_Aint rdispls[], const MPI_Datatype recvtypes[],
    MPI_Comm comm, MPI_Info info, MPI_Request* request))

/* Intercommunicators */
SLUICE_FUNCTION(int, Comm_remote_group, (MPI_Comm comm, MPI_Group* group))
SLUICE_FUNCTION(int, Comm_remote_size, (MPI_Comm comm, int* size))
SLUICE_FUNCTION(int, Intercomm_create, (MPI_Comm comm, int local_leader, MPI_Comm peer_comm,
    int remote_leader, int tag, MPI_Comm* result))
SLUICE_FUNCTION(int, Intercomm_merge, (MPI_Comm comm, int high, MPI_Comm* result))
SLUICE_FUNCTION(int, Intercomm_create_from_groups, (MPI_Group local_group, int local_leader,
    MPI_Group remote_group, int remote_leader, const char* stringtag, MPI_Info info,
    MPI_Errhandler errhandler, MPI_Comm* newintercomm))

/* Making datatypes */
SLUICE_FUNCTION(int, Type_contiguous, (int count, MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_vector, (int count, int blocklength, int stride, MPI_Datatype oldtype,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_hvector, (int count, int blocklength, MPI_Aint stride,
    MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_indexed, (int count, const int blocklengths[], const int displacements[],
    MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_hindexed, (int count, const int blocklengths[],
    const MPI_Aint displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_indexed_block, (int count, int blocklength,
    const int displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_hindexed_block, (int count, int blocklength,
    const MPI_Aint displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_struct, (int count, const int blocklengths[],
    const MPI_Aint displacements[], const MPI_Datatype types[], MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_subarray, (int ndims, const int sizes[], const int subsizes[],
    const int starts[], int order, MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_darray, (int size, int rank, int ndims, const int gsizes[],
    const int distribs[], const int dargs[], const int psizes[], int order, MPI_Datatype oldtype,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_resized, (MPI_Datatype oldtype, MPI_Aint lb, MPI_Aint extent,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_dup, (MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_commit, (MPI_Datatype* datatype))
SLUICE_FUNCTION(int, Type_free, (MPI_Datatype* datatype))
SLUICE_FUNCTION(int, Type_create_f90_integer, (int r, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_f90_real, (int p, int r, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_f90_complex, (int p, int r, MPI_Datatype* newtype))

/* Asking about datatypes */
SLUICE_FUNCTION(int, Type_size, (MPI_Datatype datatype, int* size))
SLUICE_FUNCTION(int, Type_size_x, (MPI_Datatype datatype, MPI_Count* size))
SLUICE_FUNCTION(int, Type_get_extent, (MPI_Datatype datatype, MPI_Aint* lb, MPI_Aint* extent))
SLUICE_FUNCTION(int, Type_get_extent_x, (MPI_Datatype datatype, MPI_Count* lb, MPI_Count* extent))
SLUICE_FUNCTION(int, Type_get_true_extent, (MPI_Datatype datatype, MPI_Aint* true_lb,
    MPI_Aint* true_extent))
SLUICE_FUNCTION(int, Type_get_true_extent_x, (MPI_Datatype datatype, MPI_Count* true_lb,
    MPI_Count* true_extent))
SLUICE_FUNCTION(int, Type_get_envelope, (MPI_Datatype datatype, int* num_integers,
    int* num_addresses, int* num_datatypes, int* combiner))
SLUICE_FUNCTION(int, Type_get_contents, (MPI_Datatype datatype, int max_integers, int max_addresses,
    int max_datatypes, int integers[], MPI_Aint addresses[], MPI_Datatype datatypes[]))
SLUICE_FUNCTION(int, Type_match_size, (int typeclass, int size, MPI_Datatype* datatype))
SLUICE_FUNCTION(int, Type_set_name, (MPI_Datatype datatype, const char* type_name))
SLUICE_FUNCTION(int, Type_get_name, (MPI_Datatype datatype, char* type_name, int* resultlen))

/* Addresses and packing */
SLUICE_FUNCTION(int, Get_address, (const void* location, MPI_Aint* address))
SLUICE_FUNCTION(MPI_Aint, Aint_add, (MPI_Aint base, MPI_Aint disp))
SLUICE_FUNCTION(MPI_Aint, Aint_diff, (MPI_Aint addr1, MPI_Aint addr2))
SLUICE_FUNCTION(int, Pack, (const void* inbuf, int incount, MPI_Datatype datatype, void* outbuf,
    int outsize, int* position, MPI_Comm comm))
SLUICE_FUNCTION(int, Unpack, (const void* inbuf, int insize, int* position, void* outbuf,
    int outcount, MPI_Datatype datatype, MPI_Comm comm))
SLUICE_FUNCTION(int, Pack_size, (int incount, MPI_Datatype datatype, MPI_Comm comm, int* size))
SLUICE_FUNCTION(int, Pack_external, (const char* datarep, const void* inbuf, int incount,
    MPI_Datatype datatype, void* outbuf, MPI_Aint outsize, MPI_Aint* position))
SLUICE_FUNCTION(int, Unpack_external, (const char* datarep, const void* inbuf, MPI_Aint insize,
    MPI_Aint* position, void* outbuf, int outcount, MPI_Datatype datatype))
SLUICE_FUNCTION(int, Pack_external_size, (const char* datarep, int incount, MPI_Datatype datatype,
    MPI_Aint* size))

/* Attributes */
SLUICE_FUNCTION(int, Comm_create_keyval, (MPI_Comm_copy_attr_function* comm_copy_attr_fn,
    MPI_Comm_delete_attr_function* comm_delete_attr_fn, int* comm_keyval, void* extra_state))
SLUICE_FUNCTION(int, Comm_free_keyval, (int* comm_keyval))
SLUICE_FUNCTION(int, Comm_set_attr, (MPI_Comm comm, int comm_keyval, void* attribute_val))
SLUICE_FUNCTION(int, Comm_get_attr, (MPI_Comm comm, int comm_keyval, void* attribute_val,
    int* flag))
SLUICE_FUNCTION(int, Comm_delete_attr, (MPI_Comm comm, int comm_keyval))
SLUICE_FUNCTION(int, Type_create_keyval, (MPI_Type_copy_attr_function* type_copy_attr_fn,
    MPI_Type_delete_attr_function* type_delete_attr_fn, int* type_keyval, void* extra_state))
SLUICE_FUNCTION(int, Type_free_keyval, (int* type_keyval))
SLUICE_FUNCTION(int, Type_set_attr, (MPI_Datatype datatype, int type_keyval, void* attribute_val))
SLUICE_FUNCTION(int, Type_get_attr, (MPI_Datatype datatype, int type_keyval, void* attribute_val,
    int* flag))
SLUICE_FUNCTION(int, Type_delete_attr, (MPI_Datatype datatype, int type_keyval))

/* Info objects */
SLUICE_FUNCTION(int, Info_create, (MPI_Info* info))
SLUICE_FUNCTION(int, Info_dup, (MPI_Info info, MPI_Info* newinfo))
SLUICE_FUNCTION(int, Info_free, (MPI_Info* info))
SLUICE_FUNCTION(int, Info_set, (MPI_Info info, const char* key, const char* value))
SLUICE_FUNCTION(int, Info_delete, (MPI_Info info, const char* key))
SLUICE_FUNCTION(int, Info_get, (MPI_Info info, const char* key, int valuelen, char* value,
    int* flag))
SLUICE_FUNCTION(int, Info_get_string, (MPI_Info info, const char* key, int* buflen, char* value,
    int* flag))
SLUICE_FUNCTION(int, Info_get_valuelen, (MPI_Info info, const char* key, int* valuelen, int* flag))
SLUICE_FUNCTION(int, Info_get_nkeys, (MPI_Info info, int* nkeys))
SLUICE_FUNCTION(int, Info_get_nthkey, (MPI_Info info, int n, char* key))
SLUICE_FUNCTION(int, Info_create_env, (int argc, char* argv[], MPI_Info* info))

/* Errors */
SLUICE_FUNCTION(int, Error_class, (int errorcode, int* errorclass))
SLUICE_FUNCTION(int, Error_string, (int errorcode, char* string, int* resultlen))
SLUICE_FUNCTION(int, Add_error_class, (int* errorclass))
SLUICE_FUNCTION(int, Add_error_code, (int errorclass, int* errorcode))
SLUICE_FUNCTION(int, Add_error_string, (int errorcode, const char* string))
SLUICE_FUNCTION(int, Comm_create_errhandler, (MPI_Comm_errhandler_function* comm_errhandler_fn,
    MPI_Errhandler* errhandler))
SLUICE_FUNCTION(int, Comm_set_errhandler, (MPI_Comm comm, MPI_Errhandler errhandler))
SLUICE_FUNCTION(int, Comm_get_errhandler, (MPI_Comm comm, MPI_Errhandler* errhandler))
SLUICE_FUNCTION(int, Comm_call_errhandler, (MPI_Comm comm, int errorcode))
SLUICE_FUNCTION(int, Errhandler_free, (MPI_Errhandler* errhandler))

/* Large counts */
SLUICE_FUNCTION(int, Send_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm))
SLUICE_FUNCTION(int, Ssend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm))
SLUICE_FUNCTION(int, Rsend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm))
SLUICE_FUNCTION(int, Bsend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm))
SLUICE_FUNCTION(int, Recv_c, (void* buf, MPI_Count count, MPI_Datatype datatype, int source,
    int tag, MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Sendrecv_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    int dest, int sendtag, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int source,
    int recvtag, MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Sendrecv_replace_c, (void* buf, MPI_Count count, MPI_Datatype datatype,
    int dest, int sendtag, int source, int recvtag, MPI_Comm comm, MPI_Status* status))
SLUICE_FUNCTION(int, Buffer_attach_c, (void* buffer, MPI_Count size))
SLUICE_FUNCTION(int, Buffer_detach_c, (void* buffer_addr, MPI_Count* size))
SLUICE_FUNCTION(int, Isend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Issend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Irsend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ibsend_c, (const void* buf, MPI_Count count, MPI_Datatype datatype, int dest,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Irecv_c, (void* buf, MPI_Count count, MPI_Datatype datatype, int source,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Send_init_c, (const void* buf, MPI_Count count, MPI_Datatype datatype,
    int dest, int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ssend_init_c, (const void* buf, MPI_Count count, MPI_Datatype datatype,
    int dest, int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Rsend_init_c, (const void* buf, MPI_Count count, MPI_Datatype datatype,
    int dest, int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Bsend_init_c, (const void* buf, MPI_Count count, MPI_Datatype datatype,
    int dest, int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Recv_init_c, (void* buf, MPI_Count count, MPI_Datatype datatype, int source,
    int tag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Mrecv_c, (void* buf, MPI_Count count, MPI_Datatype datatype,
    MPI_Message* message, MPI_Status* status))
SLUICE_FUNCTION(int, Imrecv_c, (void* buf, MPI_Count count, MPI_Datatype datatype,
    MPI_Message* message, MPI_Request* request))
SLUICE_FUNCTION(int, Get_count_c, (const MPI_Status* status, MPI_Datatype datatype,
    MPI_Count* count))
SLUICE_FUNCTION(int, Get_elements_c, (const MPI_Status* status, MPI_Datatype datatype,
    MPI_Count* count))
SLUICE_FUNCTION(int, Bcast_c, (void* buffer, MPI_Count count, MPI_Datatype datatype, int root,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Gather_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Gatherv_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint displs[], MPI_Datatype recvtype,
    int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Scatter_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Scatterv_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint displs[], MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount,
    MPI_Datatype recvtype, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Allgather_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Allgatherv_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint displs[], MPI_Datatype recvtype,
    MPI_Comm comm))
SLUICE_FUNCTION(int, Alltoall_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Alltoallv_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[],
    const MPI_Aint rdispls[], MPI_Datatype recvtype, MPI_Comm comm))
SLUICE_FUNCTION(int, Alltoallw_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf,
    const MPI_Count recvcounts[], const MPI_Aint rdispls[], const MPI_Datatype recvtypes[],
    MPI_Comm comm))
SLUICE_FUNCTION(int, Reduce_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, int root, MPI_Comm comm))
SLUICE_FUNCTION(int, Allreduce_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Reduce_scatter_c, (const void* sendbuf, void* recvbuf,
    const MPI_Count recvcounts[], MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Reduce_scatter_block_c, (const void* sendbuf, void* recvbuf,
    MPI_Count recvcount, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Scan_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Exscan_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm))
SLUICE_FUNCTION(int, Ibcast_c, (void* buffer, MPI_Count count, MPI_Datatype datatype, int root,
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Igather_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Igatherv_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint displs[], MPI_Datatype recvtype,
    int root, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iscatter_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Iscatterv_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint displs[], MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount,
    MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iallgather_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iallgatherv_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint displs[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ialltoall_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ialltoallv_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[],
    const MPI_Aint rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ialltoallw_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf,
    const MPI_Count recvcounts[], const MPI_Aint rdispls[], const MPI_Datatype recvtypes[],
    MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ireduce_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, int root, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iallreduce_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Ireduce_scatter_c, (const void* sendbuf, void* recvbuf,
    const MPI_Count recvcounts[], MPI_Datatype datatype, MPI_Op op, MPI_Comm comm,
    MPI_Request* request))
SLUICE_FUNCTION(int, Ireduce_scatter_block_c, (const void* sendbuf, void* recvbuf,
    MPI_Count recvcount, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iscan_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Iexscan_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Bcast_init_c, (void* buffer, MPI_Count count, MPI_Datatype datatype, int root,
    MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Gather_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root,
    MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Gatherv_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint displs[],
    MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Scatter_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int root,
    MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Scatterv_init_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint displs[], MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount,
    MPI_Datatype recvtype, int root, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Allgather_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Allgatherv_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[], const MPI_Aint displs[],
    MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Alltoall_init_c, (const void* sendbuf, MPI_Count sendcount,
    MPI_Datatype sendtype, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, MPI_Comm comm,
    MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Alltoallv_init_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], MPI_Datatype sendtype, void* recvbuf, const MPI_Count recvcounts[],
    const MPI_Aint rdispls[], MPI_Datatype recvtype, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Alltoallw_init_c, (const void* sendbuf, const MPI_Count sendcounts[],
    const MPI_Aint sdispls[], const MPI_Datatype sendtypes[], void* recvbuf,
    const MPI_Count recvcounts[], const MPI_Aint rdispls[], const MPI_Datatype recvtypes[],
    MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Reduce_init_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, int root, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Allreduce_init_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Reduce_scatter_init_c, (const void* sendbuf, void* recvbuf,
    const MPI_Count recvcounts[], MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Reduce_scatter_block_init_c, (const void* sendbuf, void* recvbuf,
    MPI_Count recvcount, MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info,
    MPI_Request* request))
SLUICE_FUNCTION(int, Scan_init_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Exscan_init_c, (const void* sendbuf, void* recvbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op, MPI_Comm comm, MPI_Info info, MPI_Request* request))
SLUICE_FUNCTION(int, Op_create_c, (MPI_User_function_c* user_fn, int commute, MPI_Op* op))
SLUICE_FUNCTION(int, Reduce_local_c, (const void* inbuf, void* inoutbuf, MPI_Count count,
    MPI_Datatype datatype, MPI_Op op))
SLUICE_FUNCTION(int, Type_contiguous_c, (MPI_Count count, MPI_Datatype oldtype,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_vector_c, (MPI_Count count, MPI_Count blocklength, MPI_Count stride,
    MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_hvector_c, (MPI_Count count, MPI_Count blocklength,
    MPI_Count stride, MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_indexed_c, (MPI_Count count, const MPI_Count blocklengths[],
    const MPI_Count displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_hindexed_c, (MPI_Count count, const MPI_Count blocklengths[],
    const MPI_Count displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_indexed_block_c, (MPI_Count count, MPI_Count blocklength,
    const MPI_Count displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_hindexed_block_c, (MPI_Count count, MPI_Count blocklength,
    const MPI_Count displacements[], MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_struct_c, (MPI_Count count, const MPI_Count blocklengths[],
    const MPI_Count displacements[], const MPI_Datatype types[], MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_subarray_c, (int ndims, const MPI_Count sizes[],
    const MPI_Count subsizes[], const MPI_Count starts[], int order, MPI_Datatype oldtype,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_darray_c, (int size, int rank, int ndims, const MPI_Count gsizes[],
    const int distribs[], const int dargs[], const int psizes[], int order, MPI_Datatype oldtype,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_create_resized_c, (MPI_Datatype oldtype, MPI_Count lb, MPI_Count extent,
    MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_size_c, (MPI_Datatype datatype, MPI_Count* size))
SLUICE_FUNCTION(int, Type_get_extent_c, (MPI_Datatype datatype, MPI_Count* lb, MPI_Count* extent))
SLUICE_FUNCTION(int, Type_get_true_extent_c, (MPI_Datatype datatype, MPI_Count* true_lb,
    MPI_Count* true_extent))
SLUICE_FUNCTION(int, Type_get_envelope_c, (MPI_Datatype datatype, MPI_Count* num_integers,
    MPI_Count* num_addresses, MPI_Count* num_large_counts, MPI_Count* num_datatypes, int* combiner))
SLUICE_FUNCTION(int, Type_get_contents_c, (MPI_Datatype datatype, MPI_Count max_integers,
    MPI_Count max_addresses, MPI_Count max_large_counts, MPI_Count max_datatypes, int integers[],
    MPI_Aint addresses[], MPI_Count large_counts[], MPI_Datatype datatypes[]))
SLUICE_FUNCTION(int, Pack_c, (const void* inbuf, MPI_Count incount, MPI_Datatype datatype,
    void* outbuf, MPI_Count outsize, MPI_Count* position, MPI_Comm comm))
SLUICE_FUNCTION(int, Unpack_c, (const void* inbuf, MPI_Count insize, MPI_Count* position,
    void* outbuf, MPI_Count outcount, MPI_Datatype datatype, MPI_Comm comm))
SLUICE_FUNCTION(int, Pack_size_c, (MPI_Count incount, MPI_Datatype datatype, MPI_Comm comm,
    MPI_Count* size))
SLUICE_FUNCTION(int, Isendrecv_c, (const void* sendbuf, MPI_Count sendcount, MPI_Datatype sendtype,
    int dest, int sendtag, void* recvbuf, MPI_Count recvcount, MPI_Datatype recvtype, int source,
    int recvtag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Isendrecv_replace_c, (void* buf, MPI_Count count, MPI_Datatype datatype,
    int dest, int sendtag, int source, int recvtag, MPI_Comm comm, MPI_Request* request))
SLUICE_FUNCTION(int, Pack_external_c, (const char* datarep, const void* inbuf, MPI_Count incount,
    MPI_Datatype datatype, void* outbuf, MPI_Count outsize, MPI_Count* position))
SLUICE_FUNCTION(int, Unpack_external_c, (const char* datarep, const void* inbuf, MPI_Count insize,
    MPI_Count* position, void* outbuf, MPI_Count outcount, MPI_Datatype datatype))
SLUICE_FUNCTION(int, Pack_external_size_c, (const char* datarep, MPI_Count incount,
    MPI_Datatype datatype, MPI_Count* size))

/* Files */
SLUICE_FUNCTION(MPI_Fint, File_c2f, (MPI_File))
SLUICE_FUNCTION(int, File_call_errhandler, (MPI_File, int))
SLUICE_FUNCTION(int, File_close, (MPI_File*))
SLUICE_FUNCTION(int, File_create_errhandler, (MPI_File_errhandler_function*, MPI_Errhandler*))
SLUICE_FUNCTION(int, File_delete, (const char*, MPI_Info))
SLUICE_FUNCTION(MPI_File, File_f2c, (MPI_Fint))
SLUICE_FUNCTION(int, File_get_amode, (MPI_File, int*))
SLUICE_FUNCTION(int, File_get_atomicity, (MPI_File, int*))
SLUICE_FUNCTION(int, File_get_byte_offset, (MPI_File, MPI_Offset, MPI_Offset*))
SLUICE_FUNCTION(int, File_get_errhandler, (MPI_File, MPI_Errhandler*))
SLUICE_FUNCTION(int, File_get_group, (MPI_File, MPI_Group*))
SLUICE_FUNCTION(int, File_get_info, (MPI_File, MPI_Info*))
SLUICE_FUNCTION(int, File_get_position, (MPI_File, MPI_Offset*))
SLUICE_FUNCTION(int, File_get_position_shared, (MPI_File, MPI_Offset*))
SLUICE_FUNCTION(int, File_get_size, (MPI_File, MPI_Offset*))
SLUICE_FUNCTION(int, File_get_type_extent, (MPI_File, MPI_Datatype, MPI_Aint*))
SLUICE_FUNCTION(int, File_get_type_extent_c, (MPI_File, MPI_Datatype, MPI_Count*))
SLUICE_FUNCTION(int, File_get_view, (MPI_File, MPI_Offset*, MPI_Datatype*, MPI_Datatype*, char*))
SLUICE_FUNCTION(int, File_iread, (MPI_File, void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iread_all, (MPI_File, void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iread_all_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iread_at, (MPI_File, MPI_Offset, void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iread_at_all, (MPI_File, MPI_Offset, void*, int, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iread_at_all_c, (MPI_File, MPI_Offset, void*, MPI_Count, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iread_at_c, (MPI_File, MPI_Offset, void*, MPI_Count, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iread_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iread_shared, (MPI_File, void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iread_shared_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite, (MPI_File, const void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_all, (MPI_File, const void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_all_c, (MPI_File, const void*, MPI_Count, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_at, (MPI_File, MPI_Offset, const void*, int, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_at_all, (MPI_File, MPI_Offset, const void*, int, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_at_all_c, (MPI_File, MPI_Offset, const void*, MPI_Count,
    MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_at_c, (MPI_File, MPI_Offset, const void*, MPI_Count, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_c, (MPI_File, const void*, MPI_Count, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_shared, (MPI_File, const void*, int, MPI_Datatype, MPI_Request*))
SLUICE_FUNCTION(int, File_iwrite_shared_c, (MPI_File, const void*, MPI_Count, MPI_Datatype,
    MPI_Request*))
SLUICE_FUNCTION(int, File_open, (MPI_Comm comm, const char*, int, MPI_Info, MPI_File*))
SLUICE_FUNCTION(int, File_preallocate, (MPI_File, MPI_Offset))
SLUICE_FUNCTION(int, File_read, (MPI_File, void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_all, (MPI_File, void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_all_begin, (MPI_File, void*, int, MPI_Datatype))
SLUICE_FUNCTION(int, File_read_all_begin_c, (MPI_File, void*, MPI_Count, MPI_Datatype))
SLUICE_FUNCTION(int, File_read_all_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_all_end, (MPI_File, void*, MPI_Status*))
SLUICE_FUNCTION(int, File_read_at, (MPI_File, MPI_Offset, void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_at_all, (MPI_File, MPI_Offset, void*, int, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_read_at_all_begin, (MPI_File, MPI_Offset, void*, int, MPI_Datatype))
SLUICE_FUNCTION(int, File_read_at_all_begin_c, (MPI_File, MPI_Offset, void*, MPI_Count,
    MPI_Datatype))
SLUICE_FUNCTION(int, File_read_at_all_c, (MPI_File, MPI_Offset, void*, MPI_Count, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_read_at_all_end, (MPI_File, void*, MPI_Status*))
SLUICE_FUNCTION(int, File_read_at_c, (MPI_File, MPI_Offset, void*, MPI_Count, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_read_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_ordered, (MPI_File, void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_ordered_begin, (MPI_File, void*, int, MPI_Datatype))
SLUICE_FUNCTION(int, File_read_ordered_begin_c, (MPI_File, void*, MPI_Count, MPI_Datatype))
SLUICE_FUNCTION(int, File_read_ordered_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_ordered_end, (MPI_File, void*, MPI_Status*))
SLUICE_FUNCTION(int, File_read_shared, (MPI_File, void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_read_shared_c, (MPI_File, void*, MPI_Count, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_seek, (MPI_File, MPI_Offset, int))
SLUICE_FUNCTION(int, File_seek_shared, (MPI_File, MPI_Offset, int))
SLUICE_FUNCTION(int, File_set_atomicity, (MPI_File, int))
SLUICE_FUNCTION(int, File_set_errhandler, (MPI_File, MPI_Errhandler))
SLUICE_FUNCTION(int, File_set_info, (MPI_File, MPI_Info))
SLUICE_FUNCTION(int, File_set_size, (MPI_File, MPI_Offset))
SLUICE_FUNCTION(int, File_set_view, (MPI_File, MPI_Offset, MPI_Datatype, MPI_Datatype, const char*,
    MPI_Info))
SLUICE_FUNCTION(int, File_sync, (MPI_File))
SLUICE_FUNCTION(int, File_write, (MPI_File, const void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_write_all, (MPI_File, const void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_write_all_begin, (MPI_File, const void*, int, MPI_Datatype))
SLUICE_FUNCTION(int, File_write_all_begin_c, (MPI_File, const void*, MPI_Count, MPI_Datatype))
SLUICE_FUNCTION(int, File_write_all_c, (MPI_File, const void*, MPI_Count, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_write_all_end, (MPI_File, const void*, MPI_Status*))
SLUICE_FUNCTION(int, File_write_at, (MPI_File, MPI_Offset, const void*, int, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_write_at_all, (MPI_File, MPI_Offset, const void*, int, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_write_at_all_begin, (MPI_File, MPI_Offset, const void*, int,
    MPI_Datatype))
SLUICE_FUNCTION(int, File_write_at_all_begin_c, (MPI_File, MPI_Offset, const void*, MPI_Count,
    MPI_Datatype))
SLUICE_FUNCTION(int, File_write_at_all_c, (MPI_File, MPI_Offset, const void*, MPI_Count,
    MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_write_at_all_end, (MPI_File, const void*, MPI_Status*))
SLUICE_FUNCTION(int, File_write_at_c, (MPI_File, MPI_Offset, const void*, MPI_Count, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_write_c, (MPI_File, const void*, MPI_Count, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_write_ordered, (MPI_File, const void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_write_ordered_begin, (MPI_File, const void*, int, MPI_Datatype))
SLUICE_FUNCTION(int, File_write_ordered_begin_c, (MPI_File, const void*, MPI_Count, MPI_Datatype))
SLUICE_FUNCTION(int, File_write_ordered_c, (MPI_File, const void*, MPI_Count, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, File_write_ordered_end, (MPI_File, const void*, MPI_Status*))
SLUICE_FUNCTION(int, File_write_shared, (MPI_File, const void*, int, MPI_Datatype, MPI_Status*))
SLUICE_FUNCTION(int, File_write_shared_c, (MPI_File, const void*, MPI_Count, MPI_Datatype,
    MPI_Status*))
SLUICE_FUNCTION(int, Register_datarep, (const char*, MPI_Datarep_conversion_function*,
    MPI_Datarep_conversion_function*, MPI_Datarep_extent_function*, void*))
SLUICE_FUNCTION(int, Register_datarep_c, (const char*, MPI_Datarep_conversion_function_c*,
    MPI_Datarep_conversion_function_c*, MPI_Datarep_extent_function*, void*))

/* Names from MPI-1 */
SLUICE_FUNCTION(int, Address, (void* location, MPI_Aint* address))
SLUICE_FUNCTION(int, Type_hvector, (int count, int blocklength, MPI_Aint stride,
    MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_hindexed, (int count, int blocklengths[], MPI_Aint displacements[],
    MPI_Datatype oldtype, MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_struct, (int count, int blocklengths[], MPI_Aint displacements[],
    MPI_Datatype types[], MPI_Datatype* newtype))
SLUICE_FUNCTION(int, Type_extent, (MPI_Datatype datatype, MPI_Aint* extent))
SLUICE_FUNCTION(int, Type_lb, (MPI_Datatype datatype, MPI_Aint* displacement))
SLUICE_FUNCTION(int, Type_ub, (MPI_Datatype datatype, MPI_Aint* displacement))
SLUICE_FUNCTION(int, Keyval_create, (MPI_Copy_function* copy_fn, MPI_Delete_function* delete_fn,
    int* keyval, void* extra_state))
SLUICE_FUNCTION(int, Keyval_free, (int* keyval))
SLUICE_FUNCTION(int, Attr_put, (MPI_Comm comm, int keyval, void* attribute_val))
SLUICE_FUNCTION(int, Attr_get, (MPI_Comm comm, int keyval, void* attribute_val, int* flag))
SLUICE_FUNCTION(int, Attr_delete, (MPI_Comm comm, int keyval))
SLUICE_FUNCTION(int, Errhandler_create, (MPI_Comm_errhandler_function* comm_errhandler_fn,
    MPI_Errhandler* errhandler))
SLUICE_FUNCTION(int, Errhandler_set, (MPI_Comm comm, MPI_Errhandler errhandler))
SLUICE_FUNCTION(int, Errhandler_get, (MPI_Comm comm, MPI_Errhandler* errhandler))

/* The tool interface, which has no variables, categories or events */
SLUICE_FUNCTION(int, T_category_changed, (int*))
SLUICE_FUNCTION(int, T_category_get_categories, (int, int, int*))
SLUICE_FUNCTION(int, T_category_get_cvars, (int, int, int*))
SLUICE_FUNCTION(int, T_category_get_events, (int, int, int*))
SLUICE_FUNCTION(int, T_category_get_index, (const char*, int*))
SLUICE_FUNCTION(int, T_category_get_info, (int, char*, int*, char*, int*, int*, int*, int*))
SLUICE_FUNCTION(int, T_category_get_num, (int*))
SLUICE_FUNCTION(int, T_category_get_num_events, (int, int*))
SLUICE_FUNCTION(int, T_category_get_pvars, (int, int, int*))
SLUICE_FUNCTION(int, T_cvar_get_index, (const char*, int*))
SLUICE_FUNCTION(int, T_cvar_get_info, (int, char*, int*, int*, MPI_Datatype*, MPI_T_enum*, char*,
    int*, int*, int*))
SLUICE_FUNCTION(int, T_cvar_get_num, (int*))
SLUICE_FUNCTION(int, T_cvar_handle_alloc, (int, void*, MPI_T_cvar_handle*, int*))
SLUICE_FUNCTION(int, T_cvar_handle_free, (MPI_T_cvar_handle*))
SLUICE_FUNCTION(int, T_cvar_read, (MPI_T_cvar_handle, void*))
SLUICE_FUNCTION(int, T_cvar_write, (MPI_T_cvar_handle, const void*))
SLUICE_FUNCTION(int, T_enum_get_info, (MPI_T_enum, int*, char*, int*))
SLUICE_FUNCTION(int, T_enum_get_item, (MPI_T_enum, int, int*, char*, int*))
SLUICE_FUNCTION(int, T_event_callback_get_info, (MPI_T_event_registration, MPI_T_cb_safety,
    MPI_Info*))
SLUICE_FUNCTION(int, T_event_callback_set_info, (MPI_T_event_registration, MPI_T_cb_safety,
    MPI_Info))
SLUICE_FUNCTION(int, T_event_copy, (MPI_T_event_instance, void*))
SLUICE_FUNCTION(int, T_event_get_index, (const char*, int*))
SLUICE_FUNCTION(int, T_event_get_info, (int, char*, int*, int*, MPI_Datatype*, MPI_Aint*, int*,
    MPI_T_enum*, MPI_Info*, char*, int*, int*))
SLUICE_FUNCTION(int, T_event_get_num, (int*))
SLUICE_FUNCTION(int, T_event_get_source, (MPI_T_event_instance, int*))
SLUICE_FUNCTION(int, T_event_get_timestamp, (MPI_T_event_instance, MPI_Count*))
SLUICE_FUNCTION(int, T_event_handle_alloc, (int, void*, MPI_Info, MPI_T_event_registration*))
SLUICE_FUNCTION(int, T_event_handle_free, (MPI_T_event_registration, void*,
    MPI_T_event_free_cb_function))
SLUICE_FUNCTION(int, T_event_handle_get_info, (MPI_T_event_registration, MPI_Info*))
SLUICE_FUNCTION(int, T_event_handle_set_info, (MPI_T_event_registration, MPI_Info))
SLUICE_FUNCTION(int, T_event_read, (MPI_T_event_instance, int, void*))
SLUICE_FUNCTION(int, T_event_register_callback, (MPI_T_event_registration, MPI_T_cb_safety,
    MPI_Info, void*, MPI_T_event_cb_function))
SLUICE_FUNCTION(int, T_event_set_dropped_handler, (MPI_T_event_registration,
    MPI_T_event_dropped_cb_function))
SLUICE_FUNCTION(int, T_finalize, (void))
SLUICE_FUNCTION(int, T_init_thread, (int, int*))
SLUICE_FUNCTION(int, T_pvar_get_index, (const char*, int, int*))
SLUICE_FUNCTION(int, T_pvar_get_info, (int, char*, int*, int*, int*, MPI_Datatype*, MPI_T_enum*,
    char*, int*, int*, int*, int*, int*))
SLUICE_FUNCTION(int, T_pvar_get_num, (int*))
SLUICE_FUNCTION(int, T_pvar_handle_alloc, (MPI_T_pvar_session, int, void*, MPI_T_pvar_handle*,
    int*))
SLUICE_FUNCTION(int, T_pvar_handle_free, (MPI_T_pvar_session, MPI_T_pvar_handle*))
SLUICE_FUNCTION(int, T_pvar_read, (MPI_T_pvar_session, MPI_T_pvar_handle, void*))
SLUICE_FUNCTION(int, T_pvar_readreset, (MPI_T_pvar_session, MPI_T_pvar_handle, void*))
SLUICE_FUNCTION(int, T_pvar_reset, (MPI_T_pvar_session, MPI_T_pvar_handle))
SLUICE_FUNCTION(int, T_pvar_session_create, (MPI_T_pvar_session*))
SLUICE_FUNCTION(int, T_pvar_session_free, (MPI_T_pvar_session*))
SLUICE_FUNCTION(int, T_pvar_start, (MPI_T_pvar_session, MPI_T_pvar_handle))
SLUICE_FUNCTION(int, T_pvar_stop, (MPI_T_pvar_session, MPI_T_pvar_handle))
SLUICE_FUNCTION(int, T_pvar_write, (MPI_T_pvar_session, MPI_T_pvar_handle, const void*))
SLUICE_FUNCTION(int, T_source_get_info, (int, char*, int*, char*, int*, MPI_T_source_order*,
    MPI_Count*, MPI_Count*, MPI_Info*))
SLUICE_FUNCTION(int, T_source_get_num, (int*))
SLUICE_FUNCTION(int, T_source_get_timestamp, (int, MPI_Count*))
