sluice_job_tests(isolation Isolation 1)

# The other tests trust the check for leaks at each exit.
if(SLUICE_SANITIZE MATCHES address)
  add_library(thread_block MODULE thread_block.c)
  set_target_properties(thread_block PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_executable(unlucky_thread unlucky_thread.cpp)
  target_link_libraries(unlucky_thread PRIVATE Threads::Threads ${CMAKE_DL_LIBS})
  add_test(NAME isolation.leak_check_passes COMMAND unlucky_thread $<TARGET_FILE:thread_block>)
  add_test(NAME isolation.leak_check_fails COMMAND unlucky_thread $<TARGET_FILE:thread_block> leak)
  set_tests_properties(isolation.leak_check_fails PROPERTIES PASS_REGULAR_EXPRESSION "detected memory leaks")
endif()
