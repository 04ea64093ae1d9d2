find_package(Python3 REQUIRED COMPONENTS Interpreter)

add_test(NAME packaging COMMAND Python3::Interpreter -B -m unittest test_packaging
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(packaging PROPERTIES TIMEOUT 600 PROCESSORS 2
                     ENVIRONMENT BUILD_DIRECTORY=${CMAKE_BINARY_DIR})
