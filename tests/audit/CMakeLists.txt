include(../support/job_tests.cmake)

sluice_test_program(audit_client client/corners.cpp client/lane.cpp client/load.cpp client/main.cpp
                    client/record.cpp)

# The checker holds memory to the documented sum, which a sanitizer's own would exceed.
if(NOT SLUICE_SANITIZE)
  sluice_job_tests(promises Promises 6)
endif()
