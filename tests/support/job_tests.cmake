include_guard()
include(${CMAKE_CURRENT_LIST_DIR}/isolation.cmake)

# ctest runs a test that asks for more processors than it has all alone.
set(whole_machine 1024)

# ctest starts the tests with the highest COST first, and in a fresh build it knows no costs. A test
# that takes about a minute or more gets this one, or the run would end with it running alone.
set(starts_first 1000)
# One that also asks for several processors must come before those. Otherwise tests that ask for one
# take each processor that becomes free, and it starts last.
set(starts_before_all 10000)
# Next come the groups in which some take 20 s. The short tests come last, and fill the gaps.
set(starts_early 100)

# sluice_test_program(NAME SOURCE...) builds a plain MPI program as build/tests/NAME.
function(sluice_test_program name)
  add_executable(${name} ${ARGN})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE mpich)
endfunction()

# sluice_python_test(NAME WHAT [PROPERTY VALUE]...) registers a module, class or method of this
# folder's Python, such as test_library.Endings, as one test.
function(sluice_python_test name what)
  set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support
                  TEST_BUILD_DIR=${CMAKE_BINARY_DIR} TEST_SANITIZERS=${SLUICE_SANITIZE})
  add_test(NAME ${name} COMMAND python3 -B -m unittest ${what}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT "${environment}" ${ARGN})
endfunction()

# sluice_job_tests(MODULE CLASS PROCESSORS [EXCEPT_METHOD...]) registers each test method of a
# Python class as the test FOLDER.MODULE.CLASS.METHOD, less the "test_" prefixes. MODULE may
# begin with a subfolder, which is no part of the name.
function(sluice_job_tests path class processors)
  cmake_path(GET path FILENAME module)
  cmake_path(REPLACE_FILENAME path test_${module})
  string(REPLACE / . python_module ${path})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path}.py)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME folder)
  if(processors EQUAL whole_machine)
    set(properties LABELS whole_machine)
  else()
    set(properties COST ${starts_early})
  endif()
  set(seconds 300)
  if(SLUICE_SANITIZE AND folder STREQUAL e2e)
    set(seconds 600) # some run nine jobs in a row
  endif()
  file(STRINGS ${path}.py lines REGEX "^class |^    def test_")
  foreach(line IN LISTS lines)
    if(line MATCHES "^class ([A-Za-z]+)")
      set(current_class ${CMAKE_MATCH_1})
    elseif(current_class STREQUAL class AND line MATCHES "def test_([a-z0-9_]+)")
      set(method ${CMAKE_MATCH_1})
      if(NOT method IN_LIST ARGN)
        sluice_python_test(${folder}.${module}.${class}.${method}
                           ${python_module}.${class}.test_${method} PROCESSORS ${processors}
                           TIMEOUT ${seconds} SKIP_REGULAR_EXPRESSION "OK \\(skipped" ${properties})
      endif()
    endif()
  endforeach()
endfunction()
