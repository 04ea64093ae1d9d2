file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(sluice ${sources})
target_link_libraries(sluice PRIVATE sluice_launch CLI11::CLI11)

# One program, which acts by the name that it is called by.
foreach(name mpiexec mpirun)
  add_custom_command(TARGET sluice POST_BUILD
    COMMAND ${CMAKE_COMMAND} -E create_symlink sluice $<TARGET_FILE_DIR:sluice>/${name})
endforeach()
