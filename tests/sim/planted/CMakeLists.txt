# Shows that the checker can fail. Each .bug file is planted in a copy of one source file, which the
# linker then takes in place of the library's. The shipped code has no switches for bugs.
file(GLOB bugs CONFIGURE_DEPENDS *.bug)
foreach(bug ${bugs})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bug})
  get_filename_component(name ${bug} NAME_WE)
  file(READ ${bug} text)
  string(REGEX MATCH "\nin: ([^\n]*)\ncaught: ([^\n]*)" _ "${text}")
  set(source ${PROJECT_SOURCE_DIR}/src/protocol/${CMAKE_MATCH_1})
  set(complaint "seed [0-9]+: ${CMAKE_MATCH_2}")

  add_custom_command(
    OUTPUT ${name}.cpp
    COMMAND ${CMAKE_COMMAND} -DBUG=${bug} -DSOURCE=${source} -DOUTPUT=${name}.cpp -P
            ${CMAKE_CURRENT_SOURCE_DIR}/plant.cmake
    DEPENDS ${bug} ${source} plant.cmake)
  add_executable(planted_${name} ${name}.cpp)
  target_link_libraries(planted_${name} PRIVATE simulator_objects)
  target_compile_options(planted_${name} PRIVATE -w)
  set_target_properties(planted_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY .)

  set(workload)
  if(name MATCHES ^window_)
    set(workload --windows)
  endif()
  # The complaint must be the checker's own: a crash or a failed invariant does not count.
  # Once sed has seen it, the simulator's next line meets a closed pipe, which ends the run.
  add_test(NAME sim_planted_${name}
           COMMAND sh -c [["$@" | sed -E "/$0/q"]] ${complaint}
                   $<TARGET_FILE:planted_${name}> --seeds 20000 --jobs 4 --failures 30 ${workload})
  set_tests_properties(sim_planted_${name} PROPERTIES
    PASS_REGULAR_EXPRESSION ${complaint} PROCESSORS 4 LABELS sim
    COST ${starts_early})
endforeach()
