# Programs that others wrote, as Debian built them against MPICH.
sluice_job_tests(debian NetPipe 2)
sluice_job_tests(debian ScaLapack 4)
sluice_job_tests(debian Blacs 4)
sluice_job_tests(hdf5 Volume 4)
