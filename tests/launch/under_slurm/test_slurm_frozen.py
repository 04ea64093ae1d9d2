"""In an allocation, `sluice run` gives up a frozen machine after another has left, but no busy one."""

import os
import signal
import time

import processes
import slurm
from harness import subject, sums, wait_until
from job_test import SLUICE


class Frozen(slurm.SlurmTest):
    def spread(self, *command):
        return self.start_command("salloc", "--quiet", "-N", 3, SLUICE, "run", "-n", 3,
                                  "--grace", 1, *command)

    def freeze_machine_of(self, agent):
        keeper = processes.Pid(processes.status(agent)["PPid"])
        processes.send_signal([keeper, agent], signal.SIGSTOP)

    def test_a_frozen_machine_does_not_hold_the_allocation(self):
        run = self.spread(subject(), "until", "stop")
        self.freeze_machine_of(run.wait_ready(3)[2][1])
        self.assert_fatal(run, "machine 2", code=75)
        wait_until(lambda: not self.processes(), "the job to end")

    def leave_machine_0_behind(self):
        """The ranks finish, and machine 0 waits for what one has left. Returns its agent too."""
        upload = "[ $PMI_RANK != 0 ] || until [ -e go ]; do sleep 0.05; done &"
        run = self.spread("sh", "-c", f"{upload} exec {subject()} until stop")
        agents = [agent for _, (_, agent) in sorted(run.wait_ready(3).items())]
        (self.directory / "stop").touch()
        wait_until(lambda: not set(agents[1:]) & set(self.processes()), "the others to leave")
        return run, agents[0]

    def test_a_machine_that_freezes_when_the_ranks_have_finished_is_no_success(self):
        run, agent = self.leave_machine_0_behind()
        self.freeze_machine_of(agent)
        (self.directory / "go").touch()
        self.assert_fatal(run, "machine 0", "silent", code=75)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_a_machine_that_is_still_at_work_after_a_success_is_waited_for(self):
        run, _ = self.leave_machine_0_behind()
        time.sleep(25)
        self.assertIsNone(run.process.poll(), run.err)
        (self.directory / "go").touch()
        self.assertEqual(run.code, 0, run.err)

    def start_on_one_machine(self, **keywords):
        return self.start_command("salloc", "--quiet", "-N", 1, SLUICE, "run", "-n", 1,
                                  "--grace", 1, subject(), "until", "stop", **keywords)

    def check_stop_of_the_only_machine(self, run):
        agent = run.wait_ready(1)[0][1]
        self.freeze_machine_of(agent)
        try:
            self.assertEqual(run.process.wait(30), 75)
            self.assertIn("was silent", run.err)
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

    def test_the_only_machine_is_given_up_also_if_slurm_allows_no_further_step(self):
        self.check_stop_of_the_only_machine(
            self.start_on_one_machine(env=self.with_one_step_only()))

    def test_a_failed_jobs_report_waits_for_its_reader(self):
        os.mkfifo(self.directory / "report")
        run = self.spread("--report", "report", subject(), "abort", 7)
        wait_until(lambda: "job-fatal" in run.err, "the failure")
        time.sleep(16)
        self.assertIsNone(run.process.poll(), run.err)
        self.assertIn('"exit_code": 7', (self.directory / "report").read_text())
        self.assertEqual(run.code, 7)
