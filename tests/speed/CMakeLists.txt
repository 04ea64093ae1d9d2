# Measurements of single layers. They are built, so that they keep working, but no test runs them.
add_executable(link_speed link_speed.cpp)
target_link_libraries(link_speed PRIVATE sluice_agent)
set_target_properties(link_speed PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
