"""Runs the client under one `sluice run`, notes how that went, and strikes its processes."""

import contextlib
import dataclasses
import json
import os
import signal
import subprocess
import threading
import time
import uuid
from pathlib import Path

KIB = 1024
NOTING = threading.Lock()  # several faults may strike at once


@dataclasses.dataclass
class Job:
    ranks: int = 12
    machines: int = 4
    program: str = "load"
    seconds: float = 2
    quirk: str = ""
    pool: int = 256 * KIB
    send_limit: int = 1024 * KIB
    options: tuple = ()
    overflows: bool = True
    aim: str = "load"  # where faults strike: "start", "load" or "end"
    launcher: str = "sluice"  # or one of hosted.py's
    cores: int = 0  # if set, each launcher is confined to so many
    mtu: int = 1500
    descriptors: int = 0  # if set, the hard limit on each process's


def all_processes():
    """Yields the pid, parent, session and name of each living process."""
    # A glob for the files themselves would fail on a process that is just ending.
    for path in (folder / "stat" for folder in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError, ValueError):
            head, _, tail = path.read_text().rpartition(") ")
            state, parent, _, session = tail.split()[:4]
            if state not in "ZX":
                yield int(path.parent.name), int(parent), int(session), head.partition("(")[2]


def confinement(job, number):
    """Machines get different cores while they last, and jobs that run at once start elsewhere."""
    ours = sorted(os.sched_getaffinity(0))
    first = (os.getpid() * job.machines + number) * job.cores
    cores = {ours[(first + each) % len(ours)] for each in range(job.cores)}
    return ("taskset", "-c", ",".join(map(str, cores))) if cores else ()


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Machine:
    """With no `join`, one launcher plays all of the job's machines."""

    def __init__(
        self, build, folder, job, *, number=0, join=None, prefix=(), secret=None, stranger=False
    ):
        self.prepare(folder, job, number, stranger)
        place = ["--nodes", job.machines, "--node-id", number, "--join", join]
        place += ["--job-name", self.folder.parent.name]
        build = Path(build).resolve()
        command = [
            *prefix,
            *confinement(job, number),
            *(("prlimit", f"--nofile={job.descriptors}") if job.descriptors else ()),
            *(self.own_boot_id() if job.cores and join else ()),
            build / "bin/sluice",
            "run",
            "-n",
            job.ranks,
            *(place if join else ["--local-nodes", job.machines] if job.machines > 1 else []),
            "--pool",
            job.pool,
            "--send-limit",
            job.send_limit,
            "--report",
            self.folder / "report.json",
            *job.options,
            *self.program(build, job),
        ]
        with open(self.folder / "output", "w") as output:
            self.launcher = subprocess.Popen(
                list(map(str, command)),
                cwd=self.folder,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=os.environ | ({"SLUICE_SECRET": secret} if secret else {}),
                start_new_session=True,
            )

    def program(self, build, job):
        return (build / "tests/audit_client", ".", job.program, job.seconds, job.quirk)

    def own_boot_id(self):
        """Machines with the same one take themselves for one host, whose cores they must share."""
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        return ("unshare", "-m", "sh", "-c", script, self.folder / "boot_id")

    def prepare(self, folder, job, number, stranger=False):
        self.folder, self.number, self.faults = Path(folder).absolute(), number, []
        self.folder.mkdir(parents=True)
        self.write(
            "launch", id=number, job=dataclasses.asdict(job), stranger=stranger, began=time.time()
        )

    def write(self, name, **fields):
        (self.folder / f"{name}.json").write_text(json.dumps(fields))

    def records(self):
        return {int(path.stem): path for path in sorted(self.folder.glob("*.record"))}

    def ranks_that_wrote(self, text):
        return [pid for pid, path in self.records().items() if text in path.read_text()]

    def processes(self):
        """Those of the launcher's session, and of any session that one of them has begun."""
        everyone = list(all_processes())
        # A session's id is reserved while it has members. Once it has none, a busy host soon gives
        # the id to another test's session, whose leader is then not of this machine.
        sessions = {self.launcher.pid, *self.records()}
        sessions -= {pid for pid, *_ in everyone if pid in sessions and self.is_stranger(pid)}
        found = {}
        while more := {
            pid: name
            for pid, parent, session, name in everyone
            if pid not in found and (session in sessions or parent in found)
        }:
            found |= more
        return found

    def is_stranger(self, pid):
        if pid == self.launcher.pid:
            return self.launcher.returncode is not None
        try:
            return bytes(self.folder) not in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    def victims(self, target):
        """The pids of "rank", "agent", "output" or "machine"."""
        if target == "rank":
            waiting = self.ranks_that_wrote("finalizing")
            return (waiting or list(self.records()))[-1:]
        if target == "agent":
            return [self.launcher.pid]
        return [
            pid
            for pid, name in self.processes().items()
            if target in ("machine", name.removeprefix("sluice-"))
        ]

    def note(self, **fault):
        with NOTING:
            self.faults.append(fault)
            (self.folder / "faults.json").write_text(json.dumps(self.faults))

    def kill(self, target, number=signal.SIGKILL):
        """With SIGSTOP, a pause that never ends."""
        pids = self.victims(target)
        # Ranks outlive a killed agent, and must fail. They do not outlive one that is told to end.
        survive = {} if target == "machine" or number == signal.SIGTERM else {"pids": pids}
        self.note(
            kind=f"{number.name} to {target}", at=time.time(), machines=[self.number], **survive
        )
        send_signal(pids, number)

    def pause(self, target, seconds):
        pids = self.victims(target)
        began = time.time()
        send_signal(pids, signal.SIGSTOP)
        time.sleep(seconds)
        send_signal(pids, signal.SIGCONT)
        who = f"pid {pids[0]}" if target == "rank" else f"machine {self.number}"
        took = time.time() - began
        self.note(kind=f"pause of {target}", at=began, seconds=took, meant=seconds, who=who)

    def finish(self, deadline):
        """Waits for the launcher and all that it started, and ends what is left at the deadline."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.launcher.wait(max(0, deadline - time.time()))
        code = self.launcher.poll()
        patience = deadline if code == -signal.SIGKILL else time.time() + 2
        while (left := self.processes()) and time.time() < patience:
            time.sleep(0.2)
        send_signal(left, signal.SIGKILL)
        self.launcher.wait()
        self.write("ending", code=code, at=time.time(), left_behind=sorted(left.values()))
