add_executable(time_incast cluster.cpp host.cpp main.cpp process.cpp stalls.cpp
                           ../sim/engine/timeline.cpp)
target_include_directories(time_incast PRIVATE ../sim)
target_link_libraries(time_incast PRIVATE sluice_protocol sluice_os CLI11::CLI11)
set_target_properties(time_incast PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_test(NAME time_incast COMMAND time_incast --machines 100 --ranks 400 --burst 8 --steps 2)
add_test(NAME time_incast.with_stalls
         COMMAND time_incast --machines 100 --ranks 400 --burst 8 --steps 10 --stalls 10)
set_tests_properties(time_incast.with_stalls PROPERTIES PASS_REGULAR_EXPRESSION "fenced [12] .*resent")
set_tests_properties(time_incast time_incast.with_stalls PROPERTIES LABELS sim)
