/* A linker script that is installed as libsluice-packing.a, so that build systems take it for one of
   MPI's libraries. It gives a program Sluice's packing of array sections. Unlike a library's
   definitions, these hold even if libgfortran comes first in the link, as it does after a plain -lm.
   The stubs' file hides the two names, because mold does not know HIDDEN(). The link must name
   that file itself, because mold would not look for it beside this one. */
_gfortran_internal_pack = sluice_pack_stub;
_gfortran_internal_unpack = sluice_unpack_stub;
