"""The end of a job under srun."""

import os
import signal
import time

import hosted
import processes
import slurm


class Slurm(hosted.EndingWithGrace, slurm.SlurmTest):
    def test_a_wrapper_cannot_hide_the_crash_of_the_only_rank(self):
        self.assert_fails(self.wrapped("a", "PROGRAM crash; true"))

    def test_not_even_if_the_agents_are_late_and_all_ranks_die(self):
        run = self.wrapped("ab", "PROGRAM until never; true")
        ranks = [pid for pid, _ in run.wait_ready(2).values()]
        agents = self.agents().values()
        processes.send_signal(agents, signal.SIGSTOP)
        processes.send_signal(ranks, signal.SIGKILL)
        time.sleep(1)
        processes.send_signal(agents, signal.SIGCONT)
        self.assert_fails(run)

    def test_the_wrapper_of_a_sound_job_gets_its_signals(self):
        run = self.wrapped("a", "trap 'touch stop' USR1; echo wrapper $$; PROGRAM until stop & "
                           "wait; wait")
        run.wait_ready(1)
        wrapper = int(run.lines("wrapper ")[0].split()[1])
        for number in signal.SIGSTOP, signal.SIGCONT, signal.SIGUSR1:
            os.kill(wrapper, number)
            time.sleep(0.1)
        self.assert_sums([run], 1)
