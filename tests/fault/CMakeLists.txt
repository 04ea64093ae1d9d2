sluice_test_program(recording_client client/main.cpp client/record.cpp client/recorded_mpi.cpp)
target_link_libraries(recording_client PRIVATE CLI11::CLI11)

# These mostly wait.
sluice_job_tests(checker DoctoredRecords 1)
sluice_job_tests(processes Fatal 1)
sluice_job_tests(processes OnlyDelay 1)
sluice_job_tests(hosted UnderHydra 1)
sluice_job_tests(network Fatal 1)
sluice_job_tests(network OnlyDelay 1)
sluice_job_tests(strangers OnTheNetwork 2)
sluice_job_tests(strangers OnThisMachine 1)
if(NOT SLUICE_SANITIZE)  # a sanitizer must be the first library loaded
  sluice_job_tests(clock WallClock 1)
endif()
