add_executable(time_incast cluster.cpp host.cpp main.cpp process.cpp ../sim/engine/timeline.cpp)
target_include_directories(time_incast PRIVATE ../sim)
target_link_libraries(time_incast PRIVATE sluice_protocol sluice_os CLI11::CLI11)
set_target_properties(time_incast PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_test(NAME time_incast COMMAND time_incast --machines 100 --ranks 400 --burst 8 --steps 2)
set_tests_properties(time_incast PROPERTIES LABELS sim)
