sluice_job_tests(isolation Isolation 1)
