"""Runs one of scenes.cpp in the background, and looks at it."""

import json
import os
import re
import signal
import subprocess
from pathlib import Path

import processes
from job_test import SLUICE, JobTest, sluice_run

PATIENCE = 90  # seconds; only a hang takes this long
WAITING = "waiting in MPI_Recv to receive from rank 0"


def sluice(*arguments, **how):
    return subprocess.run([SLUICE, *map(str, arguments)], capture_output=True, text=True,
                          timeout=PATIENCE, **how)


def status_sockets(pids):
    """{machine: (job, pid)} of the agents among these processes."""
    names = {f"socket:[{inode}]": (job, int(machine)) for inode, job, machine in re.findall(
        r"(\d+) @sluice/\d+/(\w+)/(\d+)", Path("/proc/net/unix").read_text())}
    found = {}
    for pid in pids:
        if processes.status(pid).get("Name") in ("sluice", "sluice-agent"):
            for link in Path(f"/proc/{pid}/fd").iterdir():
                if name := names.get(os.path.basename(os.path.realpath(link))):
                    found[name[1]] = (name[0], pid)
    return found


class SceneTest(JobTest):
    def launch(self, scene, **options):
        with open(self.scratch / "output", "a") as log:
            return subprocess.Popen(sluice_run("status_scenes", scene, **options), cwd=self.scratch,
                                    stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start(self, scene, **options):
        self.job = self.launch(scene, report="report.json", **options)
        self.addCleanup(self.job.wait)
        self.addCleanup(processes.kill_descendants)
        processes.wait_until((self.scratch / "ready").exists, PATIENCE, "the job to start")
        agents = status_sockets([self.job.pid, *processes.descendants(self.job.pid)])
        self.job_id = agents[0][0]
        self.agents = {machine: pid for machine, (_, pid) in agents.items()}

    def flag(self, name):
        (self.scratch / name).touch()

    def signal_agents(self, machines, number):
        processes.send_signal([self.agents[machine] for machine in machines], number)

    def output(self):
        return (self.scratch / "output").read_text()

    def report(self):
        return json.loads((self.scratch / "report.json").read_text())

    def status(self):
        answer = sluice("status", self.job_id, "--json")
        self.assertEqual(answer.returncode, 0, answer.stderr + self.output())
        return json.loads(answer.stdout)

    def status_when(self, condition):
        seen = []
        processes.wait_until(lambda: seen.append(self.status()) or condition(seen[-1]), PATIENCE,
                             "the status")
        return seen[-1]

    def finish(self):
        self.signal_agents(self.agents, signal.SIGCONT)
        self.flag("flood")
        self.flag("go")
        self.assertEqual(self.job.wait(PATIENCE), 0, self.output())

    def assert_one_line_error(self, answer, words):
        self.assertNotEqual(answer.returncode, 0)
        self.assertEqual(answer.stdout, "")
        self.assertRegex(answer.stderr, rf"\Asluice: [^\n]*{words}[^\n]*\n\Z")


def counts(status):
    return {group["state"]: group["count"] for group in status["groups"]}
