/* Goes into each Fortran program, by packing_stubs.ld. A linker script can only name code that is
   in the program itself, so these pass the calls on to packing.cpp. They are weak because a link
   may name a library twice. */
void* MPII_Fortran_pack(const void* array);
void MPII_Fortran_unpack(const void* array, const void* copy);

__attribute__((weak, visibility("hidden"))) void* sluice_pack_stub(const void* array) {
  return MPII_Fortran_pack(array);
}

__attribute__((weak, visibility("hidden"))) void sluice_unpack_stub(const void* array,
                                                                    const void* copy) {
  MPII_Fortran_unpack(array, copy);
}
