sluice_python_test(packaging test_packaging TIMEOUT 600 PROCESSORS 2)
