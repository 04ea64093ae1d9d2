# A face of a cube arrived with other elements

**How it showed.** With `use mpi_f08`, `cube(2,:,:)` and `cube(2,2:5,2:5)` arrived with other elements, and every call succeeded.

**Cause.** MPICH's `libmpichfort` made a datatype of the section, and took the extent of one dimension for the stride of the next.

**Fix.** In [our own Fortran layer](../fortran-layer.md), the bytes that the count and the datatype would select from a contiguous copy are mapped
onto the section. A message that reaches outside the section is an error. Binaries that were built against MPICH get this too.

**Test.** `languages.fortran.Sections`, which gives 14 kinds of section to every call that takes a buffer.

**Cost.** Building Sluice needs `gfortran`. A call on a strided section makes a datatype, as it did before.

**Review.** The reproduction passes. A tester sent from and received into about 210 kinds of argument, among them pointers,
components, associate names, characters and polymorphic arrays. Two kinds arrived with other elements:
[a pointer whose indices end at -1](fortran-pointer-taken-for-assumed-size.md), and
[a section of a pointer to a component](fortran-compiler-hides-the-fault.md).
