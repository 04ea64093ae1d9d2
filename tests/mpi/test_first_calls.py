"""Calls that first allocate something of the library's, on a full heap."""

import unittest

from job_test import BUILD, scratch_folder
from open_bug import open_bug
from test_library import sluice_run


class FirstCalls(unittest.TestCase):
    def run_case(self, case):
        program = BUILD / "tests/mpi/first_calls_without_memory"
        sluice_run(1, program, case, cwd=scratch_folder(self.addCleanup))

    def test_the_tool_interface_returns_an_error(self):
        self.run_case("tools")

    @open_bug("full-heap-aborts-a-new-thread", "cannot allocate memory for thread-local data")
    def test_a_files_new_thread_returns_an_error(self):
        self.run_case("file-worker")
