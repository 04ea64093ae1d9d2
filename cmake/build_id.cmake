# Run as a script, with SOURCES (a folder) and OUTPUT. See src/base/build_id.h.
file(GLOB_RECURSE names RELATIVE ${SOURCES} ${SOURCES}/*.cpp ${SOURCES}/*.h)
foreach(name ${names})
  file(SHA256 ${SOURCES}/${name} hash)
  string(SHA256 id "${id}${name}${hash}")
endforeach()
string(SUBSTRING ${id} 0 12 id)
file(WRITE ${OUTPUT} "#include \"base/build_id.h\"

std::string_view sluice::build_id() { return \"${id}\"; }
")
