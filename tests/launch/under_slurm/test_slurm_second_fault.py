"""An agent is lost under srun, and a second fault comes before the verdict."""

import signal
import time

import hosted
import processes
import slurm
from open_bug import open_bug


class Slurm(hosted.Hosted, slurm.SlurmTest):
    def stop_an_agent_for_good(self, victim, *arguments, **keywords):
        """Returns the job of three machines, and its ranks and agents."""
        run = self.job("abc", *arguments, **keywords)
        ranks, agents = run.wait_ready(3), self.agents()
        processes.send_signal([agents[victim]], signal.SIGSTOP)
        return run, ranks, agents

    def test_nor_if_the_agent_is_killed_in_that_silence(self):
        run, _, agents = self.stop_an_agent_for_good(2, "until", "never", options=["--kill-on-bad-exit"])
        time.sleep(5)
        processes.send_signal([agents[2]], signal.SIGKILL)
        self.assert_fatal(run, "machine 2 (")
        processes.wait_until(lambda: not self.processes(), 60, "the job to end")

    def test_a_short_pause_of_such_a_rank_fits_into_the_30_s(self):
        run, ranks, _ = self.stop_an_agent_for_good(2, "survive", self.directory)
        began = time.monotonic()
        time.sleep(17)
        processes.send_signal([ranks[2][0]], signal.SIGSTOP)
        time.sleep(9)
        processes.send_signal([ranks[2][0]], signal.SIGCONT)
        processes.wait_until(lambda: run.lines("survivor 2 "), 30, "its error")
        took = time.monotonic() - began
        self.assert_fatal(run, "machine 2 (")
        processes.wait_until(lambda: not self.processes(), 60, "the job to end")
        self.assertLess(took, 30)

    def test_the_cause_is_told_if_the_deputy_dies_while_it_waits_out_a_silence(self):
        run, _, agents = self.stop_an_agent_for_good(0, "until", "never")
        time.sleep(12)
        processes.send_signal([agents[2]], signal.SIGKILL)
        self.assert_fatal(run, "the agent of machine 0 has been silent")
        processes.wait_until(lambda: not self.processes(), 60, "the job to end")

    def test_a_third_machine_tells_the_cause_if_the_first_two_are_gone(self):
        run = self.job("abc", "until", "never")
        ranks, agents = run.wait_ready(3), self.agents()
        victims = [agents[0], agents[1], ranks[0][0], ranks[1][0]]
        processes.send_signal(victims, signal.SIGSTOP)
        processes.send_signal(victims, signal.SIGKILL)
        processes.wait_until(lambda: not self.processes(), 60, "the job to end")
        self.assert_fatal(run, "machine ")

    def play(self, *steps):
        """Each step is (seconds to wait, pid, signal). Returns once the job has ended."""
        try:
            for seconds, pid, number in steps:
                time.sleep(seconds)
                processes.send_signal([pid], number)
            processes.wait_until(lambda: not self.processes(), 60, "the job to end")
        finally:
            self.kill_what_is_left()

    def test_the_cause_is_told_if_the_second_agent_dies_long_after_the_first(self):
        run = self.job("abc", "until", "never")
        run.wait_ready(3)
        agents = self.agents()
        self.play((0, agents[0], signal.SIGKILL), (12, agents[1], signal.SIGKILL))
        self.assert_fatal(run, "machine ")
