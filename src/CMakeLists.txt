# Each layer depends only on those listed before it. layers.txt has the finer rules.
sluice_layer(base fmt::fmt-header-only)
file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS *.cpp *.h)
add_custom_command(OUTPUT build_id.cpp DEPENDS ${all_sources} ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake
                   COMMAND ${CMAKE_COMMAND} -DSOURCES=${CMAKE_CURRENT_SOURCE_DIR} -DOUTPUT=build_id.cpp
                           -P ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake)
target_sources(sluice_base PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/build_id.cpp)
sluice_layer(protocol sluice_base ${SODIUM_LIBRARY} ${CMAKE_DL_LIBS})
target_include_directories(sluice_protocol SYSTEM PRIVATE ${OPENSSL_INCLUDE_DIR})
if(IPSEC_MB_LIBRARY)
  target_link_libraries(sluice_protocol PUBLIC ${IPSEC_MB_LIBRARY})
  set_property(SOURCE protocol/common/crypto/one_time_tags.cpp PROPERTY COMPILE_DEFINITIONS SLUICE_HAS_IPSEC_MB)
endif()
sluice_layer(os sluice_base Threads::Threads)
sluice_layer(shm sluice_protocol sluice_os)
sluice_layer(pmi sluice_protocol sluice_os)
# An agent always needs OpenSSL, though it too looks the functions up (protocol/common/crypto/openssl.h).
sluice_layer(agent sluice_shm -Wl,--push-state,--no-as-needed,${OPENSSL_CRYPTO_LIBRARY},--pop-state)
sluice_layer(rank sluice_shm sluice_pmi ${CMAKE_DL_LIBS})
target_include_directories(sluice_rank SYSTEM PRIVATE ${LIBFABRIC_INCLUDE_DIR})
sluice_layer(mpi sluice_rank)
include(mpi/library.cmake)
# The loader runs it before a sanitizer could start, and in programs that have none.
add_library(sluice-redirect MODULE redirect/redirect.cpp redirect/static_tls.cpp)
target_include_directories(sluice-redirect PRIVATE .)
target_compile_options(sluice-redirect PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(sluice-redirect PRIVATE -fno-sanitize=all LINKER:--as-needed)
target_link_libraries(sluice-redirect PRIVATE ${CMAKE_DL_LIBS})
sluice_layer(launch sluice_agent sluice_pmi nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
target_include_directories(sluice_launch SYSTEM PRIVATE ${HWLOC_INCLUDE_DIR})
set_property(SOURCE launch/hosted/pmix_bridge.cpp launch/hosted/pmix_session.cpp
                    launch/hosted/sentinel.cpp
             PROPERTY COMPILE_OPTIONS -isystem${PMIX_INCLUDE_DIR})
set_property(SOURCE launch/option_values.cpp
             PROPERTY COMPILE_DEFINITIONS SLUICE_VERSION="${PROJECT_VERSION}")
add_subdirectory(cli)
add_subdirectory(fortran)

# `sluice` links none of our shared libraries, but its ranks load them. So whoever builds it gets them.
get_directory_property(targets BUILDSYSTEM_TARGETS)
foreach(target IN LISTS targets)
  get_target_property(type ${target} TYPE)
  if(type MATCHES "^(SHARED|MODULE)_LIBRARY$")
    add_dependencies(sluice ${target})
  endif()
endforeach()
