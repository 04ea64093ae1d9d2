"""In an allocation, `sluice run` gives up a frozen machine after another has left, but no busy one."""

import os
import signal
import time

import processes
import slurm
from harness import subject, sums, wait_until
from job_test import SLUICE
from open_bug import open_bug


class Frozen(slurm.SlurmTest):
    def spread(self, *command):
        return self.start_command("salloc", "--quiet", "-N", 3, SLUICE, "run", "-n", 3,
                                  "--grace", 1, *command)

    def test_a_frozen_machine_does_not_hold_the_allocation(self):
        run = self.spread(subject(), "until", "stop")
        os.kill(run.wait_ready(3)[2][1], signal.SIGSTOP)
        self.assertEqual(run.code, 1, run.err)
        self.assertIn("srun has killed what was left", run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def leave_machine_0_behind(self):
        """The job succeeds, and machine 0 waits for its report's reader. Returns its process too."""
        os.mkfifo(self.directory / "report")
        run = self.spread("--report", "report", subject(), "until", "stop")
        agents = [agent for _, (_, agent) in sorted(run.wait_ready(3).items())]
        (self.directory / "stop").touch()
        wait_until(lambda: not set(agents[1:]) & set(self.processes()), "the others to leave")
        return run, agents[0]

    def test_nor_does_one_that_freezes_when_the_ranks_have_finished(self):
        run, agent = self.leave_machine_0_behind()
        os.kill(agent, signal.SIGSTOP)
        self.assertEqual(run.code, 1, run.err)
        self.assertIn("a machine fell silent", run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_a_machine_that_is_still_at_work_after_a_success_is_waited_for(self):
        run, _ = self.leave_machine_0_behind()
        time.sleep(16)
        self.assertIsNone(run.process.poll(), run.err)
        self.assertIn('"exit_code": 0', (self.directory / "report").read_text())
        self.assert_succeeds(run)

    def start_on_one_machine(self, **keywords):
        return self.start_command("salloc", "--quiet", "-N", 1, SLUICE, "run", "-n", 1,
                                  "--grace", 1, subject(), "until", "stop", **keywords)

    def check_stop_of_the_only_machine(self, run):
        agent = run.wait_ready(1)[0][1]
        os.kill(agent, signal.SIGSTOP)
        try:
            self.assertEqual(run.process.wait(30), 1)
            self.assertIn("every machine has been stopped", run.err)
        finally:
            processes.send_signal({agent} & set(self.processes()), signal.SIGKILL)
            run.process.wait()
            wait_until(lambda: not self.processes(), "the job to end")

    def test_nor_does_the_only_machine_of_a_job(self):
        self.check_stop_of_the_only_machine(self.start_on_one_machine())

    def test_but_a_sound_job_outlasts_the_silence_of_a_stopped_srun(self):
        run = self.start_on_one_machine()
        run.wait_ready(1)
        sruns = [pid for pid, name in self.processes().items() if name == "srun"]
        processes.send_signal(sruns, signal.SIGSTOP)
        time.sleep(22)
        processes.send_signal(sruns, signal.SIGCONT)
        (self.directory / "stop").touch()
        self.assertEqual((run.code, run.lines("rank ")), (0, sums(1)), run.err)

    @open_bug("allocation-waits-for-its-only-machine")
    def test_the_only_machine_is_given_up_also_if_slurm_allows_no_further_step(self):
        self.check_stop_of_the_only_machine(
            self.start_on_one_machine(env=self.instead_of_further_steps("exit 1")))

    def test_a_machine_that_is_still_at_work_is_waited_for(self):
        """Machine 0 waits for its report's reader, as it might for a core dump."""
        os.mkfifo(self.directory / "report")
        run = self.spread("--report", "report", subject(), "abort", 7)
        wait_until(lambda: "Exited with exit code 7" in run.err, "a machine to leave")
        time.sleep(16)
        self.assertIsNone(run.process.poll(), run.err)
        self.assertIn('"exit_code": 7', (self.directory / "report").read_text())
        self.assertEqual(run.code, 7)
        self.assertNotIn("killed what was left", run.err)
