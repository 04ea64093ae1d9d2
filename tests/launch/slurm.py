"""A real Slurm cluster of three nodes, in a network namespace that has loopback only."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import unittest

import network
import processes
from harness import LaunchTest, wait_until
from job_test import scratch_folder

NODES = {"a": "node08", "b": "node09", "c": "node10"}

CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
# Slurm 22.05 has two races with munge, which fail a launch by chance; see journal/steady-tests.md.
# Only this test's processes have the cluster's network.
AuthType=auth/none
CredType=cred/none
StateSaveLocation={home}/state
SlurmdSpoolDir={home}/%n
SlurmctldPidFile={home}/slurmctld.pid
SlurmdPidFile={home}/%n.pid
SlurmctldLogFile={home}/slurmctld.log
SlurmdLogFile={home}/%n.log
TmpFS={home}/%n
MailProg=/bin/true
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=sched_min_interval=0,batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
MpiDefault=none
NodeName=node[08-10] NodeHostname={host} NodeAddr=127.0.0.1 Port=[17008-17010] CPUs=16
PartitionName=all Nodes=ALL Default=YES State=UP
"""


class SlurmTest(LaunchTest):
    PROTOCOL = "pmi2"
    SPARE_SURVIVORS = []
    SPARED = (0, 2, 3)

    @classmethod
    def setUpClass(cls):
        if not network.IS_REAL_ROOT:
            raise unittest.SkipTest("slurmd needs root")
        network.isolate()
        # With no address but 127.0.0.1, the C library tells Slurm that there is no IPv4.
        network.run("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
        home = scratch_folder(cls.addClassCleanup)
        home.chmod(0o755)
        (home / "slurm.conf").write_text(
            CONFIGURATION.format(home=home, host=socket.gethostname().split(".")[0]))
        for name in [name for name in os.environ if name.startswith(("SLURM_", "SRUN_"))]:
            del os.environ[name]
        os.environ["SLURM_CONF"] = str(home / "slurm.conf")

        cls.addClassCleanup(cls.end_step_daemons)
        cls.start_daemon("slurmctld", "-D", "-i")
        for node in NODES.values():
            cls.start_daemon("slurmd", "-D", "-N", node)
        wait_until(lambda: network.run("sinfo", "-h", "-o", "%D %t") == "3 idle\n", "the nodes")
        cls.addClassCleanup(cls.cancel_jobs)

    @classmethod
    def start_daemon(cls, *command):
        daemon = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cls.addClassCleanup(daemon.wait)
        cls.addClassCleanup(daemon.kill)

    @staticmethod
    def cancel_jobs():
        network.run("scancel", "--partition=all")
        wait_until(lambda: not network.run("squeue", "-h"), "Slurm's own processes to end")

    @staticmethod
    def end_step_daemons():
        """One can outlive its job and the cluster. It is an orphan, but has our network."""
        ours = os.readlink("/proc/self/ns/net")
        for pid in map(processes.Pid, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                if (os.readlink(f"/proc/{pid}/ns/net") == ours
                        and processes.status(pid).get("Name") == "slurmstepd"):
                    processes.send_signal([pid], signal.SIGKILL)

    def with_one_step_only(self):
        """The variables for an srun that works once, as under MaxStepCount=1."""
        srun = self.directory / "srun"
        srun.write_text(f'#!/bin/sh\nmkdir {self.directory}/step || exit\n'
                        f'exec {shutil.which("srun")} "$@"\n')
        srun.chmod(0o755)
        return {"PATH": f"{self.directory}:{os.environ['PATH']}"}

    def launch(self, hosts, *command, env):
        hostfile = self.directory / f"hosts.{len(self.runs)}"  # another job may be starting
        hostfile.write_text("".join(NODES[host] + "\n" for host in hosts))
        return self.start_command("srun", "--quiet", f"--mpi={self.PROTOCOL}",
                                  "--distribution=arbitrary", "-n", len(hosts), *command,
                                  env={**env, "SLURM_HOSTFILE": hostfile.name})
