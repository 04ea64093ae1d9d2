# Fortran, and MPICH's C++ bindings. The tests compile their own programs.
sluice_job_tests(layers Fortran 4)
sluice_job_tests(layers CxxBindings 4)
sluice_job_tests(fortran Sections 4)
sluice_job_tests(mpifort Buffers 4)
sluice_job_tests(mpifort Compiling 1)
sluice_job_tests(fortran Answers 4)
sluice_job_tests(fortran BinaryInterface 1)
sluice_job_tests(mpich_5 Binaries 4)
