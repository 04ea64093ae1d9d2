"""A killed front's step should hold the allocation for just as long as its ranks run."""
# Each test runs by itself.

import os
import shutil
import signal

import processes
import slurm
from harness import subject, sums, wait_until
from job_test import SLUICE
from open_bug import open_bug

SCRIPT = '"$0" run -n 3 "$1" until never & echo front $!; wait; exec "$0" run -n 3 "$1" sum'


class OrphanedStep(slurm.SlurmTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def test_the_next_job_waits_for_the_checkpoint_of_a_killed_fronts_ranks(self):
        saver = "trap '' TERM; echo saving; until [ -e go ]; do sleep 0.1; done; sleep 25; : > ok"
        script = (
            '"$0" run -n 3 --grace 90 env --ignore-signal=TERM "$1" system "$2" & '
            'echo front $!; wait; exec "$0" run -n 3 --no-mpi test -e ok'
        )
        run = self.start_command(
            "salloc", "-Q", "-N", 3, "sh", "-c", script, SLUICE, subject(), saver
        )
        wait_until(lambda: run.lines("saving") and run.lines("front "), "the ranks")
        front = processes.Pid(run.lines("front ")[0].split()[1])
        processes.send_signal([front], signal.SIGTERM)
        wait_until(lambda: "SIGTERM: the ranks have" in run.err, "the grace")
        processes.send_signal([front], signal.SIGKILL)
        (self.directory / "go").touch()
        self.assertEqual(run.process.wait(200), 0, run.err)

    def test_a_rerun_does_not_wait_behind_the_srun_of_a_killed_front(self):
        self.check_rerun_after_a_lost_node(seconds=45)

    def test_it_does_not_wait_for_the_steps_of_its_arrays_other_tasks(self):
        sibling = "echo StepId=1_0.0 SrunHost:Pid=elsewhere:1"
        env = self.with_stand_in("scontrol", sibling)
        self.check_rerun_after_a_lost_node({**env, "SLURM_ARRAY_TASK_ID": "1"})

    def test_it_does_not_wait_for_a_stranger_that_has_a_dead_sruns_id(self):
        stranger = self.start_command("sleep", 1000)
        env = self.with_stand_in(
            "scontrol", f"echo StepId=1.9 SrunHost:Pid=$(hostname):{stranger.pid}"
        )
        self.check_rerun_after_a_lost_node(env)

    def test_a_slow_start_needs_no_answer_from_the_controller(self):
        self.check_start_without_the_controller(2, "sleep 40")

    @open_bug("second-look-at-steps-blocks-the-front", "cannot reach the job's front|timed out")
    def test_nor_does_a_start_of_over_20_s(self):
        self.check_start_without_the_controller(21, "[ -e back ] || { sleep 18; touch back; }")

    def check_start_without_the_controller(self, seconds, outage):
        self.with_stand_in("srun", f"sleep {seconds}")
        env = self.with_stand_in("scontrol", outage)
        job = (SLUICE, "run", "-n", 3, subject(), "sum")
        run = self.start_command("salloc", "-Q", "-N", 3, *job, env=env)
        self.assertEqual((run.code, run.lines("rank ")), (0, sums(3)), run.err)

    def with_stand_in(self, command, first):
        script = self.directory / command
        script.write_text(f'#!/bin/sh\n{first}\nexec {shutil.which(command)} "$@"\n')
        script.chmod(0o755)
        return {"PATH": f"{self.directory}:{os.environ['PATH']}"}

    def check_rerun_after_a_lost_node(self, env=None, seconds=120):
        run = self.start_command(
            "salloc", "-Q", "-N", 3, "sh", "-c", SCRIPT, SLUICE, subject(), env=env
        )
        agent = run.wait_ready(3)[1][1]
        keeper = processes.status(agent)["PPid"]
        step_daemon = processes.Pid(processes.status(keeper)["PPid"])
        front = processes.Pid(run.lines("front ")[0].split()[1])
        processes.send_signal([step_daemon], signal.SIGSTOP)  # so its task's end is never told
        processes.send_signal([front], signal.SIGKILL)
        try:
            processes.wait_until(lambda: set(sums(3)) <= set(run.lines()), seconds, "the rerun")
        finally:
            processes.send_signal([step_daemon], signal.SIGCONT)
        self.assertEqual(run.code, 0, run.err)
        self.assertRegex(run.err, r"waits for the ranks of step \d+\.0, which has lost its sluice")

    def test_ranks_that_outstay_their_time_are_killed_before_the_next_job(self):
        script = (
            '"$0" run -n 3 --grace 0 "$1" until never & echo front $!; wait; '
            'exec "$0" run -n 3 --no-mpi sh -c "echo next; until [ -e go ]; do sleep 0.1; done"'
        )
        run = self.start_command("salloc", "-Q", "-N", 3, "sh", "-c", script, SLUICE, subject())
        ranks = run.wait_ready(3)
        keepers = [processes.Pid(processes.status(agent)["PPid"]) for _, agent in ranks.values()]
        processes.send_signal(keepers, signal.SIGSTOP)  # so none of them ends its ranks
        processes.send_signal([processes.Pid(run.lines("front ")[0].split()[1])], signal.SIGKILL)
        processes.wait_until(lambda: run.lines("next"), 150, "the next job")
        left = [name for name in self.processes().values() if name == "subject"]
        (self.directory / "go").touch()
        self.assertEqual((left, run.code), ([], 0), run.err)
