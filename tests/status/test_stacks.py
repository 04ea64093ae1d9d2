"""`sluice status --stacks`, and the stack that a rank prints when it crashes."""

import json
import signal
import subprocess

import processes
from job_test import SLUICE, sluice_run
from scene import PATIENCE, WAITING, SceneTest, counts, sluice


class Stacks(SceneTest):
    def stacks_when(self, condition):
        """On a busy host a rank may not stop in time, and says so."""
        found = {}

        def look():
            answer = sluice("status", self.job_id, "--stacks", "--json")
            self.assertEqual(answer.returncode, 0, answer.stderr)
            found.clear()
            found.update({tuple(g["ranks"]): g for g in json.loads(answer.stdout)["stacks"]})
            return condition(found)

        processes.wait_until(look, PATIENCE, "the stacks")
        return found

    def test_ranks_are_grouped_across_machines_and_go_on(self):
        self.start("compute", ranks=6, local_nodes=3)
        self.status_when(lambda status: counts(status).get(WAITING) == 5)
        waiting = (1, 2, 3, 4, 5)
        stacks = self.stacks_when(
            lambda found: set(found) == {(0,), waiting} and found[waiting]["frames"]
        )
        self.assertEqual(stacks[waiting]["frames"][0], "MPI_Recv")
        self.assertRegex(stacks[waiting]["frames"][-1], r"^main at \S+:\d+$")
        self.assertRegex(sluice("status", self.job_id, "--stacks").stdout, r"\n\n\d ranks?  \[")
        self.finish()

    def test_a_stopped_rank_shows_its_stack_and_stays_stopped(self):
        self.start("compute", ranks=2, silence_limit="off")
        status = self.status_when(lambda status: counts(status).get(WAITING) == 1)
        pid = next(r["pid"] for g in status["groups"] for r in g["named"] if r["rank"] == 1)
        processes.send_signal([pid], signal.SIGSTOP)

        def is_stopped():
            return processes.status(pid)["State"].startswith("T")

        processes.wait_until(is_stopped, PATIENCE, "the stop")
        self.stacks_when(lambda found: found.get((1,), {}).get("frames", [])[:1] == ["MPI_Recv"])
        processes.wait_until(is_stopped, PATIENCE, "the stop to go on")
        processes.send_signal([pid], signal.SIGCONT)
        self.finish()

    def test_a_rank_that_never_sleeps_shows_its_function(self):
        self.start("spin", ranks=2)
        self.stacks_when(lambda found: "Spin" in found.get((0,), {}).get("frames", []))
        self.finish()

    def test_no_system_call_is_cut_short(self):
        self.start("fragile-calls", ranks=4)
        for _ in range(5):
            self.stacks_when(
                lambda found: all(
                    any("MakeFragileCalls" in frame for frame in group["frames"])
                    for ranks, group in found.items()
                    if ranks != (3,)
                )
            )
        self.finish()

    def test_a_look_that_is_killed_or_outlasts_the_ranks_fails_no_job(self):
        for number in signal.SIGKILL, signal.SIGSTOP:
            # A rank that takes SIGURG cannot be caught, so the look lasts a while.
            self.start("spin-with-sigurg", ranks=2, linger=1)
            look = subprocess.Popen([SLUICE, "status", self.job_id, "--stacks"])
            self.addCleanup(look.wait)

            def helpers():
                family = processes.descendants(self.job.pid)
                return [p for p in family if processes.status(p).get("Name") == "sluice-stacks"]

            processes.send_signal(processes.wait_until(helpers, PATIENCE, "the look"), number)
            self.finish()
            for flag in "go", "ready":
                (self.scratch / flag).unlink()


class Crashes(SceneTest):
    def crash(self, scene):
        return subprocess.run(
            sluice_run("status_scenes", scene, ranks=2, grace=0),
            cwd=self.scratch,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=PATIENCE,
        )

    def test_a_rank_prints_its_stack_and_dies_of_its_signal(self):
        for scene, number in (("crash-store", signal.SIGSEGV), ("crash-abort", signal.SIGABRT)):
            run = self.crash(scene)
            self.assertEqual(run.returncode, 128 + number, run.stderr)
            self.assertIn(f"rank 0 has had {number.name} in\n", run.stderr)
            self.assertRegex(run.stderr, r"\n    \S*Crash\S* \(\S*status_scenes\+0x\w+\)\n")

    def test_a_handler_that_cannot_go_on_does_not_keep_the_rank_alive(self):
        for scene, number in (
            ("crash-in-malloc", signal.SIGABRT),
            ("crash-in-malloc-reported", signal.SIGABRT),
            ("crash-with-full-pipe", signal.SIGSEGV),
        ):
            run = self.crash(scene)
            self.assertEqual(run.returncode, 128 + number, run.stderr)

    def test_the_programs_own_handler_stays(self):
        run = self.crash("crash-abort-handled")
        self.assertEqual(run.returncode, 42, run.stderr)
        self.assertNotIn("has had", run.stderr)
