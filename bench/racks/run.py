#!/usr/bin/env python3
"""Runs one job across a congested cable between two racks of pretend machines, on Sluice or on MPICH.

Prints one line of JSON, and exits 1 unless the job finished with the right answer.
"""

import argparse
import json
import os
import re
import secrets
import shlex
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
BUILD = HERE.parents[1] / "build"
sys.path.append(str(HERE.parents[1] / "tests/support"))

import processes
from network import HUB, Network, address

UNLIMITED_MBIT = 100_000
CASES = {
    "racks-32": {"machines": 32, "mbit": 20, "program": "alltoall"},
    "racks-64": {"machines": 64, "mbit": 100, "program": "alltoall"},
    "racks-64-direct": {"machines": 64, "mbit": 100, "sluice_options": "--routing direct",
                        "program": "alltoall --rounds 4"},
    # With --mbit 0, this job sends its collector about 170 Mbit/s.
    "collector": {"machines": 32, "mbit": 1.7, "alone": 0, "sluice_options": "--pool 64K",
                  "program": "main_job --collectors 1 --order reverse --warmup 0 --steps 3"},
}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"The cases set these: {CASES}")
    add = parser.add_argument
    add("case", choices=CASES)
    add("--build", type=Path, default=BUILD, help="the build of Sluice to run on")
    add("--mpich", action="store_true", help="run on the system's MPICH instead")
    add("--machines", type=int)
    add("--ranks-each", type=int, default=1)
    add("--alone", type=int, metavar="MACHINE", help="the far rack is this machine, and not half")
    add("--mbit", type=float, help="the cable's rate each way; 0: unlimited")
    add("--queue-bytes", type=int, default=200_000)
    add("--queue-packets", type=int, help="limit the queue by packets instead")
    add("--no-udp", action="store_true", help="drop every datagram")
    add("--tcp", metavar="NAME", help="TCP's congestion control, such as cubic or bbr")
    add("--program", help="one of this checkout's build/bench, with its arguments")
    add("--sluice-options", default="", help="for `sluice run`; they replace the case's")
    add("--timeout", type=float, default=180, metavar="SECONDS")
    add("--keep", type=Path, metavar="FOLDER", help="a new folder for the logs and the report")
    parser.set_defaults(**CASES[parser.parse_args().case])
    return parser.parse_args()


def make_network(options):
    half = range(options.machines // 2, options.machines)
    network = Network(options.machines, far_rack=half if options.alone is None else [options.alone])
    network.throttle(options.mbit or UNLIMITED_MBIT, options.queue_bytes, options.queue_packets)
    if options.no_udp:
        network.block_datagrams()
    if options.tcp:
        network.use_congestion_control(options.tcp)
    return network


class Job:
    """Both libraries have the same binary interface, so they run the very same file."""

    def __init__(self, options, network, folder):
        self.options, self.network, self.folder = options, network, folder
        self.ranks = options.machines * options.ranks_each
        name, *arguments = shlex.split(options.program)
        self.program = [BUILD / "bench" / name, *arguments]
        self.launchers = []

    def launch(self, command, **environment):
        with open(self.folder / f"machine-{len(self.launchers)}.log", "w") as log:
            self.launchers.append(subprocess.Popen(
                list(map(str, command)), cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log,
                stderr=log, env=os.environ | environment))

    def output(self):
        return (self.folder / "machine-0.log").read_text(errors="replace")

    def figures(self):
        """The program prints them only after every rank has checked what it received."""
        line = re.search(r"^\{.*\}$", self.output(), re.MULTILINE)
        return json.loads(line[0]) if line else {}

    def is_over(self):
        return all(launcher.poll() is not None for launcher in self.launchers)


class SluiceJob(Job):
    def start(self):
        build, secret = self.options.build.resolve(), secrets.token_hex(16)
        for machine in self.network.machines:
            self.launch([*self.network.on(machine), build / "bin/sluice", "run", "-n", self.ranks,
                         "--nodes", self.options.machines, "--node-id", machine,
                         "--join", f"{address(0)}:7000", "--report", "report.json",
                         "--job-name", "racks", "--bind-to", "none", *shlex.split(self.options.sluice_options),
                         *self.program],
                        SLUICE_SECRET=secret, LD_LIBRARY_PATH=str(build / "lib"))


class MpichJob(Job):
    def start(self):
        for machine, holder in enumerate(self.network.holders):
            (self.folder / address(machine)).symlink_to(f"/proc/{holder.pid}/ns/net")
        hosts = ",".join(f"{address(machine)}:{self.options.ranks_each}"
                         for machine in self.network.machines)
        self.launch(["mpiexec.mpich", "-n", self.ranks, "-hosts", hosts, "-localhost", HUB,
                     "-launcher", "ssh", "-launcher-exec", HERE / "on-machine", *self.program],
                    UCX_TLS="tcp,self", UCX_NET_DEVICES="eth0",
                    LD_LIBRARY_PATH=f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}")

    def is_over(self):
        """Over TCP, MPICH 4.0.2 often never returns from MPI_Finalize."""
        return super().is_over() or bool(self.figures())


def outcome_of(job):
    if not job.is_over():
        return "timeout"
    failed = any(launcher.poll() for launcher in job.launchers)
    return "ok" if job.figures() and not failed else "failed"


def measure(options, folder):
    network = make_network(options)
    job = (MpichJob if options.mpich else SluiceJob)(options, network, folder)
    start = time.monotonic()
    job.start()
    while not job.is_over() and time.monotonic() < start + options.timeout:
        time.sleep(0.05)
    wall_seconds = time.monotonic() - start
    outcome, figures = outcome_of(job), job.figures()
    report_file = folder / "report.json"
    report = json.loads(report_file.read_text() or "{}") if report_file.exists() else {}
    out, back = network.bottleneck()
    return {
        "case": options.case, "library": "mpich" if options.mpich else str(options.build),
        "outcome": outcome, "seconds": figures and round(figures["seconds"], 2) or None,
        "wall_seconds": round(wall_seconds, 2), "digest": figures.get("digest"),
        "reconnects": report.get("reconnects"), "recoveries": report.get("recoveries"),
        "messages_rejected": report.get("messages_rejected"),
        "tcp_dials": network.kernel_count("Tcp", "ActiveOpens"),
        "tcp_retransmits": network.kernel_count("Tcp", "RetransSegs"),
        "udp_sent": network.kernel_count("Udp", "OutDatagrams"),
        "to_far_rack": out, "from_far_rack": back,
        "error": None if outcome == "ok" else job.output()[:300],
    }


def main():
    options = parse_options()
    processes.adopt_orphans()
    if options.keep:
        options.keep.mkdir(parents=True)
    with tempfile.TemporaryDirectory(prefix="sluice-racks-") as scratch:
        try:
            result = measure(options, options.keep or Path(scratch))
        finally:
            processes.kill_descendants()
    print(json.dumps(result))
    return 0 if result["outcome"] == "ok" else 1


if __name__ == "__main__":
    sys.exit(main())
