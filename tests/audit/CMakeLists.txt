include(../support/job_tests.cmake)

file(GLOB client CONFIGURE_DEPENDS client/*.cpp)
sluice_test_program(audit_client ${client})

# The checker holds memory to the documented sum, which a sanitizer's own would exceed.
if(NOT SLUICE_SANITIZE)
  sluice_job_tests(promises Promises 4)
  sluice_job_tests(promises InTime ${whole_machine})
endif()
