"""A step that never ends does not hold the allocation once its front is gone."""

import signal

import processes
import slurm
from harness import subject, sums
from job_test import SLUICE

SCRIPT = '"$0" run -n 3 "$1" until never & echo front $!; wait; exec "$0" run -n 3 "$1" sum'


class OrphanedStep(slurm.SlurmTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def test_a_rerun_does_not_wait_behind_the_srun_of_a_killed_front(self):
        run = self.start_command("salloc", "-Q", "-N", 3, "sh", "-c", SCRIPT, SLUICE, subject())
        agent = run.wait_ready(3)[1][1]
        keeper = processes.status(agent)["PPid"]
        step_daemon = processes.Pid(processes.status(keeper)["PPid"])
        front = processes.Pid(run.lines("front ")[0].split()[1])
        processes.send_signal([step_daemon], signal.SIGSTOP)  # so its task's end is never told
        processes.send_signal([front], signal.SIGKILL)
        try:
            processes.wait_until(lambda: set(sums(3)) <= set(run.lines()), 120, "the rerun")
        finally:
            processes.send_signal([step_daemon], signal.SIGCONT)
        self.assertEqual(run.code, 0, run.err)
