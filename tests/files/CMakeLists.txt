file(GLOB sources CONFIGURE_DEPENDS model/*.cpp plan/*.cpp play/*.cpp)
sluice_test_program(random_files random_files.cpp ${sources})
target_link_libraries(random_files PRIVATE CLI11::CLI11)

# add_random_test(NAME FIRST_SEED SEEDS PROCESSORS [OPTION_OF_SLUICE_RUN...] [ARGUMENTS ...])
function(add_random_test name first_seed seeds processors)
  cmake_parse_arguments(program "" "" ARGUMENTS ${ARGN})
  if(SLUICE_SANITIZE)
    math(EXPR seeds "${seeds} / 10")
  endif()
  add_test(NAME files.random.${name}
           COMMAND ${CMAKE_BINARY_DIR}/bin/sluice run ${program_UNPARSED_ARGUMENTS}
                   $<TARGET_FILE:random_files> --first-seed ${first_seed} --seeds ${seeds}
                   ${program_ARGUMENTS})
  set_tests_properties(files.random.${name} PROPERTIES TIMEOUT 300 PROCESSORS ${processors}
                       COST ${starts_early})
endfunction()

add_random_test(one_rank 100000 2500 1 -n 1)
add_random_test(one_rank_again 150000 2500 1 -n 1)
add_random_test(two_ranks 200000 2000 2 -n 2)
add_random_test(three_ranks 250000 1000 3 -n 3)
add_random_test(four_ranks 300000 1000 4 -n 4)
add_random_test(nodes_small_pool 400000 1000 4 -n 3 --local-nodes 3 --pool 16K)
add_random_test(uneven_nodes_small_pool 500000 500 4 -n 5 --local-nodes 2 --pool 16K)
# The others keep their file in memory, where a sync costs nothing.
add_random_test(on_disk 600000 30 2 -n 3 ARGUMENTS --folder ${CMAKE_CURRENT_BINARY_DIR})

sluice_test_program(known_cases known_cases.cpp)
foreach(case pending_collective_writes pending_collective_reads hindexed_of_one_element_subarray
             external32_with_a_derived_memory_type external32_with_a_derived_file_type)
  add_test(NAME files.known.${case}
           COMMAND ${CMAKE_BINARY_DIR}/bin/sluice run -n 1 $<TARGET_FILE:known_cases> ${case})
  set_tests_properties(files.known.${case} PROPERTIES TIMEOUT 60)
endforeach()

foreach(subject saving names pointers locks torn survivors)
  sluice_test_program(file_faults_${subject} faults/${subject}.c faults/faulty_file_system.c)
  target_link_libraries(file_faults_${subject} PRIVATE Threads::Threads)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS faults/${subject}.c)
  file(STRINGS faults/${subject}.c lines REGEX "^  CASE\\(")
  string(REGEX MATCHALL "[a-z0-9_]+" cases "${lines}")
  foreach(case ${cases})
    add_test(NAME files.${subject}.${case}
             COMMAND ${CMAKE_BINARY_DIR}/bin/sluice run -n 4 --local-nodes 2
                     $<TARGET_FILE:file_faults_${subject}> ${case})
    set_tests_properties(files.${subject}.${case} PROPERTIES TIMEOUT 120 PROCESSORS 2)
    if(subject STREQUAL survivors)
      set_tests_properties(files.${subject}.${case} PROPERTIES ENVIRONMENT SLUICE_GRACE=100
                           PASS_REGULAR_EXPRESSION "the file is right"
                           FAIL_REGULAR_EXPRESSION "does not hold|Sanitizer")
    endif()
  endforeach()
endforeach()
set_tests_properties(files.locks.a_dead_ranks_half_write_is_not_read PROPERTIES
                     PASS_REGULAR_EXPRESSION "the read failed with the job"
                     FAIL_REGULAR_EXPRESSION "does not hold|Sanitizer")
set_tests_properties(files.torn.a_later_write_leaves_the_note_of_one_that_the_failure_has_stopped
                     PROPERTIES PASS_REGULAR_EXPRESSION "the note has stayed"
                     FAIL_REGULAR_EXPRESSION "does not hold|Sanitizer")
set_tests_properties(files.torn.survivors_take_turns_to_save_on_nfs
                     files.torn.a_survivor_waits_for_its_turn_to_mend PROPERTIES
                     PASS_REGULAR_EXPRESSION "all have saved"
                     FAIL_REGULAR_EXPRESSION "does not hold|Sanitizer")
