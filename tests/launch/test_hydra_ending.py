"""The end of a job under MPICH's mpiexec."""

import unittest

import hosted
import hydra
from harness import wait_until
from job_test import BUILD, SANITIZED
from open_bug import open_bug


class Hydra(hosted.EndingWithGrace, hydra.HydraTest):
    def test_the_exit_code_is_that_of_the_abort(self):
        for script in ("PROGRAM abort 7 | cat", "PROGRAM abort 7; exit $?"):
            self.assertEqual(self.wrapped("a", script).code, 7)
            wait_until(lambda: not self.processes(), "the job to end")

    @unittest.skipIf(SANITIZED, "the sanitizer must be loaded first")
    def test_a_preloaded_library_may_have_its_own_way_to_exit(self):
        self.assert_succeeds(self.job("a", "sum", VANISH_AT_THE_END="1",
                                      LD_PRELOAD=str(BUILD / "tests" / "libown_exit.so")))

    @open_bug("early-quick-exit-handler-is-skipped")
    def test_a_handler_that_is_older_than_the_library_may_finalize(self):
        run = self.job("a", "first-at-quick-exit")
        wait_until(lambda: not self.processes(), "the job to end")
        self.assert_succeeds(run)

    @open_bug("all-ranks-vanish-with-0")
    def test_ranks_that_all_vanish_with_0_cannot_hide_a_failure(self):
        self.assert_fails(self.job("a", "quit"))
