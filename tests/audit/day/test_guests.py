"""What needs a kernel of its own: a cgroup's limit on memory, its killer, and setting the date.

The job runs across the two emulated machines of tests/rdma, and the trouble is on the second.
"""

import itertools
import json
import subprocess
import time
import unittest
from pathlib import Path

from guests import PATIENCE_SECONDS, boot_pair
from job_test import BUILD, SLUICE, scratch_folder
from processes import wait_until

RANKS = 4
CGROUPS = "/sys/fs/cgroup"
guests = []
job_numbers = itertools.count()


def setUpModule():
    guests.extend(boot_pair(scratch_folder(unittest.addModuleCleanup), unittest.addModuleCleanup))
    subprocess.run(["mpicc.mpich", "-O1", "-fopenmp", Path(__file__).with_name("habits.c"),
                    "-o", guests[0].shared / "habits", "-lm"], check=True)
    for guest in guests:
        guest.run(f"mount -t cgroup2 none {CGROUPS}; echo +memory > {CGROUPS}/cgroup.subtree_control")


class Job:
    """It waits with messages in flight until finish(). On each guest it has a cgroup to itself."""

    def __init__(self, limit="max"):
        name = f"job-{next(job_numbers)}"
        self.folder, self.cgroup = guests[0].shared / name, f"{CGROUPS}/{name}"
        self.folder.mkdir()
        self.enter = f"echo $$ > {self.cgroup}/cgroup.procs"
        for guest in guests:
            guest.run(f"mkdir {self.cgroup}")
        guests[1].run(f"echo {limit} > {self.cgroup}/memory.max")
        self.launchers = [guest.start(
            f"{self.enter}; cd {self.folder}; SLUICE_SECRET=only-these-two-guests {SLUICE} run "
            f"-n {RANKS} --nodes 2 --node-id {guest.number} --join {guests[0].address}:7000 "
            "--job-name test --pool 64K --report report.json ../habits wait") for guest in guests]
        wait_until(lambda: self.output.count("waiting ") == RANKS or self.launchers[1].has_ended(),
                   PATIENCE_SECONDS, "the ranks")

    @property
    def output(self):
        return "".join(launcher.output for launcher in self.launchers)

    def events(self):
        """How often the cgroup has reached its limit ("max"), killed ("oom_kill"), and so on."""
        lines = guests[1].run(f"cat {self.cgroup}/memory.events").splitlines()
        return {name: int(count) for name, count in map(str.split, lines)}

    def finish(self):
        (self.folder / "go").touch()
        return [launcher.wait() for launcher in self.launchers]


class Guests(unittest.TestCase):
    def tearDown(self):
        for guest in guests:
            guest.reset()

    def assert_right(self, job):
        self.assertEqual(job.finish(), [0, 0], job.output)
        self.assertEqual(job.output.count("right on "), RANKS)
        report = json.loads((job.folder / "report.json").read_text())
        self.assertGreater(report["recoveries"], 0)
        return report

    def run_out_of_memory(self, victims):
        """A glutton joins the job's cgroup, and the kernel picks the process that pgrep finds."""
        job = Job(limit="64M")
        guests[1].run(f"echo 1000 > /proc/$(pgrep --exact {victims})/oom_score_adj")
        guests[1].start(f"{job.enter}; exec tail /dev/zero").wait()
        codes = job.finish()
        self.assertNotIn(0, codes, job.output)
        self.assertNotIn("right on ", job.output)
        self.assertGreaterEqual(job.events()["oom_kill"], 1)
        guests[1].run("timeout 60 sh -c 'while pgrep --exact habits; do sleep 1; done'")
        return job

    def test_a_tight_limit_while_the_page_cache_is_churned(self):
        job = Job(limit="24M")
        guests[1].start(f"{job.enter}; while true; do cat /usr/lib/*/lib*.so.*; done > /dev/null")
        time.sleep(15)  # longer than the silence limit
        self.assert_right(job)
        events = job.events()
        self.assertGreater(events["max"], 100)
        self.assertEqual(events["oom_kill"], 0)

    def test_checkpoints_that_outgrow_the_limit_fail_and_kill_nobody(self):
        """The sizes lie close together where the files and their copies only just fit."""
        counts = []
        for megabytes in 2, 6, 9, 10, 11, 12, 16, 18, 19, 20, 21, 32:
            name = f"commits-{megabytes}"
            folder, cgroup = guests[0].shared / name, f"{CGROUPS}/{name}"
            folder.mkdir()
            for guest in guests:
                guest.run(f"mkdir -p {cgroup} /dev/shm; mount -t tmpfs -o size=1g none /dev/shm")
            guests[1].run(f"echo 110M > {cgroup}/memory.max")
            launchers = [guest.start(
                f"echo $$ > {cgroup}/cgroup.procs; mkdir {folder}/{guest.number}; "
                f"cd {folder}/{guest.number}; SCENE='large {megabytes}' "
                f"SLUICE_SECRET=only-these-two-guests {SLUICE} run -n {RANKS} --nodes 2 "
                f"--node-id {guest.number} --join {guests[0].address}:7000 --job-name test "
                f"--pool 1M {BUILD}/tests/committer") for guest in guests]
            self.assertEqual([each.wait() for each in launchers], [0, 0], launchers[0].output)
            self.assertIn("oom_kill 0", guests[1].run(f"cat {cgroup}/memory.events"))
            outcomes = [line for line in launchers[0].output.splitlines() if line[:5] == "step:"]
            counts.append(committed := outcomes.count("step: committed"))
            self.assertEqual(["more of memory" in line for line in outcomes[committed:]],
                             [True] * (3 - committed), outcomes)
        self.assertEqual((counts[0], 1 in counts, counts[-1]), (3, True, 0), counts)

    def test_the_killer_takes_a_rank(self):
        for launcher in self.run_out_of_memory("--newest habits").launchers:
            self.assertIn("rank 3 was killed by SIGKILL", launcher.output)

    def test_the_killer_takes_an_agent(self):
        job = self.run_out_of_memory("--oldest sluice")
        self.assertRegex(job.launchers[0].output, "job-fatal error: .*machine 1")
        wait_until(lambda: "the agent of machine 1 has died" in job.output, 60, "a rank to say so")

    def test_the_killer_takes_the_forwarder_of_output(self):
        for launcher in self.run_out_of_memory("sluice-output").launchers:
            self.assertIn("the process that forwards the ranks' output", launcher.output)

    def test_the_date_jumps_in_both_directions(self):
        began = time.monotonic()
        job = Job()
        for guest, step in zip(guests, ("+1 day", "-1 day")):
            guest.run(f"date --set '{step}'")
        time.sleep(12)
        guests[1].start("while true; do date -s '+1 hour'; sleep 0.1; date -s '-1 hour'; sleep 0.1; done")
        report = self.assert_right(job)
        self.assertLess(report["recovery_ms"]["max"] / 1000, time.monotonic() - began)
