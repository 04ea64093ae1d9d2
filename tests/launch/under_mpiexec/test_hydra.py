"""Jobs that MPICH's mpiexec starts, and launchers that Sluice cannot join."""

import os
import re
import signal
import socket
import subprocess
import unittest
from pathlib import Path

import hosted
import hydra
from harness import subject, two_programs, wait_until
from job_test import BUILD, HYDRA, SLUICE


class Hydra(hosted.Running, hydra.HydraTest):
    def test_the_library_needs_no_cryptography(self):
        needed = subprocess.check_output(["ldd", BUILD / "lib" / "libmpich.so.12"], text=True)
        self.assertNotRegex(needed, "(?i)crypto|sodium|ipsec")

    def test_a_deadlock_is_told_in_world_ranks(self):
        run = self.job("abcabc", "deadlock", SLUICE_ON_DEADLOCK="abort")
        self.assert_fatal(run, "deadlock")
        self.assertIn("waiting in MPI_Recv to receive from rank 3  [1]", run.err)

    def test_two_programs(self):
        line, printed = two_programs()
        run = self.start_command(*HYDRA, *line, env=hosted.LIBRARY)
        self.assert_sums([run], 5)
        self.assertEqual(run.lines("application "), printed)

    def test_nothing_that_the_launcher_carries_is_the_secret(self):
        """Machine 0 tells a caller with the secret from others for as long as the job runs."""
        run = self.job("abc", "until", "stop", options=["-verbose"])
        wait_until(lambda: run.out.count("ready ") == 3, "the ranks")
        carried = set(re.findall(r"value=(\S+)", run.out))
        invitation = re.search(r"key=sluice-invitation value=\S*?(\d+),(127\.0\.0\.1)", run.out)
        guesses = {word for value in carried for word in value.split(",") if len(word) >= 16}
        self.assertGreater(len(guesses), 0)
        for guess in guesses:
            caller = self.start_command(SLUICE, "status", "--join", f"127.0.0.1:{invitation[1]}",
                                        env={"SLUICE_SECRET": guess})
            self.assert_refused(caller, "another secret")
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0)

    def test_ctrl_c_leaves_nothing(self):
        run = self.job("abab", "until", "never")
        run.wait_ready(4)
        os.kill(run.pid, signal.SIGINT)
        run.process.wait(60)
        wait_until(lambda: not self.processes(), "the job to end")

    @unittest.skipUnless(os.geteuid() == 0, "only root can play another user")
    def test_another_user_cannot_take_a_ranks_place(self):
        script = f"while [ $PMI_RANK = 1 -a ! -e go ]; do sleep 0.05; done; exec {subject()} sum"
        run = self.launch("aa", "sh", "-c", script, env=hosted.LIBRARY)
        name = wait_until(self.agents_socket, "the agent to listen")
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as intruder:
            os.seteuid(65534)
            try:
                intruder.connect("\0" + name[1:])
            finally:
                os.seteuid(0)
            intruder.send((1).to_bytes(4, "little"))
            (self.directory / "go").touch()
            self.assert_sums([run], 2)
            self.assertRaises(ConnectionResetError, intruder.recv, 1)

    def agents_socket(self):
        for agent in self.agents().values():
            files = [os.path.realpath(fd) for fd in Path(f"/proc/{agent}/fd").iterdir()]
            for row in map(str.split, Path("/proc/net/unix").read_text().splitlines()):
                if row[-1].startswith("@sluice-") and any(f"[{row[6]}]" in f for f in files):
                    return row[-1]
        return None

    def test_pmi_over_a_port_is_refused(self):
        run = self.start_command("mpiexec.hydra", "-pmi-port", "-iface", "lo", "-n", 3, subject(),
                                 "sum", env=hosted.LIBRARY)
        self.assert_one_line(run, "PMI_PORT")
        self.assertEqual(run.lines("rank "), [])
