# A program may replace operator new with one that has no lock, or that does not work before main().
# Our threads must not call that, and neither must the code of libstdc++ that they run. So each
# library of ours that lives in a user's process has a hidden copy of that code, operators included.
#
# The copy leaves out the handling of exceptions, which takes its memory from malloc(). A program's
# error handler may throw through our frames, so both sides must keep one record of exceptions.
# The classes that describe types are part of that. If the program uses LLVM's C++ library, that one
# handles our exceptions too, and it can match a type only by classes of its own.
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libstdc++.a
                OUTPUT_VARIABLE whole_cxx_library OUTPUT_STRIP_TRAILING_WHITESPACE)
if(NOT IS_ABSOLUTE "${whole_cxx_library}")
  message(FATAL_ERROR "The compiler has no libstdc++.a. Some systems have it in libstdc++-static.")
endif()
execute_process(COMMAND ${CMAKE_AR} t ${whole_cxx_library} OUTPUT_VARIABLE cxx_library_members
                COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCHALL "[^\n]+" exception_members "${cxx_library_members}")
list(FILTER exception_members INCLUDE REGEX "^(eh_|bad_|tinfo|dyncast|nested_exception)|_type_info")

set(private_cxx_folder ${CMAKE_BINARY_DIR}/private_cxx)
set(private_cxx_archive ${private_cxx_folder}/libprivate_cxx.a)
add_custom_command(OUTPUT ${private_cxx_archive} DEPENDS ${whole_cxx_library}
                   COMMAND ${CMAKE_COMMAND} -E copy ${whole_cxx_library} ${private_cxx_archive}
                   COMMAND ${CMAKE_AR} ds ${private_cxx_archive} ${exception_members})
add_custom_target(private_cxx_archive DEPENDS ${private_cxx_archive})
# The copy must follow all other libraries, as the compiler's own -lstdc++ does. That finds this script.
file(CONFIGURE OUTPUT ${private_cxx_folder}/libstdc++.so CONTENT "INPUT(-lprivate_cxx -l:libstdc++.so.6)\n")

function(sluice_use_private_cxx_library target)
  if(SLUICE_SANITIZE)
    return() # a sanitizer must see every new and delete, so it replaces them for the whole process
  endif()
  target_sources(${target} PRIVATE ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/private_allocator.cpp
                                   ${CMAKE_CURRENT_FUNCTION_LIST_DIR}/call_terminate.cpp)
  add_dependencies(${target} private_cxx_archive)
  # Before any folder of LDFLAGS, which may have a libstdc++.so. This reaches all of the caller's libraries.
  set(CMAKE_SHARED_LINKER_FLAGS "\"-L${private_cxx_folder}\" ${CMAKE_SHARED_LINKER_FLAGS}" PARENT_SCOPE)
  target_link_options(${target} PRIVATE LINKER:--exclude-libs=libprivate_cxx.a)
  # Its unused parts import arc4random, which the older C library that conda's compilers link with lacks.
  target_link_options(${target} PRIVATE LINKER:--gc-sections)
endfunction()
