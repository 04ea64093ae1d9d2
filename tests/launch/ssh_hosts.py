"""Hosts in network namespaces, and on each a real sshd that lets in only this test's key."""

import json
import os
import shutil
import signal
import subprocess
import unittest

import network
import ordinary_user
import processes
from harness import LaunchTest, wait_until
from job_test import SOURCE

SSHD = shutil.which("sshd") or SOURCE / "build/tools/sshd"  # by tools/unpack-program
SERVER = """
HostKey {home}/host_key
AuthorizedKeysFile {home}/key.pub
PidFile none
StrictModes no
UsePAM no
PasswordAuthentication no
SetEnv LAUNCH_TEST_TAG={tag}
"""
CLIENT = """
IdentityFile {home}/key
IdentitiesOnly yes
UserKnownHostsFile {home}/known_hosts
KexAlgorithms curve25519-sha256
"""


class HostsTest(LaunchTest):
    HOSTS = 3

    def setUp(self):
        super().setUp()
        self.network = network.Network(self.HOSTS)
        for holder in self.network.holders:
            self.addCleanup(holder.wait)
            self.addCleanup(holder.kill)

    def tearDown(self):
        try:
            wait_until(lambda: not self.processes(), "every host to be left clean")
        finally:
            super().tearDown()

    def report(self):
        return json.loads((self.directory / "report").read_text())

    def processes_on(self, host):
        """{pid: name} of the job's."""
        def network_of(pid):
            try:
                return os.readlink(f"/proc/{pid}/ns/net")
            except OSError:
                return None

        there = network_of(self.network.holders[host].pid)
        return {pid: name for pid, name in self.processes().items() if network_of(pid) == there}

    def plug(self, host, state):
        network.run("ip", "link", "set", f"port{host}", *(("master", "hub") if state == "in"
                                                          else ("nomaster",)))

    def freeze(self, host):
        frozen = set()
        while more := set(self.processes_on(host)) - frozen:
            processes.send_signal(more, signal.SIGSTOP)
            frozen |= more
        return frozen

    def power_off(self, host):
        self.plug(host, "out")
        processes.send_signal(self.freeze(host), signal.SIGKILL)

    def kill_one(self, host, name):
        os.kill(next(pid for pid, each in self.processes_on(host).items() if each == name), 9)


class SshTest(HostsTest):
    """`sluice run` itself runs on none of the hosts, whose names are host0, host1 and so on."""

    def setUp(self):
        if not network.IS_REAL_ROOT:
            raise unittest.SkipTest("sshd needs root")
        super().setUp()
        home = self.ssh_home = self.directory / "ssh"
        home.mkdir()
        for key in "host_key", "key":
            network.run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", home / key)
        (home / "known_hosts").write_text("* " + (home / "host_key.pub").read_text())
        (home / "passwd").write_text(
            f"root:x:0:0::{home}:/bin/sh\nsshd:x:999:999::/:/bin/false\n"
            f"{ordinary_user.NAME}:x:{ordinary_user.ID}:{ordinary_user.ID}::{home}:/bin/sh\n")
        (home / "server").write_text(SERVER.format(home=home, tag=self.tag))
        (home / "client").write_text(CLIENT.format(home=home))
        (home / "ssh").write_text(f'#!/bin/sh\nexec {shutil.which("ssh")} -F {home}/client "$@"\n')
        (home / "ssh").chmod(0o755)
        for host in range(self.HOSTS):
            self.start_sshd(host)

    def start_sshd(self, host):
        script = (f"hostname host{host} && mount -t tmpfs none /run && mkdir /run/sshd && "
                  f"mount --bind {self.ssh_home}/passwd /etc/passwd && "
                  f"exec {SSHD} -D -f {self.ssh_home}/server")
        server = subprocess.Popen([*self.network.on(host), "unshare", "--uts", "--mount",
                                   "sh", "-c", script])
        self.addCleanup(server.wait)
        self.addCleanup(lambda: processes.send_signal(
            [*processes.descendants(server.pid), server.pid], signal.SIGKILL))
        wait_until(lambda: network.run(*self.network.on(host), "ss", "-Hltn"), "sshd")

    def start_command(self, *command, env=None, **streams):
        path = {"PATH": f"{self.ssh_home}:{os.environ['PATH']}", "SLUICE_SSH": ""}
        return super().start_command(*command, env={**path, **(env or {})}, **streams)

    def spread(self, *arguments, **keywords):
        hosts = ",".join(map(network.address, range(self.HOSTS)))
        return self.start("--hosts", hosts, "--report", "report", *arguments, **keywords)
