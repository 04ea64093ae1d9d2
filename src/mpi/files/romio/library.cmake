# MPI-IO is ROMIO's, taken as compiled objects from the system's static MPICH. They are linked, with
# shared_pointer.c, into lib/libsluice-romio.so, which libmpich loads at the first file call.
set(romio_version 4.0.2) # imports.cpp stands in for this version's private interface
find_library(SLUICE_MPICH_ARCHIVE NAMES libmpich.a DOC "MPICH's static library, for its ROMIO")
find_file(SLUICE_MPICH_LICENCE copyright PATHS /usr/share/doc/libmpich-dev NO_DEFAULT_PATH
          DOC "The licence of that library, which is installed with ROMIO")
set(folder ${CMAKE_CURRENT_BINARY_DIR}/romio)
file(MAKE_DIRECTORY ${folder})

# Sets `members` to ROMIO's part of the archive, or `obstacle` to the reason why it cannot be used.
function(find_romio)
  if(NOT EXISTS "${SLUICE_MPICH_ARCHIVE}" OR NOT EXISTS "${SLUICE_MPICH_LICENCE}")
    set(obstacle "libmpich.a or its licence was not found (Debian: libmpich-dev)" PARENT_SCOPE)
    return()
  endif()
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${SLUICE_MPICH_ARCHIVE})
  execute_process(COMMAND ${CMAKE_AR} p ${SLUICE_MPICH_ARCHIVE} lib_libmpich_la-initinfo.o
                  OUTPUT_FILE ${folder}/version ERROR_QUIET)
  file(STRINGS ${folder}/version versions REGEX "^[0-9]+\\.[0-9]+[.0-9a-z]*$")
  execute_process(COMMAND ${CMAKE_AR} t ${SLUICE_MPICH_ARCHIVE} OUTPUT_VARIABLE all ERROR_QUIET)
  string(REGEX MATCH "ad_aggregate\\.o\n.*\nwrite_sh\\.o" found "${all}")
  if(NOT romio_version IN_LIST versions OR NOT found)
    set(obstacle "${SLUICE_MPICH_ARCHIVE} is not MPICH ${romio_version} with ROMIO" PARENT_SCOPE)
    return()
  endif()
  string(REPLACE "\n" ";" found "${found}")
  # We do the work of the first, and the second is not about MPI's files.
  list(REMOVE_ITEM found mpio_err.o mpir_cst_filesys.o)
  set(members ${found} mpl_str.o PARENT_SCOPE)
endfunction()

find_romio()
if(obstacle)
  message(WARNING "No MPI-IO: ${obstacle}. File calls will give MPI_ERR_UNSUPPORTED_OPERATION.")
  file(REMOVE ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libsluice-romio.so)
  return()
endif()

set(renames ${CMAKE_CURRENT_LIST_DIR}/renamed_imports.txt)
add_custom_command(OUTPUT ${folder}/romio.o DEPENDS ${SLUICE_MPICH_ARCHIVE} ${renames}
                   COMMAND ${CMAKE_AR} x ${SLUICE_MPICH_ARCHIVE} ${members}
                   COMMAND ${CMAKE_LINKER} -r ${members} -o all.o
                   COMMAND ${CMAKE_OBJCOPY} --strip-debug --redefine-syms=${renames} all.o romio.o
                   WORKING_DIRECTORY ${folder} COMMENT "Taking ROMIO from MPICH ${romio_version}")
add_library(sluice-romio MODULE ${folder}/romio.o ${CMAKE_CURRENT_LIST_DIR}/shared_pointer.c)
target_link_libraries(sluice-romio PRIVATE mpich)
# ROMIO's calls to its own file functions must not come back to ours, which have the same names.
target_link_options(sluice-romio PRIVATE LINKER:-Bsymbolic)
if(NOT SLUICE_SANITIZE)
  target_link_options(sluice-romio PRIVATE LINKER:--no-undefined)
endif()
set_target_properties(sluice-romio PROPERTIES LINKER_LANGUAGE C INSTALL_RPATH $ORIGIN
                      BUILD_WITH_INSTALL_RPATH ON)
