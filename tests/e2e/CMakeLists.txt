foreach(program connections extra_memory flood footprint frozen full_pool held_calls incast large late_collector neighbours pending_collectives phases progress random_requests requests reverse_tags ring_graph staggered stalled timesteps turns)
  sluice_test_program(e2e_${program} programs/${program}.cpp)
endforeach()
sluice_test_program(e2e_wakeups programs/wakeups.cpp)
target_link_libraries(e2e_wakeups PRIVATE sluice_shm)
# A sanitizer calls it from within its own hooks, where it would misjudge it.
add_library(without_ticks MODULE without_ticks.cpp)
target_compile_options(without_ticks PRIVATE -fno-sanitize=all)
set_target_properties(without_ticks PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests
                                               CXX_VISIBILITY_PRESET default)

sluice_job_tests(overflow Incast ${whole_machine})
sluice_job_tests(overflow FullPool 4)
sluice_job_tests(held_calls HeldCalls 4)
sluice_job_tests(held_calls ReverseTags 2)
sluice_job_tests(requests Requests 4)
sluice_job_tests(requests RandomRequests 4)
sluice_job_tests(overflow Recoveries 8)
sluice_job_tests(overflow Memory 8)
sluice_job_tests(overflow StalledRecovery 2)
sluice_job_tests(advice Advice 4)
sluice_job_tests(connections Connections 4)
sluice_job_tests(connections BesideARecovery 2)
sluice_job_tests(flows SharedFlow 4)
sluice_job_tests(frozen FrozenSender 4)
if(SLUICE_SANITIZE)
  set(company PROCESSORS 16 COST ${starts_early})
else()
  set(company PROCESSORS ${whole_machine} LABELS whole_machine)
endif()
sluice_python_test(e2e.frozen.FrozenSenderWithCores test_frozen.FrozenSenderWithCores
                   TIMEOUT 600 ${company})
sluice_job_tests(frozen FrozenRelay 4)
sluice_job_tests(large Fallback 4)
if(NOT SLUICE_SANITIZE)
  sluice_job_tests(large Check ${whole_machine})
endif()
sluice_job_tests(progress Progress 4)
# Beside compilers, each wake-up is charged up to four times as much processor time.
sluice_job_tests(progress Idle ${whole_machine})
sluice_job_tests(progress PendingCollectives 2)
sluice_job_tests(progress SparseGraph 8)
sluice_job_tests(timesteps SameBits 8)
sluice_job_tests(turns SlowLink 2)
sluice_job_tests(wakeups WithoutTicks 2)
sluice_job_tests(wakeups LostWakeups 1)
if(NOT SLUICE_SANITIZE)
  sluice_job_tests(footprint Footprint 4)  # a sanitizer has threads and address space of its own
  sluice_job_tests(growth WideMachine 16)
  sluice_job_tests(timesteps Scale ${whole_machine} 1000_nodes)
endif()

# Only the tests need MPICH. A sanitized library cannot be loaded into a plain program.
find_program(MPICH_CXX mpicxx.mpich)
if(MPICH_CXX AND NOT SLUICE_SANITIZE)
  set(binary ${CMAKE_BINARY_DIR}/tests/e2e_timesteps_mpich)
  add_custom_command(
    OUTPUT ${binary} DEPFILE ${binary}.d
    COMMAND ${MPICH_CXX} -std=c++20 -O2 -DMPICH_SKIP_MPICXX -I${PROJECT_SOURCE_DIR}/tests
            -MMD -MF ${binary}.d -Wl,--as-needed -o ${binary}
            ${CMAKE_CURRENT_SOURCE_DIR}/programs/timesteps.cpp)
  add_custom_target(e2e_built_against_mpich ALL DEPENDS ${binary})
  sluice_job_tests(timesteps BuiltAgainstMpich 4)
endif()
