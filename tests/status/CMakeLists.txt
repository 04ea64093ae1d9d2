include(../support/job_tests.cmake)

sluice_test_program(status_scenes scenes.cpp)

sluice_job_tests(status Status 2)
sluice_job_tests(status Silence 4)
sluice_job_tests(deadlock Deadlock 1)
sluice_job_tests(deadlock MerelySlow 1)
sluice_job_tests(report Report 2)
sluice_job_tests(report Metrics 1)
if(NOT SLUICE_SANITIZE)
  sluice_job_tests(status Scale 1024)
endif()
