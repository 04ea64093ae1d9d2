find_package(GTest REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(unit_tests ${sources})
target_link_libraries(unit_tests PRIVATE sluice_agent sluice_protocol sluice_os sluice_launch sluice_mpi
                      GTest::gtest_main)
if(IPSEC_MB_LIBRARY)
  set_property(SOURCE protocol/common/tags_test.cpp PROPERTY COMPILE_DEFINITIONS SLUICE_HAS_IPSEC_MB)
endif()

if(SLUICE_SANITIZE MATCHES thread)
  # The others have one thread, and would take minutes.
  add_test(NAME unit COMMAND unit_tests --gtest_brief=1 --gtest_filter=Ring.*:Doorbell.*:CallLock.*:SharedSegment.*:SharedReading.*)
elseif(SLUICE_SANITIZE)
  # UBSan's check of dynamic types opens a pipe, and so cries wolf when no descriptor is free.
  set(famine LinkNetwork.StrangersGiveUpTheirDescriptorsToPeers:LinkNetwork.DoesNotSpinWhenOutOfDescriptors)
  add_test(NAME unit.famine COMMAND unit_tests --gtest_brief=1 --gtest_filter=${famine})
  set_tests_properties(unit.famine PROPERTIES ENVIRONMENT UBSAN_OPTIONS=halt_on_error=0)
  foreach(shard RANGE 7)
    add_test(NAME unit.${shard} COMMAND unit_tests --gtest_brief=1 --gtest_filter=-${famine})
    set_tests_properties(unit.${shard} PROPERTIES
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard}")
  endforeach()
else()
  add_test(NAME unit COMMAND unit_tests --gtest_brief=1)
endif()
get_property(unit_test_names DIRECTORY PROPERTY TESTS)
set_tests_properties(${unit_test_names} PROPERTIES COST ${starts_first})
