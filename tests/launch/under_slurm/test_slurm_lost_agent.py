"""How long the ranks of a lost agent wait under srun."""

import signal
import time

import hosted
import processes
import slurm


class Slurm(hosted.Hosted, slurm.SlurmTest):
    def test_the_ranks_of_a_dead_agent_get_their_error_even_without_a_limit(self):
        for victims in (0,), (1,), (0, 1):
            with self.subTest(victims):
                run = self.job("ab", "survive", self.directory, SLUICE_SILENCE_LIMIT="off")
                run.wait_ready(2)
                agents = self.agents()
                processes.send_signal([agents[each] for each in victims], signal.SIGKILL)
                processes.wait_until(lambda: len(run.lines("survivor ")) == 2, 30, "both errors")
                self.assert_fatal(run, f"machine {victims[0]} ")
                processes.wait_until(lambda: not self.processes(), 60, "the job to end")

    def test_but_under_a_raised_limit_they_do_not_leave_before_the_others_can_tell_the_cause(self):
        run = self.job("ab", "until", "never", options=["--kill-on-bad-exit"], SLUICE_SILENCE_LIMIT="5m")
        ranks, agents = run.wait_ready(2), self.agents()
        processes.send_signal([agents[1]], signal.SIGKILL)
        time.sleep(26)
        said = run.err
        processes.send_signal([agents[0], ranks[0][0], ranks[1][0]], signal.SIGKILL)
        processes.wait_until(lambda: not self.processes(), 60, "the job to end")
        self.assertEqual(said, "")

    def test_nor_do_they_leave_before_the_others_have_waited_out_a_silence(self):
        for victim, number in (0, signal.SIGKILL), (2, signal.SIGSTOP):
            with self.subTest(victim):
                run = self.job("abc", "until", "never", options=["--kill-on-bad-exit"])
                run.wait_ready(3)
                processes.send_signal([self.agents()[victim]], number)
                self.assert_fatal(run, f"machine {victim} (")
                processes.wait_until(lambda: not self.processes(), 60, "the job to end")

    def test_a_stopped_agent_ends_though_the_launcher_has_killed_its_ranks(self):
        run = self.job("abc", "until", "never", options=["--kill-on-bad-exit"])
        ranks, agents = run.wait_ready(3), self.agents()
        try:
            processes.send_signal([agents[2]], signal.SIGSTOP)
            processes.send_signal([ranks[1][0]], signal.SIGKILL)
            processes.wait_until(lambda: not self.processes(), 40, "the job to end")
        finally:
            processes.send_signal([agents[2]], signal.SIGKILL)
            processes.wait_until(lambda: not self.processes(), 60, "srun to end")
