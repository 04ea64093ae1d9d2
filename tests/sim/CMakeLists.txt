# The simulator is an object library so that it can also be linked with planted bugs.
file(GLOB sources CONFIGURE_DEPENDS *.cpp check/*.cpp engine/*.cpp program/*.cpp world/*.cpp)
add_library(simulator_objects OBJECT ${sources})
target_include_directories(simulator_objects PRIVATE .)
target_link_libraries(simulator_objects PUBLIC sluice_protocol CLI11::CLI11)

add_executable(simulator)
target_link_libraries(simulator PRIVATE simulator_objects)

if(SLUICE_SANITIZE)
  set(seeds 4000)
else()
  set(seeds 100000)
  add_subdirectory(planted)
endif()
add_test(NAME sim COMMAND simulator --seeds ${seeds} --jobs 8)
math(EXPR seeds "${seeds} / 10")
add_test(NAME sim_windows COMMAND simulator --seeds ${seeds} --jobs 8 --windows)
# In this seed, connections are idle during a long stop.
add_test(NAME sim_long_stop COMMAND simulator --first 266449 --seeds 1 --jobs 1)
set_tests_properties(sim sim_windows PROPERTIES PROCESSORS 8 COST ${starts_before_all} LABELS sim)
