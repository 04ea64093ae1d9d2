cmake_minimum_required(VERSION 3.22)
project(Sluice VERSION 0.1.0 LANGUAGES C CXX)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/layers.cmake)
include(cmake/private_cxx_library.cmake)
enable_testing()

add_subdirectory(src)
add_subdirectory(bench)
add_subdirectory(packaging)
add_subdirectory(examples)
add_subdirectory(tests)
