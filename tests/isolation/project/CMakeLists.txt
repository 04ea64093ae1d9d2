# Tests for test_isolation.py to run, registered as any of the real ones may be.
cmake_minimum_required(VERSION 3.22)
project(Neighbours NONE)
enable_testing()
include(../../support/job_tests.cmake)

set(neighbour Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/neighbour.py)
add_test(NAME pair.first COMMAND ${neighbour} first second)
add_test(NAME pair.second COMMAND ${neighbour} second first)
add_test(NAME leaves_a_process COMMAND sh -c "setsid sleep 600 >&- 2>&- & echo $! > pid")
add_test(NAME passes COMMAND sh -c "false; true")
add_test(NAME fails COMMAND sh -c "true; exit 3")
add_test(NAME crashes COMMAND sh -c "kill -KILL $$")
