"""Hosts as network namespaces, for scripts about restarts and endings.

Importing this starts the script again in namespaces of its own, so that every process ends with it.
Each Cluster has its own switch and folder, so several can run side by side.
"""

import collections
import concurrent.futures
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

HERE = pathlib.Path(__file__).resolve().parent
BIN = pathlib.Path.cwd() / "build/bin"
LOGIN = "login"  # the host of a front

if "RESTARTS_WORK" not in os.environ:
    work = tempfile.mkdtemp()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        inner = subprocess.run(
            [
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
            env={**os.environ, "RESTARTS_WORK": work},
            stdin=subprocess.DEVNULL,
        )
        has_judged = os.path.exists(work + "/judged")
    finally:
        shutil.rmtree(work, ignore_errors=True)
    if not has_judged:
        print("NOT SET UP: the script ended without a verdict")
    sys.exit(inner.returncode if has_judged else 2)

if script := os.fork():  # process 1 only collects orphans
    while (ended := os.wait())[0] != script:
        pass
    os._exit(os.waitstatus_to_exitcode(ended[1]) & 255)

WORK = pathlib.Path(os.environ["RESTARTS_WORK"])
Event = collections.namedtuple("Event", "tag attempt rank pid what time")

# Like ssh: the command is in another session, outlives its login, and is not heard across a cut.
SSH = """#!/bin/sh
host=$1; shift
setsid --fork --wait nsenter -t "$(cat {folder}/holder-$host)" --net --uts "$@" 2>/dev/null
code=$?
while [ -e {folder}/cut-$host ]; do sleep 0.2; done
exit $code
"""


class NotSetUp(Exception):
    pass


def need(condition, what):
    if not condition:
        raise NotSetUp(what)
    return condition


def within(seconds, condition):
    """The condition's value as soon as it is true, or its last one."""
    limit = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < limit:
        time.sleep(0.1)
    return value


def build(source):
    program = WORK / pathlib.Path(source).stem.removeprefix("restarts_")
    subprocess.run([BIN / "mpicc", "-O1", source, "-o", program], check=True)
    return program


def send(pids, *signals):
    for pid in pids:
        for number in signals:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass


def is_alive(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


class Run:
    def __init__(self, process, stem):
        self.process, self.pid, self.stem = process, process.pid, stem

    out = property(lambda self: self.stem.with_suffix(".out").read_text())
    err = property(lambda self: self.stem.with_suffix(".err").read_text())

    def code(self, seconds):
        """None if it still runs after that time."""
        within(seconds, lambda: self.process.poll() is not None)
        return self.process.poll()


class Cluster:
    def __init__(self, hosts):
        self.folder = pathlib.Path(tempfile.mkdtemp(dir=WORK))
        self.count, self.holders, self.runs = hosts, {}, []
        for host in "switch", LOGIN, *range(hosts):
            holder = subprocess.Popen(
                [
                    "unshare",
                    "--net",
                    "--uts",
                    "sh",
                    "-c",
                    f"hostname host-{host} && ip link set lo up && echo && exec sleep 1000",
                ],
                stdout=subprocess.PIPE,
            )
            need(holder.stdout.readline(), "no namespaces")
            self.holders[host] = holder
        self.shell("switch", "ip link add hub up type bridge && ip link add island up type bridge")
        for host in LOGIN, *range(hosts):
            pid = self.holders[host].pid
            self.shell(
                "switch",
                f"ip link add port{host} type veth peer name eth0 netns {pid} && "
                f"ip link set port{host} master hub up",
            )
            self.shell(
                host, f"ip address add {self.address(host)}/24 dev eth0 && ip link set eth0 up"
            )
            (self.folder / f"holder-{self.address(host)}").write_text(str(pid))
        (self.folder / "ssh").write_text(SSH.format(folder=self.folder))

    @staticmethod
    def address(host):
        return "192.0.2.1" if host == LOGIN else f"192.0.2.{10 + host}"

    def on(self, host):
        return ["nsenter", "-t", str(self.holders[host].pid), "--net", "--uts"]

    def shell(self, host, line):
        subprocess.run([*self.on(host), "sh", "-c", line], check=True)

    def sluice(self, host, *words, **keywords):
        stem = self.folder / f"run{len(self.runs)}-on-{host}"
        environment = {
            **os.environ,
            "SLUICE_SSH": f"sh {self.folder}/ssh",
            "SLUICE_SECRET": "a-secret-for-this-script-only",
        }
        with open(stem.with_suffix(".out"), "w") as out, open(stem.with_suffix(".err"), "w") as err:
            process = subprocess.Popen(
                [*self.on(host), BIN / "sluice", "run", *map(str, words)],
                cwd=self.folder,
                env=environment,
                **{"stdout": out, "stderr": err, "start_new_session": True, **keywords},
            )
        self.runs.append(Run(process, stem))
        return self.runs[-1]

    def front(self, *words, **keywords):
        hosts = ",".join(map(self.address, range(self.count)))
        return self.sluice(LOGIN, "--hosts", hosts, "--report", "report", *words, **keywords)

    def join(self, host, machines, *words, **keywords):
        return self.sluice(
            host,
            "-n",
            machines,
            "--nodes",
            machines,
            "--node-id",
            host,
            "--join",
            self.address(0) + ":7000",
            "--job-name",
            "job",
            "--report",
            "report",
            *words,
            **keywords,
        )

    def report(self):
        path = self.folder / "report"
        return json.loads(path.read_text()) if path.exists() else {}

    def touch(self, name):
        (self.folder / name).touch()

    def events(self, what=None, **fields):
        path = self.folder / "log"
        rows = [
            line.split()
            for line in (path.read_text().split("\n")[:-1] if path.exists() else [])
            if what is None or f" {what} " in line
        ]
        events = [Event(r[0], int(r[1]), int(r[2]), int(r[3]), r[4], float(r[5])) for r in rows]
        return [
            e for e in events if all(getattr(e, name) == value for name, value in fields.items())
        ]

    def await_ranks(self, count, what="step", seconds=30, **fields):
        """{rank: pid}, once so many ranks have noted that event."""

        def ranks():
            return {event.rank: event.pid for event in self.events(what, **fields)}

        if not within(seconds, lambda: len(ranks()) >= count):
            raise NotSetUp(f"{count} ranks did not get to '{what}' {fields}: {self.said()}")
        return ranks()

    def said(self):
        return " | ".join(line for run in self.runs for line in run.err.splitlines())

    def processes_on(self, host):
        """{pid: name}, the oldest first."""
        holder, found = self.holders[host].pid, {}
        there = os.readlink(f"/proc/{holder}/ns/net")
        for pid in sorted(int(name) for name in os.listdir("/proc") if name.isdigit()):
            try:
                if pid != holder and os.readlink(f"/proc/{pid}/ns/net") == there:
                    found[pid] = pathlib.Path(f"/proc/{pid}/comm").read_text().strip()
            except OSError:
                pass
        return found

    def cut(self, host):
        self.touch(f"cut-{self.address(host)}")
        self.shell("switch", f"ip link set port{host} nomaster")

    def cut_together(self, *hosts):
        """They still reach each other."""
        self.shell("switch", " && ".join(f"ip link set port{host} master island" for host in hosts))

    def heal(self, host):
        self.shell("switch", f"ip link set port{host} master hub")
        (self.folder / f"cut-{self.address(host)}").unlink(missing_ok=True)

    def freeze(self, host):
        frozen = []
        while more := [pid for pid in self.processes_on(host) if pid not in frozen]:
            send(more, signal.SIGSTOP)
            frozen += more
        return frozen

    def power_off(self, host):
        self.cut(host)
        send(self.freeze(host), signal.SIGKILL)


def judge(controls, trials):
    """Both are {name: function}. A function returns (is_right, what happened). Never returns."""

    def side_by_side(kind, cases):
        with concurrent.futures.ThreadPoolExecutor(len(cases)) as pool:
            results = dict(zip(cases, pool.map(lambda case: case(), cases.values()), strict=False))
        for name, (is_right, text) in results.items():
            print(f"{kind} '{name}': {'right' if is_right else 'WRONG'}: {text}", flush=True)
        return [f"{name}: {text}" for name, (is_right, text) in results.items() if not is_right]

    try:
        need(not side_by_side("control", controls), "a control has failed")
        wrong = side_by_side("trial", trials)
        code, line = (
            (1, f"BUG in {len(wrong)} of {len(trials)} cases; {wrong[0]}")
            if wrong
            else (0, "RIGHT in all cases")
        )
    except NotSetUp as error:
        code, line = 2, f"NOT SET UP: {error}"
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"NOT SET UP: {error!r}"
    if os.environ.get("VERBOSE"):
        for path in sorted(WORK.glob("*/*.err")):
            print(f"--- {path.relative_to(WORK)}\n{path.read_text()}", end="")
    print(line, flush=True)
    (WORK / "judged").touch()
    os._exit(code)


STEPS = build(HERE / "restarts_steps.c")
