#!/usr/bin/env python3
"""Checkpoints on machines that are network namespaces, with links of a given speed. It needs root.

    run.py speed --bytes 26M 256M 2560M     a commit against bare copies
    run.py losses --minutes 60              the main job through losses and notices

The second measures what each event costs, and works out what that makes of 30 hours.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import math
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(SOURCE / "tests/support"))

import network  # type: ignore[import-not-found]  # noqa: E402
import processes  # type: ignore[import-not-found]  # noqa: E402

RUN_SECONDS = 30 * 3600
Event = dict[str, float]


class Machines:
    """They are started by a front, which runs on none of them, or else each by its own line."""

    def __init__(self, options: argparse.Namespace, count: int, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.network = network.Network(count, mtu=9000)
        self.network.pass_bundles_whole()
        for machine in range(count if options.gbit else 0):
            network.run(*self.network.on(machine), "tc", "qdisc", "replace", "dev", "eth0", "root",
                        "tbf", "rate", f"{options.gbit}gbit", "burst", "2m", "limit", "16m")
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.log = folder / "log"

    def start(self, *program: object) -> None:
        options, machines = self.options, self.network.machines
        self.words = ["-n", options.machines * options.ranks_each, "--bind-to", "none", *program]
        if options.join:
            for machine in machines:
                self.join(machine)
            return
        enter = "".join(f"{network.address(each)}) exec {' '.join(self.on(each))} sh -c \"$*\";;\n"
                        for each in machines)
        ssh = self.folder / "ssh"
        ssh.write_text(f'#!/bin/sh\nhost=$1; shift\ncase $host in\n{enter}esac\n')
        ssh.chmod(0o700)
        hosts = ",".join(map(network.address, machines))
        self.run(-1, ["env", f"SLUICE_SSH={ssh}"], "--hosts", hosts)

    def on(self, machine: int) -> list[str]:
        return [*self.network.on(machine), "env", f"MACHINE_ADDRESS={network.address(machine)}"]

    def join(self, machine: int) -> None:
        self.run(machine, self.on(machine), "--nodes", self.options.machines, "--node-id", machine,
                 "--join", f"{network.address(0)}:7000")

    def run(self, machine: int, prefix: list[str], *place: object) -> None:
        command = [*prefix, self.options.build / "bin/sluice", "run", *place, *self.words]
        variables = {"SLUICE_SECRET": "only-for-this-benchmark", "SLUICE_JOB_NAME": "checkpoints",
                     "SLUICE_CHECKPOINT_LOCAL": str(self.folder)}
        with open(self.log, "a") as log:
            self.running[machine] = subprocess.Popen(
                list(map(str, command)), env=os.environ | variables, cwd=self.folder,
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def events(self, kind: str) -> list[Event]:
        lines = self.log.read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if line.startswith(f'{{"{kind}"')]

    def processes_on(self, machine: int) -> list[int]:
        def network_of(pid: int) -> str | None:
            with contextlib.suppress(OSError):
                return os.readlink(f"/proc/{pid}/ns/net")
            return None

        holder = self.network.holders[machine].pid
        return [pid for pid in processes.descendants(os.getpid())
                if pid != holder and network_of(pid) == network_of(holder)]

    def named(self, name: str, machine: int) -> list[int]:
        return [pid for pid in self.processes_on(machine)
                if processes.status(pid).get("Name") == name]

    def give_notice(self, machine: int) -> None:
        keepers = self.named("sluice-keeper", machine) or [self.running[machine].pid]
        processes.send_signal(keepers, signal.SIGTERM)

    def power_off(self, machine: int) -> None:
        network.run("ip", "link", "set", f"port{machine}", "nomaster")
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(self.processes_on(machine), number)
        for disk in self.folder.glob(f"*/machine-{machine}"):
            shutil.rmtree(disk)

    def reboot(self, machine: int) -> None:
        self.power_off(machine)
        if self.options.join:
            self.running[machine].wait()
        network.run("ip", "link", "set", f"port{machine}", "master", "hub")
        if self.options.join:
            self.join(machine)
        processes.wait_until(lambda: self.processes_on(machine), 120, "its return", every=0.5)

    def wait(self) -> None:
        if any([each.wait() for each in self.running.values()]):
            sys.exit(self.log.read_text()[-5000:])


@contextlib.contextmanager
def machines(options: argparse.Namespace, count: int) -> Iterator[Machines]:
    processes.adopt_orphans()
    with tempfile.TemporaryDirectory(dir="/dev/shm", prefix="checkpoint-bench-") as folder:
        try:
            yield Machines(options, count, Path(folder))
        finally:
            processes.kill_descendants()


def time_commits(options: argparse.Namespace) -> None:
    for size in options.bytes:
        with machines(options, options.machines) as rig:
            rig.start(options.build / "bench/checkpoint_speed", "--bytes", size,
                      "--repeats", options.repeats)
            rig.wait()
            figures = rig.events("bare_file_s")[0]
            print(json.dumps({name: round(value, 7 if value < 1e-3 else 3)
                              for name, value in figures.items()}))


def lost_shares(save: float, loss: float, notice: float) -> dict[str, float]:
    """Of 30 hours, at the library's interval. A loss also undoes half an interval and its save."""
    interval = math.sqrt(2 * save * RUN_SECONDS / 8)
    return {"interval_s": interval,
            "percent_lost_to_8_losses":
                100 * (save / interval + 8 * (loss + (interval + save) / 2) / RUN_SECONDS),
            "percent_lost_to_300_notices": 100 * (save / interval + 300 * notice / RUN_SECONDS)}


def suffer(rig: Machines, kind: str, machine: int) -> float:
    """Returns the seconds from the fault until the job computes again."""
    before, began = len(rig.events("resumed")), time.time()
    if kind == "loss":
        rig.power_off(machine)
    else:
        rig.give_notice(machine)
    processes.wait_until(lambda: len(rig.events("resumed")) > before, 120, "the restart", every=0.5)
    resumed, saved = rig.events("resumed")[-1], rig.events("saved")[-1]
    if resumed["resumed"] != saved["saved"] or (kind == "notice" and saved["at"] < began):
        sys.exit(f"work was lost:\n{rig.log.read_text()[-3000:]}")
    return resumed["at"] - began


def run_through_losses(options: argparse.Namespace) -> None:
    chance = random.Random(options.seed)
    program = [options.build / "bench/main_job", "--steps", 100_000_000, "--late-every", 0,
               "--rest-ms", options.rest_ms, "--checkpoint", options.bytes[0]]
    words = ["--restarts", 10_000, "--spares", options.machines - 1, "--grace", 25,
             "--output-is-log", *program]
    count = 2 * options.machines - 1
    costs: dict[str, list[float]] = {"loss": [], "notice": []}
    with machines(options, count) as rig:
        began = time.time()
        try:
            rig.start(*words)
            processes.wait_until(lambda: rig.events("saved"), 300, "a checkpoint", every=0.5)
            for kind in itertools.cycle(["notice", "loss"]):
                time.sleep(chance.uniform(0.5, 1.5) * options.gap)
                if time.time() > began + 60 * options.minutes:
                    break
                machine = chance.choice([at for at in range(count) if rig.named("main_job", at)])
                costs[kind].append(round(suffer(rig, kind, machine), 2))
                print(kind, "of machine", machine, "cost", costs[kind][-1], "s", flush=True)
                rig.reboot(machine)
        finally:
            if options.log:
                shutil.copy(rig.log, options.log)
        saves = [round(each["write_s"] + each["commit_s"], 2) for each in rig.events("saved")]
        restores = [each["restore_s"] for each in rig.events("resumed")[1:]]
    means = [statistics.mean(each) for each in (saves, costs["loss"], costs["notice"])]
    print(json.dumps({"minutes": round((time.time() - began) / 60, 1), "save_s": saves,
                      "restore_s": restores, "loss_s": costs["loss"], "notice_s": costs["notice"],
                      **{name: round(value, 2) for name, value in lost_shares(*means).items()}}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["speed", "losses"])
    parser.add_argument("--build", type=lambda path: Path(path).resolve(), default=SOURCE / "build")
    parser.add_argument("--machines", type=int, default=2)
    parser.add_argument("--join", action="store_true", help="in place of a front")
    parser.add_argument("--ranks-each", type=int, default=8)
    parser.add_argument("--gbit", type=float, default=25, help="of each link; 0 for no limit")
    parser.add_argument("--bytes", nargs="+", default=["256M"], help="of each rank")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--minutes", type=float, default=60)
    parser.add_argument("--gap", type=float, default=150, help="mean seconds between events")
    parser.add_argument("--rest-ms", type=float, default=0, help="in each step, on a shared host")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--log", type=Path, help="where to keep the job's output")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (time_commits if options.what == "speed" else run_through_losses)(options)


if __name__ == "__main__":
    main()
