# fmt and libsodium are compiled in, so that a build can be copied to machines that lack them.
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED COMPONENTS Crypto)
find_library(SODIUM_LIBRARY NAMES libsodium.a sodium REQUIRED)
