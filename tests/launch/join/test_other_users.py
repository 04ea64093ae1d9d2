"""Another user of the machine sends us sockets whose last close lingers."""

import contextlib
import os
import signal
import socket
import struct
import unittest

import hosted
import hydra
import processes
from harness import subject, wait_until
from job_test import BUILD, SLUICE

NOBODY = 65534


def lingering_socket(kept):
    """Its data is never read, so whoever closes it last waits for an hour."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    kept.append(listener)
    near = socket.socket()
    near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
    near.connect(listener.getsockname())
    with contextlib.suppress(BlockingIOError):
        while True:
            near.send(bytes(16384), socket.MSG_DONTWAIT)
    near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    return near


@contextlib.contextmanager
def as_other_user():
    os.seteuid(NOBODY)
    try:
        yield
    finally:
        os.seteuid(0)


def listening_sockets(pid):
    """The names and types of a process's abstract sockets."""
    links = set()
    for entry in os.scandir(f"/proc/{pid}/fd"):
        with contextlib.suppress(OSError):
            links.add(os.readlink(entry))
    with open("/proc/net/unix") as table:
        return [("\0" + row[7][1:], int(row[4], 16)) for row in map(str.split, table)
                if len(row) == 8 and row[3] == "00010000" and f"socket:[{row[6]}]" in links]


@unittest.skipIf(os.geteuid() != 0, "only root can play another user")
class OtherUser(hosted.Hosted, hydra.HydraTest):
    def setUp(self):
        super().setUp()
        self.kept = []
        self.addCleanup(lambda: [each.close() for each in self.kept])

    def pass_lingering_socket(self, connection):
        with lingering_socket(self.kept) as parcel:
            socket.send_fds(connection, [b"x"], [parcel.fileno()])

    @contextlib.contextmanager
    def stopped(self, pid):
        """So that the parcel is there before the process looks at its caller."""
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda: processes.status(pid)["State"][0] == "T", "the stop")
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def call_every_socket_of(self, agent):
        doors = listening_sockets(agent)
        self.assertTrue(doors)
        with self.stopped(agent):
            for name, kind in doors * 20:
                with socket.socket(socket.AF_UNIX, kind) as caller:
                    with as_other_user():
                        caller.connect(name)
                    self.pass_lingering_socket(caller)

    def test_the_agent_goes_on_and_still_answers_its_own_user(self):
        run = self.start("-n", 2, "--local-nodes", 2, subject(), "until", "stop")
        for _, agent in run.wait_ready(2).values():
            self.call_every_socket_of(agent)
        wait_until(lambda: run.process.poll() or self.start_command(SLUICE, "status").code == 0, "status")
        (self.directory / "stop").touch()
        self.assert_sums([run], 2)

    def test_an_agent_that_waits_for_its_ranks_goes_on(self):
        script = f"[ $PMI_RANK = 0 ] || until [ -e go ]; do sleep 0.02; done; exec {subject()} sum"
        run = self.launch("aa", "sh", "-c", script, env=hosted.LIBRARY)
        agent = wait_until(lambda: next((pid for pid, name in self.processes().items()
                                         if name == "sluice-agent" and listening_sockets(pid)), None),
                           "the agent")
        self.call_every_socket_of(agent)
        (self.directory / "go").touch()
        self.assert_sums([run], 2)

    def test_a_squatted_name_does_not_freeze_status(self):
        with socket.socket(socket.AF_UNIX) as squatter, as_other_user():
            squatter.bind("\0sluice/0/00000000/0")
            squatter.listen()
            os.seteuid(0)
            # It stops itself once it has connected.
            status = self.start_command(SLUICE, "status", env={
                "LD_PRELOAD": str(BUILD / "tests" / "libstop_after_connect.so"),
                "ASAN_OPTIONS": "verify_asan_link_order=0"})
            wait_until(lambda: processes.status(status.pid)["State"][0] == "T", "the call")
            with squatter.accept()[0] as caller:
                self.pass_lingering_socket(caller)
        os.kill(status.pid, signal.SIGCONT)
        self.assert_refused(status, "no job")
