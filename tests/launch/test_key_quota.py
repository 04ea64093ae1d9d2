"""The join's notes count against the user's quota of kernel keys, which other programs need too."""

import os
import socket
import sys
from pathlib import Path

from harness import PATIENCE, LaunchTest, wait_until
from job_test import SLUICE, free_port

ADD_KEY, KEYCTL = {"x86_64": (248, 250), "aarch64": (217, 219)}[os.uname().machine]
USERS_KEYRING, CLEAR = -4, 7
USUAL_QUOTA = 200


class KeyQuota(LaunchTest):
    def setUp(self):
        super().setUp()
        self.user = 3_000_000_000 + os.getpid()  # root has no quota to speak of
        self.as_user = ("setpriv", f"--reuid={self.user}", "--regid=65534", "--clear-groups")
        self.directory.chmod(0o755)
        if self.start_command(*self.as_user, SLUICE, "--version").code != 0:
            self.skipTest("we cannot run sluice as another user")
        self.addCleanup(self.calls_succeed, f"call({KEYCTL}, {CLEAR}, {USERS_KEYRING}) == 0")
        if not self.adds_keys("first", 1) or self.keys()[1] != USUAL_QUOTA:
            self.skipTest("there are no keyrings with the usual quota here")

    def calls_succeed(self, condition):
        script = f"import ctypes; call = ctypes.CDLL(None).syscall; assert {condition}"
        return self.start_command(*self.as_user, sys.executable, "-c", script).code == 0

    def adds_keys(self, name, count):
        return self.calls_succeed(
            f"all(call({ADD_KEY}, b'user', b'{name}%d' % each, b'x', 1, {USERS_KEYRING}) > 0"
            f" for each in range({count}))")

    def keys(self):
        """How many the user has, and may have."""
        rows = (line.split() for line in Path("/proc/key-users").read_text().splitlines())
        return next(tuple(map(int, row[3].split("/"))) for row in rows if row[0] == f"{self.user}:")

    def kill_machine_zero_in_the_join(self, port):
        def turns_a_stranger_away():
            with socket.socket() as call:
                call.settimeout(PATIENCE)
                if call.connect_ex(("127.0.0.1", port)) != 0:
                    return False
                call.sendall(b"?")
                while call.recv(1024):
                    continue
                return True

        host = self.start_node(0, 2, port, "-n", 2, "true", under=self.as_user)
        wait_until(turns_a_stranger_away, "the join")
        host.process.kill()
        host.process.wait()

    def test_killed_launches_leave_the_last_keys_to_other_programs(self):
        port = free_port()
        before = self.keys()[0]
        self.kill_machine_zero_in_the_join(port)
        self.assertGreater(self.keys()[0], before, "there is room for a note")
        self.assertTrue(self.adds_keys("earlier", USUAL_QUOTA - 20 - self.keys()[0]))
        for _ in range(20):
            self.kill_machine_zero_in_the_join(port)
        self.assertTrue(self.adds_keys("later", 10), "the notes have used up the quota")
        self.assert_succeeds(*[self.start_node(node, 2, port, "-n", 2, "true", under=self.as_user)
                               for node in range(2)])
