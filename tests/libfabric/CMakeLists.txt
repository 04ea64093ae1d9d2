sluice_job_tests(libfabric Reads 2)
