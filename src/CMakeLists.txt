# Each layer depends only on those listed before it.
sluice_layer(base fmt::fmt-header-only)
sluice_layer(protocol sluice_base ${SODIUM_LIBRARY} OpenSSL::Crypto)
sluice_layer(os sluice_base Threads::Threads)
sluice_layer(shm sluice_protocol sluice_os)
sluice_layer(agent sluice_shm)
sluice_layer(rank sluice_shm)
sluice_layer(mpi sluice_rank)
include(mpi/library.cmake)
sluice_layer(launch sluice_agent nlohmann_json::nlohmann_json)
set_property(SOURCE launch/option_values.cpp
             PROPERTY COMPILE_DEFINITIONS SLUICE_VERSION="${PROJECT_VERSION}")
add_subdirectory(cli)
