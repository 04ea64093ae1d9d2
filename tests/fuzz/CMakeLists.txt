# Each NAME_fuzzer.cpp is a libFuzzer target. `make fuzz` builds and runs them all.
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cpp)
add_custom_target(fuzzers)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE sluice_protocol)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzzers)
  add_dependencies(fuzzers ${name})
endforeach()
target_link_libraries(segment_fuzzer PRIVATE sluice_agent sluice_rank)
target_link_libraries(checkpoint_fuzzer PRIVATE sluice_checkpoint)
# Only the part of the launcher that it needs, since all of that takes minutes to instrument.
set(launch ${PROJECT_SOURCE_DIR}/src/launch)
file(GLOB join_sources CONFIGURE_DEPENDS ${launch}/join/*.cpp ${launch}/net/*.cpp)
list(FILTER join_sources EXCLUDE REGEX /success.cpp$) # it comes after the join
target_sources(join_fuzzer PRIVATE ${join_sources} ${launch}/option_values.cpp
                                   ${launch}/address_book.cpp ${launch}/host_cores.cpp
                                   ${launch}/../agent/cards/card_list.cpp
                                   ${launch}/../agent/cards/own_cards.cpp)
target_compile_definitions(join_fuzzer PRIVATE SLUICE_VERSION="${PROJECT_VERSION}")
target_link_libraries(join_fuzzer PRIVATE sluice_os nlohmann_json::nlohmann_json)
