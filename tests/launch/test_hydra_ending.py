"""The end of a job under MPICH's mpiexec."""

import hosted
import hydra
from harness import wait_until
from open_bug import open_bug


class Hydra(hosted.EndingWithGrace, hydra.HydraTest):
    def test_the_exit_code_is_that_of_the_abort(self):
        for script in ("PROGRAM abort 7 | cat", "PROGRAM abort 7; exit $?"):
            self.assertEqual(self.wrapped("a", script).code, 7)
            wait_until(lambda: not self.processes(), "the job to end")

    @open_bug("all-ranks-vanish-with-0")
    def test_ranks_that_all_vanish_with_0_cannot_hide_a_failure(self):
        self.assert_fails(self.job("a", "quit"))
