"""Stages on which MPICH's mpiexec or Slurm starts the job. Each machine is a namespace as before.
The launcher's head sits in the strangers' namespace, so no cut between machines touches it."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from machine import Machine, all_processes, send_signal
from network import Network
from stage import BUILD, PATIENCE_SECONDS, Stage

SLURM = """
ClusterName=audit
SlurmctldHost={host}({head})
SlurmUser=root
AuthInfo=socket={home}/munge
StateSaveLocation={home}/state
SlurmdSpoolDir={home}/%n
SlurmctldPidFile={home}/head.pid
SlurmdPidFile={home}/%n.pid
MailProg=/bin/true
ProctrackType=proctrack/pgid
SlurmdParameters=config_overrides
PartitionName=all Nodes=ALL Default=YES
"""
# All ranks get one command line, and each finds its machine's folder by its namespace.
CLIENT = 'home=$1; shift; exec "$0" "$home/$(stat -Lc %i /proc/self/ns/net)" "$@"'
# What mpiexec takes for ssh.
ENTER = '#!/bin/sh\nhost=$2; shift 2; exec nsenter --net="$(dirname "$0")/$host" sh -c "$*"\n'


class HostedMachine(Machine):
    """The job's own processes in one namespace, without those of the launcher."""

    def __init__(self, folder, job, number, namespace):
        self.prepare(folder, job, number)
        self.job, self.namespace = job, os.readlink(namespace.path)

    def everything(self):
        found = {}
        for pid, _, _, name in all_processes():
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/ns/net") == self.namespace:
                    found[pid] = name
        return found

    def processes(self):
        ours = ("audit_client", "sluice")
        return {pid: name for pid, name in self.everything().items() if name.startswith(ours)}

    def victims(self, target):
        if target != "agent":
            return super().victims(target)
        return [pid for pid, name in self.processes().items() if name in ("sluice", "sluice-agent")]

    def note(self, **fault):
        if self.job.launcher == "hydra" and fault["kind"] == "SIGKILL to rank":
            del fault["pids"]  # mpiexec may kill the others on that host: docs/other-launchers.md
        super().note(**fault)


class HostedStage(Stage):
    def start(self):
        job, self.home, self.daemons = self.job, self.folder / "launcher", []
        self.home.mkdir(parents=True)
        for number, host in enumerate(self.network.hosts[:-1]):
            machine = HostedMachine(self.folder / f"machine-{number}", job, number, host)
            self.machines[number] = machine
            (self.home / str(os.stat(host.path).st_ino)).symlink_to(machine.folder)
            (self.home / Network.address(number)).symlink_to(host.path)
        self.environment = os.environ | {
            "SLURM_CONF": str(self.home / "slurm.conf"),
            "SLUICE_POOL": str(job.pool),
            "SLUICE_SEND_LIMIT": str(job.send_limit),
            "SLUICE_REPORT": str(self.machines[0].folder / "report.json"),
        }
        for option, value in zip(job.options[::2], job.options[1::2]):
            self.environment["SLUICE" + option[1:].replace("-", "_").upper()] = str(value)
        launcher = getattr(self, job.launcher)()
        client = ("sh", "-c", CLIENT, BUILD / "tests/audit_client", self.home)
        with open(self.machines[0].folder / "output", "w") as output:
            self.launcher = self.spawn(
                -1, *launcher, *client, job.program, job.seconds, job.quirk, output=output
            )

    def spawn(self, host, *command, output=subprocess.DEVNULL):
        command = [*self.network.hosts[host].prefix, "setpriv", "--pdeathsig", "KILL", *command]
        self.daemons.append(
            subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=self.environment,
            )
        )
        return self.daemons[-1]

    def hydra(self):
        """Ranks are dealt round the machines, one at a time."""
        enter = self.home / "enter"
        enter.write_text(ENTER)
        enter.chmod(0o700)
        return (
            *(
                "mpiexec.hydra",
                "-disable-auto-cleanup",
                "-launcher",
                "ssh",
                "-launcher-exec",
                enter,
            ),
            *("-localhost", Network.address(self.job.machines)),
            *("-hosts", ",".join(map(Network.address, self.machines))),
            *("-genv", "LD_LIBRARY_PATH", BUILD / "lib", "-n", self.job.ranks),
        )

    def srun(self):
        self.start_slurm()
        return (
            *("srun", "--quiet", "--mpi=pmi2", "--distribution=cyclic", "-N", self.job.machines),
            *(f"--export=ALL,LD_LIBRARY_PATH={BUILD / 'lib'}", "-n", self.job.ranks),
        )

    def salloc(self):
        """`sluice run` finds the allocation by itself."""
        self.start_slurm()
        allocation = ("salloc", "--quiet", "-N", self.job.machines)
        return (*allocation, BUILD / "bin/sluice", "run", "-n", self.job.ranks)

    def start_slurm(self):
        home, host = self.home, socket.gethostname().partition(".")[0]
        nodes = "".join(
            f"NodeName=n{number} NodeAddr={Network.address(number)} CPUs=16\n"
            for number in self.machines
        )
        head = Network.address(self.job.machines)
        (home / "slurm.conf").write_text(nodes + SLURM.format(home=home, host=host, head=head))
        (home / "key").touch(0o600)
        (home / "key").write_bytes(os.urandom(64))
        files = (f"--{name}-file={home / name}" for name in ("key", "pid", "seed"))
        self.spawn(-1, "munged", "--foreground", "--force", f"--socket={home}/munge", *files)
        self.wait_until((home / "munge").exists, "munged never started")
        self.spawn(-1, "slurmctld", "-D", "-i")
        for number in self.machines:
            self.spawn(number, "slurmd", "-D", "-N", f"n{number}")
        sinfo = ("env", f"SLURM_CONF={home}/slurm.conf", "sinfo", "-h", "-o", "%D %t")
        ready = f"{self.job.machines} idle\n"
        self.wait_until(lambda: self.from_outside(*sinfo).stdout == ready, "Slurm never started")

    def finish(self):
        code = None
        with contextlib.suppress(subprocess.TimeoutExpired, AttributeError):
            code = self.launcher.wait(PATIENCE_SECONDS)
        ended = time.time()
        for machine in self.machines.values():
            while (left := machine.processes()) and time.time() < ended + 2:
                time.sleep(0.2)
            machine.write("ending", code=code, at=ended, left_behind=sorted(left.values()))
            send_signal(machine.everything(), signal.SIGKILL)
        for daemon in self.daemons:
            daemon.kill()
            daemon.wait()
        self.network.close()
