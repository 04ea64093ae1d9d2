# sluice_optional_part(OPTION FOUND DESCRIPTION) makes an option that is on by default if the variable
# FOUND names something. Whoever turns it on without that gets an error.
function(sluice_optional_part name found description)
  if(${found})
    option(${name} "${description}" ON)
  else()
    option(${name} "${description}" OFF)
    if(${name})
      message(FATAL_ERROR "${name} is on, but ${found} was not found. Set that, or give -D${name}=OFF.")
    endif()
  endif()
  message(STATUS "${name}=${${name}}: ${description}")
endfunction()

# Not one of CMake's languages, since the C++ compiler's options, such as clang's, are not for it.
find_program(GFORTRAN NAMES $ENV{FC} gfortran)
sluice_optional_part(SLUICE_FORTRAN GFORTRAN "mpif.h, the modules and mpifort")

# These two need only headers. Each library is loaded in a job that uses it.
find_path(PMIX_INCLUDE_DIR pmix.h PATHS /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/pmix2/include)
sluice_optional_part(SLUICE_PMIX PMIX_INCLUDE_DIR "jobs under launchers that speak only PMIx")
find_path(LIBFABRIC_INCLUDE_DIR rdma/fabric.h)
sluice_optional_part(SLUICE_LIBFABRIC LIBFABRIC_INCLUDE_DIR "RDMA, by --bulk libfabric")

# None of these is installed, so only the presets turn them on.
option(SLUICE_EXAMPLES "The demo's program, which needs libpng" OFF)
option(SLUICE_BENCHMARKS "The benchmarks" OFF)
option(SLUICE_TESTS "The tests, which need GoogleTest" OFF)
