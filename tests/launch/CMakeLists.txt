sluice_test_program(unruly unruly.c)
target_link_libraries(unruly PRIVATE Threads::Threads)
sluice_test_program(watched watched.c)
target_link_libraries(watched PRIVATE Threads::Threads)
sluice_test_program(slow_clock slow_clock.c)
sluice_test_program(scribbler scribbler.cpp)
target_include_directories(scribbler PRIVATE ${PROJECT_SOURCE_DIR}/src)
add_executable(without_keyrings without_keyrings.c)
set_target_properties(without_keyrings PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_executable(without_pidfds without_pidfds.c)
set_target_properties(without_pidfds PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_library(stop_after_connect MODULE stop_after_connect.c)
set_target_properties(stop_after_connect PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_library(hold_the_end MODULE hold_the_end.c)
set_target_properties(hold_the_end PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_library(own_exit MODULE own_exit.c)
set_target_properties(own_exit PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
add_library(late_exit MODULE late_exit.c)
set_target_properties(late_exit PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
# Each of these mostly waits, so they are tests of their own.
list(FILTER suites EXCLUDE REGEX "test_(silence_limit|misjudged).py$")
sluice_job_tests(misjudged Misjudged 1)
sluice_job_tests(silence_limit SilenceLimit 1)
foreach(suite ${suites})
  get_filename_component(module ${suite} NAME_WE)
  string(REPLACE "test_" "launch." name ${module})
  sluice_python_test(${name} ${module} TIMEOUT 600 COST ${starts_early})
  if(module MATCHES "slurm|_arrival|_start|_ending|_silence|signals|cold_network")
    set_tests_properties(${name} PROPERTIES COST ${starts_first})
  endif()
endforeach()
set_tests_properties(launch.scale PROPERTIES RUN_SERIAL TRUE LABELS whole_machine)
if(SLUICE_SANITIZE)
  # Thousands of sanitized processes do not fit in memory, and others' faults are not ours.
  set_tests_properties(launch.scale launch.system_library launch.slurm
                       launch.slurm_silence launch.slurm_start launch.slurm_allocation
                       launch.slurm_ending launch.slurm_pmix_ending launch.slurm_arrival
                       launch.slurm_pmix launch.slurm_frozen launch.slurm_nested launch.slurm_input
                       launch.slurm_wrappers launch.slurm_lost_agent launch.slurm_second_fault
                       PROPERTIES DISABLED TRUE)
endif()
