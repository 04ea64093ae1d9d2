"""One real machine's part in a run that nobody attends. The machines send each other no commands.
They agree on a time, and each then follows the same plan, which it draws from the same seed."""

import dataclasses
import os
import platform
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import own_network
from machine import Job, Machine
from summary import summarize_machine

PORTS_OF_A_JOB = 4
FIRST_JOIN_SECONDS = 60
BOOT_ID = "/proc/sys/kernel/random/boot_id"


def add_arguments(parser):
    parser.add_argument("results", type=Path, help="a folder for what is to be checked")
    parser.add_argument("--build", type=Path, required=True, help="or an unpacked kit")
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--machine-id", type=int, required=True)
    parser.add_argument("--host-format", required=True, help="gives a machine's name, as host%%d")
    parser.add_argument("--port", type=int, default=7300, help="the first of those for the jobs")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults")
    parser.add_argument(
        "--spare-port", type=int, action="append", default=[], help="one that no fault may touch"
    )
    parser.add_argument("--without-nftables", action="store_true", help="use `ip` and `ss`")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def later(moment, function, *arguments):
    """An exception is printed, and ends only that thread."""
    timer = threading.Timer(moment - time.time(), function, arguments)
    timer.daemon = True
    timer.start()
    return timer


class Member:
    def __init__(self, arguments, records):
        self.launched = time.time()
        self.build, self.records = arguments.build.resolve(), records.resolve()
        self.number, self.machines = arguments.machine_id, arguments.machines
        self.port = arguments.port
        self.addresses = [
            socket.gethostbyname(arguments.host_format % each) for each in range(self.machines)
        ]
        # Virtual machines that were cloned while running have the same boot id, and would pass for
        # one host that is short of cores. A job with `cores` gets an id of its own.
        can_mount = own_network.succeeds("unshare", "-m", "mount", "--bind", __file__, BOOT_ID)
        self.cores = len(os.sched_getaffinity(0)) if can_mount else 0
        self.network = own_network.best_available(
            self.build, arguments.spare_port, arguments.without_nftables
        )
        self.started = []

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
        return self

    def __exit__(self, *_):
        self.network.close()
        for machine in self.started:
            if machine.launcher.poll() is None:
                machine.finish(deadline=0)

    def describe(self):
        commit = self.build / "COMMIT"
        return {
            "commit": commit.read_text().strip() if commit.exists() else "unknown",
            "kernel": platform.release(),
            "cores": len(os.sched_getaffinity(0)),
            "network faults": self.network.name,
        }

    def all_but(self, numbers):
        return [address for each, address in enumerate(self.addresses) if each not in numbers]

    def start(self, name, job, place, kind=Machine, stranger=False):
        """Jobs in different places use different ports."""
        machine = kind(
            self.build,
            self.records / name / f"machine-{self.number}{'-again' * stranger}",
            dataclasses.replace(job, cores=self.cores),
            number=self.number,
            join=f"{self.addresses[0]}:{self.port + place * PORTS_OF_A_JOB}",
            stranger=stranger,
        )
        self.started.append(machine)
        return machine

    def agree_on_time(self):
        """Runs a small job in place 0. If that fails, it does so everywhere at about one time."""
        job = Job(
            ranks=self.machines,
            machines=self.machines,
            program="agree-on-time",
            options=("--join-timeout", FIRST_JOIN_SECONDS),
        )
        machine = self.start(job.program, job, place=0)
        machine.finish(time.time() + 2 * FIRST_JOIN_SECONDS)
        summary = summarize_machine(machine.folder)
        if summary["records"] and (agreed := summary["records"][0]["times"].get("agreed")):
            return agreed
        print(f"the machines did not agree on a time: {summary['output'][:3]}", flush=True)
        return time.time()
