# A user's project, which knows nothing of Sluice.
cmake_minimum_required(VERSION 3.22)
project(User LANGUAGES C CXX)

find_package(MPI REQUIRED)
add_executable(hello hello.c)
target_link_libraries(hello PRIVATE MPI::MPI_C)

enable_testing()
add_test(NAME hello COMMAND ${MPIEXEC_EXECUTABLE} ${MPIEXEC_NUMPROC_FLAG} 2 $<TARGET_FILE:hello>)
set_tests_properties(hello PROPERTIES PASS_REGULAR_EXPRESSION "2 ranks on Sluice")
