// What a program may ask about the library: its binary interface, the hardware, and GPUs.
#include "mpi/entry.h"
#include "mpi/objects/info.h"

namespace sluice::mpi {

// These three say that Sluice does not have MPI 5's standard binary interface.

SLUICE_MPI(Abi_get_version)(int* major, int* minor) {
  return enter_any_time(__func__, MPI_COMM_WORLD,
                        [&] { required(major, "major") = required(minor, "minor") = -1; });
}

SLUICE_MPI(Abi_get_info)(MPI_Info* info) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] { required(info, "info") = MPI_INFO_NULL; });
}

SLUICE_MPI(Abi_get_fortran_info)(MPI_Info* info) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] { required(info, "info") = MPI_INFO_NULL; });
}

// The machine is the only level of the hardware by which MPI_Comm_split_type splits.
SLUICE_MPI(Get_hw_resource_info)(MPI_Info* info) {
  return enter(__func__, [&] {
    const std::vector<Info::Hint> resources = {{"mpi_shared_memory", "true"}};
    required(info, "info") = Info::create(resources)->give_to_program();
  });
}

// These return an answer, and not an error code. Programs ask before they have loaded CUDA's
// driver, so the answer does not depend on that.
SLUICE_MPIX(Query_cuda_support)() { return 1; }
SLUICE_MPIX(Query_ze_support)() { return 0; }
SLUICE_MPIX(Query_hip_support)() { return 0; }

SLUICE_MPIX(GPU_query_support)(int kind, int* is_supported) {
  return enter_any_time(__func__, MPI_COMM_WORLD, [&] {
    int& answer = required(is_supported, "is_supported");
    switch (kind) {
      case MPIX_GPU_SUPPORT_CUDA:
        answer = PMPIX_Query_cuda_support();
        break;
      case MPIX_GPU_SUPPORT_ZE:
        answer = PMPIX_Query_ze_support();
        break;
      case MPIX_GPU_SUPPORT_HIP:
        answer = PMPIX_Query_hip_support();
        break;
      default:
        fail(MPI_ERR_ARG, "{} is not a kind of GPU", kind);
    }
  });
}

}  // namespace sluice::mpi
