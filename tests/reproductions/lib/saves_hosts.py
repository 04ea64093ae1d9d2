"""Hosts h0, h1, ... for the cases on checkpoints. Each has its own network, name, System V memory and /dev/shm.

A case calls judge() with its controls and its trials. Each of those runs in namespaces of its own, which end with it,
and returns (is_right, what happened). The front is on a further host, "login". The program is saves_steps.c.
"""

import glob
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

LIB = pathlib.Path(__file__).resolve().parent
BIN = pathlib.Path(os.environ.setdefault("SAVES_BIN", os.path.realpath("build/bin")))
SLUICE = BIN / "sluice"
STEPS = os.environ.get("SAVES_STEPS")
MIB = 1 << 20
LOGIN = """#!/bin/bash
while [[ $1 = -* ]]; do [[ $1 = -[olp] ]] && shift; shift; done
[ -e WORK/pid.$1 ] || { sleep 1; exit 255; }
exec nsenter -t $(cat WORK/pid.$1) --net --uts --ipc --mount env -i PATH=/usr/bin:/bin sh -c "${*:2}"
"""


class NotSetUp(Exception):
    pass


def shell(command):
    if subprocess.run(command, shell=True).returncode != 0:
        raise NotSetUp(command)


def wait_until(condition, what, seconds=60):
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            raise NotSetUp(f"waited in vain for {what}")
        time.sleep(0.005)


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def right_value(ranks, steps, shot=0):
    """Rank 0's."""

    def mix(value):
        value = ((value ^ value >> 31) * 0x9E3779B97F4A7C15 + 1) % 2**64
        return value ^ value >> 29

    values = [rank + 1000 * shot for rank in range(ranks)]
    for _ in range(steps):
        total = sum(values)
        values = [mix((value + total) % 2**64) for value in values]
    return values[0]


class Run:
    """Variables in lower case are the library's settings, and the others the program's."""

    count = 0

    def __init__(self, *words, **variables):
        Run.count += 1
        self.record, self.log = (
            pathlib.Path(f"{name}.{Run.count}").resolve() for name in ("record", "log")
        )
        self.record.touch()
        named = {
            key if key.isupper() else f"SLUICE_CHECKPOINT_{key.upper()}": str(value)
            for key, value in variables.items()
        }
        self.variables = {
            "PATH": f"{os.getcwd()}/tools:/usr/bin:/bin",
            "RECORD": str(self.record),
            "SLUICE_OUTPUT_IS_LOG": "1",
            **named,
        }
        self.process = self.start(*words)

    def start(self, *words):
        return subprocess.Popen(
            [str(word) for word in words],
            env=self.variables,
            stdin=subprocess.DEVNULL,
            stdout=self.log.open("a"),
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )

    def events(self, kind, attempt=None):
        """(attempt, rank, host, number)"""
        rows = [line.split() for line in self.record.read_text().split("\n")[:-1]]
        return [
            (int(row[0]), int(row[1]), row[2], int(row[4]))
            for row in rows
            if row[3] == kind and attempt in (None, int(row[0]))
        ]

    def last(self, kind, attempt=None):
        return ([None] + [event[3] for event in self.events(kind, attempt)])[-1]

    def value(self):
        return ([None] + [number for _, rank, _, number in self.events("value") if rank == 0])[-1]

    def await_events(self, kind, count=1, attempt=None, seconds=60):
        """False if the job has ended instead."""

        def has_come():
            return len(self.events(kind, attempt)) >= count

        wait_until(
            lambda: has_come() or self.process.poll() is not None,
            f"'{kind}': {self.said()}",
            seconds,
        )
        return has_come()

    def expect(self, kind, count=1, attempt=None, seconds=60):
        if not self.await_events(kind, count, attempt, seconds):
            raise NotSetUp(f"the job ended before '{kind}': {self.said()}")

    def code(self, seconds=60):
        wait_until(
            lambda: self.process.poll() is not None, f"the job's end: {self.said()}", seconds
        )
        return self.process.returncode

    def said(self):
        return [
            line.split(" [2")[0][:260] for line in self.log.read_text(errors="replace").splitlines()
        ]


class Hosts:
    def __init__(self, count, room=1024 * MIB):
        self.holders, self.room = {}, room
        pathlib.Path("names").write_text(
            "127.0.0.1 localhost\n192.0.2.1 login\n"
            + "".join(f"192.0.2.{10 + host} h{host}\n" for host in range(count))
        )
        os.mkdir("tools")
        pathlib.Path("tools/ssh").write_text(LOGIN.replace("WORK", os.getcwd()))
        shell(
            "chmod +x tools/ssh && hostname login && mount --bind names /etc/hosts && ip link set lo up && "
            "ip link add switch up type bridge && ip link set switch address 02:00:00:00:00:01 && "
            "ip address add 192.0.2.1/24 dev switch"
        )
        for host in range(count):
            self.power_on(host)

    def memory(self, host):
        """That host's /dev/shm."""
        return pathlib.Path(f"shm.h{host}").resolve()

    def power_on(self, host, keeps_memory=False):
        if not keeps_memory:
            shell(
                f"mkdir -p {self.memory(host)} && mount -t tmpfs -o size={self.room} none {self.memory(host)}"
            )
        holder = subprocess.Popen(
            [
                "unshare",
                "--net",
                "--uts",
                "--ipc",
                "--mount",
                "sh",
                "-c",
                f"hostname h{host} && mount --bind {self.memory(host)} /dev/shm && echo && exec sleep 3000",
            ],
            stdout=subprocess.PIPE,
        )
        holder.stdout.readline()
        self.holders[host] = holder.pid
        shell(
            f"ip link add port{host} up master switch type veth peer name eth0 address 02:00:00:00:01:{host:02x} netns {holder.pid} && "
            f"nsenter -t {holder.pid} --net sh -c 'ip link set lo up && ip address add 192.0.2.{10 + host}/24 dev eth0 && ip link set eth0 up'"
        )
        pathlib.Path(f"pid.h{host}").write_text(str(holder.pid))

    def on(self, host):
        return [
            "nsenter",
            "-t",
            str(self.holders[host]),
            "--net",
            "--uts",
            "--ipc",
            "--mount",
            "env",
            "-C",
            os.getcwd(),
        ]

    def processes(self, host):
        there, found = os.readlink(f"/proc/{self.holders[host]}/ns/net"), []
        for path in glob.glob("/proc/[0-9]*"):
            try:
                if os.readlink(path + "/ns/net") == there and int(path[6:]) != self.holders[host]:
                    found.append(int(path[6:]))
            except OSError:
                pass
        return found

    def kill(self, host):
        """Its processes die, but it keeps its memory and takes logins."""
        pids = self.processes(host)
        send(pids, signal.SIGSTOP)
        send(pids, signal.SIGKILL)

    def power_off(self, host):
        os.unlink(f"pid.h{host}")
        shell(f"ip link delete port{host}")
        self.kill(host)
        send([self.holders.pop(host)], signal.SIGKILL)

    def drain(self, host):
        """As the manual says, on the host itself. Returns the exit code."""
        return subprocess.run(
            [*self.on(host), SLUICE, "drain", f"h{host}"], capture_output=True, timeout=60
        ).returncode

    def run(self, hosts, ranks, *options, each=1, program=None, **variables):
        return Run(
            SLUICE,
            "run",
            "-n",
            ranks,
            "--hosts",
            ",".join(f"h{host}:{each}" for host in hosts),
            *options,
            *(program or [STEPS]),
            **variables,
        )

    def hydra(self, hosts, ranks, **variables):
        if not shutil.which("mpiexec.mpich"):
            raise NotSetUp("no mpiexec.mpich")
        return Run(
            "mpiexec.mpich",
            "-launcher",
            "ssh",
            "-launcher-exec",
            "tools/ssh",
            "-iface",
            "switch",
            "-hosts",
            ",".join(f"h{host}" for host in hosts),
            "-n",
            ranks,
            STEPS,
            **variables,
        )

    def pieces(self, host):
        return sorted(
            str(
                path.relative_to(self.memory(host)).parent.parent.name
                + "/"
                + path.parent.name.split("-")[0]
                + "/"
                + path.stem
            )
            for path in self.memory(host).glob("sluice-checkpoints-*/machine-*/*/*.manifest")
        )


def judge(controls, trials, seconds=170):
    """Exits with 0 if all are right, 1 if a trial is wrong, and 2 if a control is, or one could not be set up."""
    everything = {**controls, **trials}
    if sys.argv[1:2] == ["--inside"]:
        shell("mount -t tmpfs none /dev/shm")
        try:
            result = everything[sys.argv[2]]()
        except NotSetUp as error:
            result = None, str(error)
        pathlib.Path("result").write_text(json.dumps(result))
        os._exit(0)
    results, script = {}, os.path.abspath(sys.argv[0])
    with tempfile.TemporaryDirectory() as work:
        if subprocess.run(
            [
                BIN / "mpicc",
                "-O2",
                "-o",
                f"{work}/steps",
                LIB / "saves_steps.c",
                "-lsluice-checkpoint",
            ]
        ).returncode:
            print("NOT SET UP: mpicc failed")
            sys.exit(2)
        for number, group in enumerate((controls, trials)):
            started = {}
            for at, name in enumerate(group):
                os.mkdir(folder := f"{work}/{number}.{at}")
                started[name] = (
                    folder,
                    subprocess.Popen(
                        [
                            "timeout",
                            "-s",
                            "KILL",
                            str(seconds),
                            "unshare",
                            "--net",
                            "--uts",
                            "--ipc",
                            "--mount",
                            "--pid",
                            "--fork",
                            "--kill-child",
                            "--mount-proc",
                            sys.executable,
                            "-B",
                            script,
                            "--inside",
                            name,
                        ],
                        cwd=folder,
                        stdin=subprocess.DEVNULL,
                        env={**os.environ, "SAVES_STEPS": f"{work}/steps"},
                    ),
                )
            for name, (folder, process) in started.items():
                process.wait()
                result = pathlib.Path(folder, "result")
                results[name], story = (
                    json.loads(result.read_text()) if result.exists() else (None, "no result")
                )
                verdict = {True: "right", False: "WRONG", None: "not set up"}[results[name]]
                print(
                    f"{'control' if group is controls else 'trial'}, {name}: {verdict}: {story}",
                    flush=True,
                )
    wrong = [name for name in trials if results[name] is False]
    if not all(results[name] for name in controls) or (None in results.values() and not wrong):
        print("NOT SET UP")
        sys.exit(2)
    print(f"BUG: {'; '.join(wrong)}" if wrong else "RIGHT")
    sys.exit(1 if wrong else 0)
