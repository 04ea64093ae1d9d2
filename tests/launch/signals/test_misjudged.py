"""Ranks whose MPI program is hard to tell among their processes."""

import json
import os
import signal
import socket
import sys
import time

from harness import LaunchTest, subject, wait_until
from nested import CONTAINER


def until(file):
    return f"until [ -e {file} ]; do sleep 0.02; done"


class Misjudged(LaunchTest):
    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def touch(self, file):
        (self.directory / file).touch()

    def test_a_program_that_a_daemon_starts_gets_its_signal(self):
        """The test is the daemon. Its client hands over the descriptors and the variables."""
        client = ("import json, os, signal, socket; signal.signal(signal.SIGTERM, signal.SIG_IGN); "
                  "line = socket.socket(socket.AF_UNIX); line.connect('daemon'); "
                  "names = [name for name in os.environ if name.startswith('SLUICE_') and name.endswith('_FD')]; "
                  "json.dump([names, dict(os.environ)], open('variables', 'w')); "
                  "socket.send_fds(line, [b'.'], [int(os.environ[name]) for name in names]); line.recv(1)")
        with socket.create_server(str(self.directory / "daemon"), family=socket.AF_UNIX) as server:
            server.settimeout(60)
            run = self.start("-n", 1, "--grace", 5, sys.executable, "-c", client)
            with server.accept()[0] as line:
                line.settimeout(60)
                descriptors = socket.recv_fds(line, 1, 8)[1]
                names, variables = json.loads((self.directory / "variables").read_text())
                variables.update(zip(names, map(str, descriptors)))
                program = self.start_command(subject(), "checkpoint", env=variables, pass_fds=descriptors)
                program.wait_ready(1)
                os.kill(run.pid, signal.SIGTERM)
                wait_until(lambda: program.process.poll() is not None or run.process.poll(), "an end")
        self.assertEqual((run.code, len(program.lines("checkpoint "))), (143, 1), run.err)
        self.assertIn("ended in good order", run.err)

    def test_a_program_beside_an_mpi_helper_with_the_same_id_gets_its_signal(self):
        script = (f'"$@" sh -c "{until("go")}; exec {subject()} checkpoint" & program=$!; '
                  f'SLEEP_BEFORE_INIT=1000 "$@" --kill-child {subject()} tool 0 & '
                  'wait $program; kill -9 $(cat /proc/$!/task/$!/children); wait $!; true')
        run = self.start("-n", 1, "--grace", 5, "sh", "-c", script, "sh", *CONTAINER)
        wait_until(lambda: "subject" in self.processes().values(), "the helper")
        time.sleep(0.5)  # it loads its libraries
        self.touch("go")
        run.wait_ready(1)
        os.kill(run.pid, signal.SIGTERM)
        self.assertEqual((run.code, len(run.lines("checkpoint "))), (143, 1), run.err)
        self.assertIn("ended in good order", run.err)
