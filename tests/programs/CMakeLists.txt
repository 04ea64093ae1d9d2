add_executable(sabotaged_main_job saboteur.cpp)
target_link_libraries(sabotaged_main_job PRIVATE main_job_objects bench_common)
set_target_properties(sabotaged_main_job PROPERTIES RUNTIME_OUTPUT_DIRECTORY
                                                    ${CMAKE_BINARY_DIR}/tests)

foreach(suite Imaging MainJob Micro)
  add_test(NAME programs.${suite} COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_programs.py
                                          ${suite})
  set_tests_properties(programs.${suite} PROPERTIES ENVIRONMENT BUILD_FOLDER=${CMAKE_BINARY_DIR})
endforeach()

add_test(NAME programs.Series COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_series.py)
set_tests_properties(programs.Series PROPERTIES ENVIRONMENT BUILD_FOLDER=${CMAKE_BINARY_DIR}
                                                PROCESSORS 8)
