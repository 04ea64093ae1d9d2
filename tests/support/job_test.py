"""What every test of a whole job needs: the build's paths, a scratch folder, and cleaning up."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

import processes

SOURCE = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("TEST_BUILD_DIR", SOURCE / "build")).resolve()
SLUICE = BUILD / "bin" / "sluice"
SANITIZERS = os.environ.get("TEST_SANITIZERS", "")
SANITIZED = bool(SANITIZERS)
KIB, MIB = 1 << 10, 1 << 20
# MPICH's mpiexec, with every name in its -hosts standing for this host.
HYDRA = ("mpiexec.hydra", "-launcher", "fork", "-iface", "lo")


def remove_folder(folder):
    """A daemon that is ending, such as slurmstepd, may remove its own files meanwhile."""
    def raise_unless_gone(_function, _path, failure):
        if not isinstance(failure[1], FileNotFoundError):
            raise failure[1]

    shutil.rmtree(folder, onerror=raise_unless_gone)


def scratch_folder(add_cleanup):
    """A fresh folder. Give it a test's addCleanup, or a class's addClassCleanup."""
    folder = Path(tempfile.mkdtemp(prefix="sluice-test-")).resolve()
    folder.chmod(0o755)  # for a job that another user runs
    # Keeps a test's files to be looked at; there is no gain to measure. It is off since they would
    # fill the disk. Turn it on to debug one test. It has no journal entry.
    if os.environ.get("TEST_KEEP_FILES"):
        print(f"files are kept in {folder}")
    else:
        add_cleanup(remove_folder, folder)
    return folder


def free_port():
    """Below the ephemeral range, so that no outgoing connection takes it meanwhile. Other tests
    run at the same time, so this process also claims a name for the port until it exits. A job's
    machines listen on the ports just above the one where they join, so we leave room for those."""
    while True:
        port = random.SystemRandom().randrange(20000, 30000, 16)
        with socket.socket() as probe, socket.socket(socket.AF_UNIX) as claim:
            try:
                claim.bind(f"\0sluice-test-port-{port}")
                probe.bind(("", port))
                claim.detach()
                return port
            except OSError:
                continue


def sluice_run(program, *arguments, **options):
    """The command line for a program of build/tests; `local_nodes=4` is `--local-nodes 4`."""
    command = [SLUICE, "run"]
    if "join" in options:
        options.setdefault("job_name", "test")
    if options.get("restarts"):
        command.append("--output-is-log")
    for name, value in options.items():
        if value is not None:
            command += ["-n" if name == "ranks" else "--" + name.replace("_", "-"), value]
    return [str(word) for word in [*command, BUILD / "tests" / program, *arguments]]


def overflows(report):
    """The tests also run under SLUICE_RECOVERY=local, where an overflow stops nobody else."""
    return report["recoveries" if report["recovery"] != "local" else "overflow_episodes"]


def exit_code_of_tcp_check(output):
    """What `sluice check` must return, given the figures that it printed. If a busy host holds a
    rank up for 1 s, the data rightly falls back on the agents, and the check rightly says so."""
    by_tcp, by_agents = re.search(r"([\d.]+) by TCP and ([\d.]+) through the agents", output).groups()
    assert float(by_tcp) > 0, output
    return 1 if float(by_agents) > 16 else 0


class JobTest(unittest.TestCase):
    def setUp(self):
        processes.adopt_orphans()
        self.scratch = scratch_folder(self.addCleanup)
        self.addCleanup(processes.kill_descendants)

    def run_job(self, program, *arguments, ranks, nodes=1, pool=64 * MIB, send_limit=16 * MIB,
                seconds=120, files=None):
        """Runs a job that must succeed, in a fresh folder. Returns its report, with "output"."""
        seconds *= 2 if SANITIZED else 1
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        for name, text in (files or {}).items():
            (folder / name).write_text(text)
        command = sluice_run(program, *arguments, ranks=ranks, pool=pool, send_limit=send_limit,
                             local_nodes=nodes if nodes > 1 else None, report="report.json")
        others = set(processes.descendants(os.getpid()))
        with open(folder / "output", "w") as log:
            job = subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=log,
                                   stderr=log)
        began = processes.birth(job.pid) or 0
        try:
            outcome = job.wait(seconds)
        except subprocess.TimeoutExpired:
            outcome = f"still running after {seconds} s"
        # The first list can lack an older process whose parent was dying just then.
        left_behind = [pid for pid in processes.descendants(os.getpid())
                       if pid not in others and pid.birth >= began]
        processes.send_signal(left_behind, signal.SIGKILL)
        output = (folder / "output").read_text(errors="replace")
        # A sanitizer's report begins with what matters.
        excerpt = output if len(output) < 9000 else f"{output[:6000]}\n[...]\n{output[-3000:]}"
        self.assertEqual(outcome, 0, f"\n{' '.join(command)}\n{excerpt}")
        self.assertEqual(left_behind, [], "processes outlived the job")
        report = json.loads((folder / "report.json").read_text())
        self.assert_sound_report(report, ranks, nodes, pool, send_limit)
        return {**report, "output": output}

    def assert_sound_report(self, report, ranks, nodes, pool, send_limit):
        self.assertEqual((report["ranks"], report["nodes"]), (ranks, nodes))
        self.assertLessEqual(report["pool_peak_bytes"], pool)
        self.assertLessEqual(report["send_copy_peak_bytes"], send_limit)
        self.assertGreater(report["agent_peak_rss_bytes"], 0)
        times = report["recovery_ms"]
        self.assertTrue(times["p50"] <= times["p99"] <= times["max"], times)
        self.assertEqual(report["recoveries_over_100ms"] > 0, times["max"] > 100, report)
        self.assertLessEqual(report["recoveries_over_100ms"], report["recoveries"])
        self.assertEqual(overflows(report) > 0, report["messages_rejected"] > 0, report)
        self.assertEqual(report["recoveries"] > 0, times["max"] > 0, report)

    def assert_overflowed(self, report):
        self.assertGreater(overflows(report), 0)
        self.assertGreater(report["held_ms"], 0)
        self.assertEqual(report["quiesced_ms"] > 0, report["recovery"] != "local")
