"""Ranks that are slow or lost before MPI_Init, under MPICH's mpiexec."""

import signal
import time

import hosted
import hydra
import processes
from job_test import BUILD


class Hydra(hosted.ArrivingByPmi, hydra.HydraTest):
    def test_a_killed_rank_ends_the_job(self):
        runs = [self.start_with("export DIE_BEFORE_INIT=1", form)
                for form in (*self.FORMS, "PROGRAM sum | cat")]
        self.assert_all_end_in_time(runs, "rank 1 ")

    def test_a_rank_that_gives_up_ends_the_job(self):
        run = self.start_with("exec PROGRAM tool 3", self.FORMS[0])
        self.assert_all_end_in_time([run], "rank 1 exited")

    def give_up_while_the_sentinel_is_stopped(self):
        """Returns whether mpiexec had collected the rank by the time that its sentinel went on."""
        run = self.start_with(f"STOP_BEFORE_INIT=1 exec {BUILD}/tests/without_pidfds PROGRAM tool 3",
                              self.FORMS[0])

        def is_of_rank_1(pid):
            try:
                return processes.environment(pid).get("PMI_RANK") == "1"
            except OSError:  # rank 0's sentinel has just been dismissed
                return False

        def of_rank_1(name):
            return [pid for pid, its_name in self.processes().items()
                    if its_name == name and is_of_rank_1(pid)]

        def has_stopped():
            return any(processes.status(pid).get("State", "").startswith("T") for pid in of_rank_1("subject"))

        try:
            processes.wait_until(lambda: has_stopped() and of_rank_1("sluice-sentinel"), 60, "rank 1")
            program, sentinel = of_rank_1("subject"), of_rank_1("sluice-sentinel")
            processes.send_signal(sentinel, signal.SIGSTOP)
            processes.send_signal(program, signal.SIGCONT)
            processes.wait_until(lambda: not processes.is_alive(program[0]), 60, "its end")
            time.sleep(0.5)
            was_collected = not processes.status(program[0])
            processes.send_signal(sentinel, signal.SIGCONT)
            self.assert_all_end_in_time([run], "rank 1 exited")
            return was_collected
        finally:
            processes.send_signal(self.processes(), signal.SIGKILL)

    def test_even_if_it_is_collected_before_its_sentinel_looks(self):
        """mpiexec does so in most runs, and otherwise only at the end. Every run must end in time."""
        for _ in range(5):
            if self.give_up_while_the_sentinel_is_stopped():
                break
