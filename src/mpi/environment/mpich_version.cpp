// MPICH's `mpichversion` prints these strings, and does not load without them.
//
// The loader copies each into room that the program set aside when it was linked, and warns if it
// is too long. So none is longer than in Debian's MPICH, whose custom text is empty.

// AddressSanitizer would pad the strings, but leaves alone what has a section of its own.
#define SLUICE_VERSION_TEXT(name)          \
  extern "C" [[gnu::visibility("default"), \
               gnu::section(".rodata.mpich_version")]] const char MPII_Version_##name[]

SLUICE_VERSION_TEXT(string) = "4.0.2";  // the release whose binary interface Sluice has
SLUICE_VERSION_TEXT(device) = "sluice";
SLUICE_VERSION_TEXT(configure) = "Sluice " SLUICE_LIBRARY_VERSION " (MPICH ABI)";
SLUICE_VERSION_TEXT(date) = "";
SLUICE_VERSION_TEXT(custom) = "";
// These are the compilers that Sluice's wrappers call by default.
SLUICE_VERSION_TEXT(CC) = "cc";
SLUICE_VERSION_TEXT(CXX) = "c++";
SLUICE_VERSION_TEXT(F77) = "gfortran";
SLUICE_VERSION_TEXT(FC) = "gfortran";
