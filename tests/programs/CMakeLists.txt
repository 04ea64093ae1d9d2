add_executable(sabotaged_main_job saboteur.cpp)
target_link_libraries(sabotaged_main_job PRIVATE main_job_objects bench_common)

foreach(suite Imaging MainJob Micro)
  sluice_python_test(programs.${suite} test_programs.${suite})
endforeach()
sluice_python_test(programs.Series test_series PROCESSORS 8 COST ${starts_first})
sluice_job_tests(stopwatch Stopwatch 4)
