add_executable(sabotaged_main_job saboteur.cpp)
target_link_libraries(sabotaged_main_job PRIVATE main_job_objects bench_common)
target_compile_definitions(sabotaged_main_job PRIVATE SPOILED_CALL=10)
add_executable(sabotaged_survey saboteur.cpp)
# A row takes as few as nine turns, if its first timed one meets a stall.
target_compile_definitions(sabotaged_survey PRIVATE SPOILED_CALL=5)
target_link_libraries(sabotaged_survey PRIVATE survey_objects bench_common)

foreach(suite Imaging MainJob Micro ReceiveOrders Survey BareStep)
  sluice_python_test(programs.${suite} test_programs.${suite})
endforeach()
sluice_python_test(programs.Series test_series PROCESSORS 8 COST ${starts_before_all})
sluice_job_tests(stopwatch Stopwatch 4)
