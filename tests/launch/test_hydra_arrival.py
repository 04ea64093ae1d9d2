"""Ranks that are slow or lost before MPI_Init, under MPICH's mpiexec."""

import signal

import hosted
import hydra
import processes
from open_bug import open_bug


class Hydra(hosted.ArrivingByPmi, hydra.HydraTest):
    def test_a_killed_rank_ends_the_job(self):
        runs = [self.start_with("export DIE_BEFORE_INIT=1", form)
                for form in (*self.FORMS, "PROGRAM sum | cat")]
        self.assert_all_end_in_time(runs, "rank 1 ")

    def test_a_rank_that_gives_up_ends_the_job(self):
        run = self.start_with("exec PROGRAM tool 3", self.FORMS[0])
        self.assert_all_end_in_time([run], "rank 1 exited")

    @open_bug("lost-rank-at-hosted-start")
    def test_a_rank_that_ends_before_its_program_is_loaded_ends_the_job(self):
        run = self.start_with("exit 0", self.FORMS[0])
        try:
            self.assert_all_end_in_time([run], "ended")
        finally:
            processes.send_signal(self.processes(), signal.SIGKILL)
            processes.wait_until(lambda: not self.processes(), 60, "the job to end")
