"""Slurm kills a node's agent and PMIx bridge as soon as the node's last task has ended."""
# Each test runs by itself.

import os
from signal import SIGKILL

import hosted
import processes
import slurm
from harness import FATAL, subject, wait_until


class LastTask(hosted.Hosted, slurm.SlurmTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def test_the_survivors_of_a_crashed_rank_get_their_grace_under_pmix(self):
        self.crash_beside_a_slow_survivor('exec "$@"')

    def test_also_if_the_crashed_rank_has_a_wrapper(self):
        self.crash_beside_a_slow_survivor('{ "$@"; exit $?; }')

    def crash_beside_a_slow_survivor(self, others):
        self.PROTOCOL = "pmix"
        script = f'[ $SLURM_PROCID = 0 ] || {others}; "$@"; sleep 5; touch saved; exit 1'
        run = self.launch("abc", "sh", "-c", script, "sh", subject(), "until", "never",
                          env={**hosted.LIBRARY, "SLUICE_GRACE": "25"})
        victim, _ = run.wait_ready(3)[1]
        processes.send_signal([victim], SIGKILL)
        self.assertNotEqual(run.code, 0)
        self.assertTrue((self.directory / "saved").exists(),
                        f"killed before it had saved: {run.err}")

    def test_a_failed_job_is_aborted_under_pmix_though_the_bridge_has_said_goodbye(self):
        """The agent kills only one wrapper, so the other ends only through Slurm."""
        self.PROTOCOL = "pmix"
        run = self.launch("aa", "sh", "-c", '"$@"; exec sleep 600', "sh", subject(), "until",
                          "never", env={**hosted.LIBRARY, "SLUICE_GRACE": "1"})
        processes.send_signal([run.wait_ready(2)[1][0]], SIGKILL)
        self.assertNotEqual(run.code, 0)

    def test_a_wrapper_cannot_hide_a_failure_though_the_bridge_has_been_killed(self):
        self.PROTOCOL = "pmix"
        run = self.launch("aa", "sh", "-c", '"$@"; true', "sh", subject(), "until", "never",
                          env={**hosted.LIBRARY, "SLUICE_GRACE": "1"})
        victim, _ = run.wait_ready(2)[1]

        def bridges():
            return [pid for pid, name in self.processes().items() if name == "sluice-pmix"]

        wait_until(lambda: [processes.status(pid).get("Threads") for pid in bridges()] == ["1"],
                   "the bridge's goodbye")
        processes.send_signal(bridges(), SIGKILL)
        wait_until(lambda: not bridges(), "its end")
        processes.send_signal([victim], SIGKILL)
        self.assertNotEqual(run.code, 0)

    def test_the_cause_is_told_if_the_first_agent_is_killed_just_after_its_only_rank(self):
        """We kill it as proctrack/cgroup would. A blocked report holds it up until then."""
        os.mkfifo(self.directory / "report")
        run = self.job("abc", "survive", self.directory, SLUICE_REPORT="report")
        victim, _ = run.wait_ready(3)[0]
        agent = self.agents()[0]
        processes.send_signal([victim], SIGKILL)
        wait_until(lambda: run.lines("survivor "), "a survivor's error")
        processes.send_signal([agent], SIGKILL)
        self.assertNotEqual(run.code, 0)
        self.assertIn(FATAL, run.err, "there is no line")
