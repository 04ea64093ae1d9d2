/* Goes into each Fortran program, for packing_stubs.ld. A linker script can only name code that is
   in the program itself, so these pass the calls on to packing.cpp. They are weak because a link
   may name a library twice, and retained because mold's --gc-sections overlooks the script. */
void* MPII_Fortran_pack(const void* array);
void MPII_Fortran_unpack(const void* array, const void* copy);

__attribute__((weak, retain, visibility("hidden"))) void* sluice_pack_stub(const void* array) {
  return MPII_Fortran_pack(array);
}

__attribute__((weak, retain, visibility("hidden"))) void sluice_unpack_stub(const void* array,
                                                                            const void* copy) {
  MPII_Fortran_unpack(array, copy);
}

/* If the program exported these, packing.cpp would call them in place of gfortran's, for ever. */
__asm__(".hidden _gfortran_internal_pack, _gfortran_internal_unpack");
