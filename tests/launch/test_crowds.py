"""Crowds of idle callers at a job's ports."""

import contextlib
import os
import resource

from harness import LaunchTest, subject
from job_test import free_port
from open_bug import open_bug
from test_join import connect


class Crowds(LaunchTest):
    def setUp(self):
        super().setUp()
        self.port = free_port()

    def call(self, port, first_byte):
        caller = self.enterContext(connect(port))
        with contextlib.suppress(ConnectionError):
            caller.send(first_byte)
        return caller

    def test_they_leave_a_job_its_descriptors(self):
        def start(node):
            return self.start_node(node, 2, self.port, "-n", 16, subject(), "sum",
                                   under=("prlimit", "--nofile=100"))
        host = start(0)
        for _ in range(120):
            self.call(self.port, b"S")
            self.call(self.port + 1, b"s")
        self.assert_late_sums([host, start(1)], 16)

    def test_they_give_theirs_back_when_none_is_left(self):
        host = self.start_node(0, 2, self.port, "-n", 2, "--report", "report.json", subject(), "sum")
        for _ in range(60):
            self.call(self.port, b"S").recv(1)
            self.call(self.port + 1, b"s")
        in_use = len(os.listdir(f"/proc/{host.pid}/fd"))
        resource.prlimit(host.pid, resource.RLIMIT_NOFILE, (in_use, in_use))
        self.assert_late_sums([host, self.start_node(1, 2, self.port, "-n", 2, subject(), "sum")], 2)

    @open_bug("strangers-hold-513-sockets")
    def test_they_hold_at_most_256_sockets(self):
        host = self.start_node(0, 2, self.port, "-n", 2, subject(), "sum", under=("prlimit", "--nofile=4096"))
        self.call(self.port, b"S").recv(1)
        with_one_caller = len(os.listdir(f"/proc/{host.pid}/fd"))
        for _ in range(300):
            self.call(self.port, b"S").recv(1)
        held = len(os.listdir(f"/proc/{host.pid}/fd")) - with_one_caller + 1
        self.assert_late_sums([host, self.start_node(1, 2, self.port, "-n", 2, subject(), "sum")], 2)
        self.assertLessEqual(held, 256)

    def test_an_idle_caller_at_the_joins_port_is_hung_up_on(self):
        host = self.start_node(0, 2, self.port, "-n", 2, "--join-timeout", 300, subject(), "sum")
        caller = self.call(self.port, b"S")
        caller.settimeout(30)
        while caller.recv(4096):
            continue
        self.assert_late_sums([host, self.start_node(1, 2, self.port, "-n", 2, subject(), "sum")], 2)
