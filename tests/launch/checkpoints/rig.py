"""Runs programs/saver.cpp, and reads its record."""

import os
import random
import shutil
import signal
import subprocess

import processes
from harness import SECRET, LaunchTest, wait_until
from job_test import BUILD, free_port

SAVER = BUILD / "tests/saver"
MASK = (1 << 64) - 1


def right_values(ranks, steps):
    def mix(value):
        value = ((value ^ value >> 31) * 0x9E3779B97F4A7C15 + 1) & MASK
        return value ^ value >> 29

    values = list(range(ranks))
    for _ in range(steps):
        values = [mix((value + sum(values)) & MASK) for value in values]
    return values


class Joined:
    """The machines of one job under --join."""

    def __init__(self, runs):
        self.runs = runs

    @property
    def code(self):
        return max(run.code for run in self.runs)

    @property
    def err(self):
        return "".join(run.err for run in self.runs)


class SaverTest(LaunchTest):
    def variables(self, **more):
        """Those in lower case are the library's settings, and the others the program's.
        A test's later runs ask to resume, unless they set `fresh` themselves."""
        if (self.directory / "record").exists():
            more = {"fresh": 0, **more}
        named = {
            name if name.isupper() else f"SLUICE_CHECKPOINT_{name.upper()}": str(value)
            for name, value in {"local": self.directory / "local", **more}.items()
        }
        (self.directory / "record").write_text("")
        return named

    def saver(self, *options, ranks=4, nodes=4, arguments=(), **variables):
        return self.start(
            "-n",
            ranks,
            "--local-nodes",
            nodes,
            *options,
            SAVER,
            *arguments,
            env=self.variables(**variables),
        )

    def saver_on(self, disks, *options, spares=0, **variables):
        """Each letter is a host, with one rank and a local folder of its own."""
        nodes = len(disks) - spares
        job = (
            "-n",
            nodes,
            "--nodes",
            nodes,
            "--join",
            f"127.0.0.1:{free_port()}",
            "--job-name",
            "a",
        )
        job += ("--restarts", 1, "--spares", spares) if spares else ()
        common = self.variables(SLUICE_SECRET=SECRET, **variables)
        return Joined(
            [
                self.start(
                    *(*job, "--node-id", node, *options, SAVER),
                    env={**common, "SLUICE_CHECKPOINT_LOCAL": str(self.directory / disk)},
                )
                for node, disk in enumerate(disks)
            ]
        )

    def need_bindfs(self):
        probe = "mkdir probe && unshare -m sh -c 'bindfs probe probe && umount probe'"
        if os.geteuid() != 0 or subprocess.call(probe, shell=True, cwd=self.directory) != 0:
            self.skipTest("it needs root and bindfs")
        (self.directory / "probe").rmdir()

    def leave_checkpoint(self, step=3, **keywords):
        run = self.saver(LEAVE_AT=step, **keywords)
        self.assertEqual(run.code, 3, run.err)
        return run

    def events(self, kind):
        """(attempt, rank, the rest of the line)"""
        rows = [
            line.split(" ", 3) + [""]
            for line in (self.directory / "record").read_text(errors="replace").split("\n")[:-1]
        ]
        return [(int(row[0]), int(row[1]), row[3]) for row in rows if row[2] == kind]

    def steps(self, kind):
        return sorted({int(step) for _, _, step in self.events(kind)})

    def wait_for(self, kind, count=4):
        wait_until(lambda: len(self.events(kind)) >= count, f"{count} ranks to record '{kind}'")

    def ranks(self):
        pids = [pid for pid, name in self.processes().items() if name == "saver"]
        return {int(processes.environment(pid)["PMI_RANK"]): pid for pid in pids}

    def give_notice(self, *ranks):
        """Rank 1 stands still meanwhile, so that nothing is committed until all have theirs."""
        pids = self.ranks()
        agents = [processes.status(pids[rank])["PPid"] for rank in ranks]
        keepers = [int(processes.status(agent)["PPid"]) for agent in agents]
        processes.send_signal([pids[1]], signal.SIGSTOP)
        processes.send_signal(keepers, signal.SIGTERM)
        wait_until(
            lambda: all(int(processes.status(pid)["ShdPnd"], 16) == 0 for pid in keepers), "them"
        )
        processes.send_signal([pids[1]], signal.SIGCONT)

    def stored(self, pattern, where="local"):
        return sorted((self.directory / where).glob(f"*/{pattern}"))

    def wipe(self, pattern):
        self.assertTrue(self.stored(pattern))
        for path in self.stored(pattern):
            shutil.rmtree(path)

    def assert_finishes(self, run, resumed, ranks=4, steps=6):
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(
            [int(value) for _, _, value in sorted(self.events("finished"))[-ranks:]],
            right_values(ranks, steps),
        )
        if resumed is not None:
            self.assertEqual(self.steps("resumed"), resumed)

    def assert_restore_fails(self, run, cause, ranks=4):
        self.assertEqual(run.code, 4, run.err)
        self.assertIn(cause, run.err)
        self.assertEqual([cause in text for _, _, text in self.events("failed")], [True] * ranks)

    def lose_machines(self, seed):
        """Up to three losses, each of a machine or of a rack of two. Returns how the job ended."""
        chance = random.Random(seed)
        faults = {}
        for attempt in range(chance.randint(1, 3)):
            count = chance.choice([1, 1, 2])
            phase, calls = chance.choice(
                [
                    ("restore", 30),
                    (f"commit{2 * attempt + 1}", 24),
                    (f"commit{2 * attempt + 2}", 24),
                ]
            )
            faults[f"FAULT_{attempt}"] = (
                f"{phase} {chance.randrange(calls)} "
                f"{chance.randint(0, 6 - count)} {count} "
                f"{int(chance.random() < 0.8)}"
            )
        ranks = chance.choice([6, 8, 12])
        shutil.rmtree(self.directory / "local", ignore_errors=True)
        run = self.saver(
            "--restarts",
            6,
            "--spares",
            6,
            ranks=ranks,
            nodes=6,
            fresh="",
            STEPS=9,
            BYTES=chance.choice([0, 100_000, 1_500_000]),
            **faults,
        )
        run.process.wait(300)
        story = f"seed {seed}: {faults}\n{run.err}"
        self.assertTrue(self.events("lost"), story)
        self.assertEqual(self.events("wrong"), [], story)
        resumed = {attempt: int(step) for attempt, _, step in self.events("resumed")}
        for attempt, _, step in self.events("committed"):
            self.assertTrue(
                all(int(step) <= at for later, at in resumed.items() if later > attempt), story
            )
        if not self.events("failed"):
            self.assert_finishes(run, None, ranks, steps=9)
            self.assertEqual(self.stored("*"), [], story)
            return "finished"
        # Only a loss before the second copies had been made again can take both.
        self.assert_restore_fails(run, "is lost, since no whole copy", ranks)
        self.assertNotIn(self.events("failed")[0][0] - 1, resumed, story)
        return "both copies lost"
