"""The end of a job under MPICH's mpiexec."""

import unittest

import hosted
import hydra
from harness import wait_until
from job_test import BUILD, SANITIZED


class Hydra(hosted.EndingWithGrace, hydra.HydraTest):
    def test_the_exit_code_is_that_of_the_abort(self):
        for script in ("PROGRAM abort 7 | cat", "PROGRAM abort 7; exit $?"):
            self.assertEqual(self.wrapped("a", script).code, 7)
            wait_until(lambda: not self.processes(), "the job to end")

    @unittest.skipIf(SANITIZED, "the sanitizer must be loaded first")
    def test_a_preloaded_library_may_have_its_own_way_to_exit(self):
        self.assert_succeeds(self.job("a", "sum", VANISH_AT_THE_END="1",
                                      LD_PRELOAD=str(BUILD / "tests" / "libown_exit.so")))

    def test_a_handler_that_is_older_than_the_library_may_finalize(self):
        run = self.job("a", "first-at-quick-exit")
        wait_until(lambda: not self.processes(), "the job to end")
        self.assert_succeeds(run)

    def test_and_may_then_give_an_error_code_of_its_own(self):
        self.assertEqual(self.job("a", "first-at-quick-exit", "failing").code, 1)

    @unittest.skipIf(SANITIZED, "Python has no sanitizer")
    def test_an_exit_that_has_been_looked_up_late_is_corrected_and_does_not_call_itself(self):
        """A preloaded library may look up the C library's only when it needs it."""
        leave = "ctypes.CDLL('libc.so.6')._exit({})".format
        self.assert_fails(self.in_python(leave(0)))
        self.assertEqual(self.in_python(f"mpi.MPI_Finalize(); {leave(5)}").code, 5)

    def test_ranks_that_all_vanish_with_0_cannot_hide_a_failure(self):
        self.assert_fails(self.job("a", "quit"))
