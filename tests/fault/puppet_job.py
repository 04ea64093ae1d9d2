"""A running job of puppet.cpp: gives it orders and reads its observations, through a shared file."""

import ctypes
import json
import mmap
import os
import secrets
import signal
import subprocess
import time

import processes
from job_test import KIB, sluice_run
from network import address

POOL, SEND_LIMIT = 256 * KIB, 1024 * KIB


class Row(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in (
        "bursts_ordered", "finish_ordered", "pid", "turns", "balls", "bursts_fired", "bursts_collected",
        "has_failed")]


class PuppetJob:
    """Two ranks on each machine: local nodes, or the machines of a Network. The last one collects."""

    def __init__(self, folder, machines, network=None, start="barrier", **options):
        self.folder, self.network = folder, network
        self.machines = set(range(machines))
        self.collector = machines - 1
        self.bursts = 0
        with open(folder / "board", "w+b") as file:
            file.truncate(2 * machines * ctypes.sizeof(Row))
            self.rows = (Row * (2 * machines)).from_buffer(mmap.mmap(file.fileno(), 0))
        environment = os.environ | {"SLUICE_SECRET": secrets.token_hex(16)}
        self.launchers = []
        with open(folder / "output", "w") as log:
            for machine in range(machines if network else 1):
                placement = {"nodes": machines, "node_id": machine, "join": f"{address(0)}:7000"} \
                    if network else {"local_nodes": machines}
                command = sluice_run("puppet", "board", start, ranks=2 * machines, pool=POOL,
                                     send_limit=SEND_LIMIT, report=f"report-{machine}.json",
                                     **placement, **options)
                self.launchers.append(subprocess.Popen(
                    [*(network.on(machine) if network else ()), *command], cwd=folder, env=environment,
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log))
        self.await_machines(self.machines, lambda machine: min(row.balls for row in self.pair(machine)) > 2,
                            time.monotonic() + 120, "to start")

    def pair(self, machine):
        return self.rows[2 * machine:2 * machine + 2]

    def output(self):
        return (self.folder / "output").read_text(errors="replace")[-3000:]

    def signal(self, machines, number):
        """To their agents and ranks. Returns the time at which all of them had been sent it."""
        pids = set()
        for machine in machines:
            ranks = [row.pid for row in self.pair(machine)]
            pids |= {*ranks, int(processes.status(ranks[0])["PPid"])}
            pids |= {self.launchers[machine].pid} if self.network else set()
        processes.send_signal(pids, number)
        if number == signal.SIGSTOP:
            processes.wait_until(lambda: all(processes.status(pid)["State"][0] == "T" for pid in pids),
                                 5, "the processes to stop", every=0.005)
        return time.monotonic()

    def order_burst(self, head_start=()):
        """Frozen machines fire theirs when they wake."""
        self.bursts += 1
        for machine in head_start:
            self.pair(machine)[0].bursts_ordered = self.bursts
            processes.wait_until(lambda: self.pair(machine)[0].bursts_fired == self.bursts, 5, "a burst")
            time.sleep(0.5)
        for row in self.rows:
            row.bursts_ordered = self.bursts

    def await_machines(self, machines, condition, deadline, what):
        while missing := [machine for machine in sorted(machines) if not condition(machine)]:
            if time.monotonic() > deadline or all(each.poll() is not None for each in self.launchers):
                raise AssertionError(f"waited in vain for machines {missing} {what}\n{self.output()}")
            time.sleep(0.02)

    def is_collected(self, machine):
        return self.pair(machine)[0].bursts_collected == self.bursts

    def await_collection(self, machines, deadline):
        """More than the pool holds, so the collector has been resent what it rejected."""
        self.await_machines(machines, self.is_collected, deadline, "to have their bursts collected")

    def await_play(self, machines, deadline):
        before = {machine: self.pair(machine)[0].balls for machine in machines}
        self.await_machines(machines, lambda machine: self.pair(machine)[0].balls > before[machine] + 2,
                            deadline, "to pass balls")

    def balls(self, machines):
        return {machine: [row.balls for row in self.pair(machine)] for machine in machines}

    def await_stop(self, machines, deadline):
        """Until all their ranks have taken ten turns without a ball. Returns their counts of balls."""
        while True:
            balls = self.balls(machines)
            turns = {machine: [row.turns for row in self.pair(machine)] for machine in machines}
            self.await_machines(machines, lambda machine: all(
                row.turns >= before + 10 for row, before in zip(self.pair(machine), turns[machine])),
                deadline, "to stop")
            if balls == self.balls(machines):
                return balls

    def finish(self):
        """Returns the launchers' exit codes and the report."""
        for row in self.rows:
            row.finish_ordered = 1
        codes = [launcher.wait(120) for launcher in self.launchers]
        return codes, json.loads((self.folder / "report-0.json").read_text())
