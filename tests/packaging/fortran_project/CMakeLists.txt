# A user's project in Fortran, which knows nothing of Sluice. It has a program for each interface.
cmake_minimum_required(VERSION 3.22)
project(User LANGUAGES Fortran)

find_package(MPI REQUIRED)
foreach(interface MPIF_H USE_MPI USE_MPI_F08)
  add_executable(${interface} which_library.F90)
  target_compile_definitions(${interface} PRIVATE ${interface})
  target_link_libraries(${interface} PRIVATE MPI::MPI_Fortran)
  install(TARGETS ${interface})
endforeach()
