# Every test runs under the script `isolate`. This replaces add_test itself, so that no test can be
# registered without it. CMake keeps the original as _add_test.
include_guard(GLOBAL)
find_package(Python3 REQUIRED COMPONENTS Interpreter)

function(add_test)
  cmake_parse_arguments(PARSE_ARGV 0 test "" "NAME;WORKING_DIRECTORY" COMMAND)
  if(NOT test_NAME OR DEFINED test_UNPARSED_ARGUMENTS)
    message(FATAL_ERROR "write add_test(NAME name COMMAND word... [WORKING_DIRECTORY folder])")
  endif()
  if(NOT test_WORKING_DIRECTORY)
    set(test_WORKING_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  endif()
  # CMake looks a target up only if it is the first word. The list is not taken apart for this,
  # since that would split a word that has a semicolon.
  list(GET test_COMMAND 0 program)
  if(TARGET ${program})
    string(LENGTH ${program} length)
    string(SUBSTRING "${test_COMMAND}" ${length} -1 arguments)
    set(test_COMMAND "$<TARGET_FILE:${program}>${arguments}")
  endif()
  _add_test(NAME ${test_NAME} WORKING_DIRECTORY ${test_WORKING_DIRECTORY}
            COMMAND Python3::Interpreter ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/isolate ${test_COMMAND})
endfunction()
