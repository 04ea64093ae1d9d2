# sluice_layer(NAME DEPENDENCY...) makes the library sluice_NAME from every source under NAME/.
function(sluice_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(sluice_${name} STATIC ${sources})
  target_include_directories(sluice_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(sluice_${name} PUBLIC ${ARGN})
endfunction()

# sluice_leave_out(SOURCE...) keeps sources of a layer from being compiled.
function(sluice_leave_out)
  set_property(SOURCE ${ARGN} PROPERTY HEADER_FILE_ONLY TRUE)
endfunction()
