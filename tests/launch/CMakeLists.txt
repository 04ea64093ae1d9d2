find_package(Python3 REQUIRED COMPONENTS Interpreter)

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite ${suites})
  get_filename_component(module ${suite} NAME_WE)
  string(REPLACE "test_" "launch." name ${module})
  add_test(NAME ${name} COMMAND Python3::Interpreter -B -m unittest ${module}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES TIMEOUT 600 PROCESSORS 2
    ENVIRONMENT "BUILD_DIRECTORY=${CMAKE_BINARY_DIR};SANITIZERS=${SLUICE_SANITIZE}")
endforeach()
set_tests_properties(launch.scale PROPERTIES RUN_SERIAL TRUE)
if(SLUICE_SANITIZE)
  # Thousands of sanitized processes do not fit in memory, and others' faults are not ours.
  set_tests_properties(launch.scale launch.system_library launch.slurm
                       launch.slurm_silence PROPERTIES DISABLED TRUE)
endif()
