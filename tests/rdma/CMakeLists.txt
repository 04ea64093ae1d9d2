# `make test-rdma` runs these tests; ctest does not, since they need an emulator and take minutes.
add_library(verbs_saboteur MODULE EXCLUDE_FROM_ALL verbs_saboteur.cpp)
target_include_directories(verbs_saboteur PRIVATE ${CMAKE_BINARY_DIR}/include)
set_target_properties(verbs_saboteur PROPERTIES CXX_VISIBILITY_PRESET default
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
sluice_test_program(many_transfers many_transfers.cpp)
