# Fortran and the C++ bindings, through MPICH's layers. The tests compile their own programs.
sluice_job_tests(layers Fortran 4)
sluice_job_tests(layers CxxBindings 4)
