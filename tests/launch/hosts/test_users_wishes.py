"""mpiexec neither drops a variable nor changes the hosts without a word."""

import network
import ssh_hosts
from job_test import BUILD

MPIEXEC = BUILD / "bin/mpiexec"
HOST = network.address(0)


class OverSsh(ssh_hosts.SshTest):
    HOSTS = 1

    def test_a_later_programs_localhost_does_not_move_the_first_program(self):
        (self.directory / "nodes").write_text(f"{HOST}\n")
        line = "-n 1 hostname : -host localhost -n 1 true"
        run = self.start_command(MPIEXEC, *line.split(), env={"PBS_NODEFILE": "nodes"})
        if run.code == 0:
            self.assertEqual(run.out, "host0\n", "it ran on another host")
        else:
            self.assert_refused(run, "-host")

    def test_an_exported_temporary_folder_need_not_exist_yet(self):
        folder = f"{self.directory}/new"
        run = self.start_command(
            MPIEXEC, "-H", HOST, "-x", "TMPDIR", "sh", "-c", "echo $TMPDIR", env={"TMPDIR": folder}
        )
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(run.out, f"{folder}\n", "the variable is lost")

    def test_a_login_that_asks_for_a_terminal_does_not_show_the_secret(self):
        run = self.start_command(MPIEXEC, "-H", HOST, "true", env={"SLUICE_SSH": "ssh -tt"})
        self.assert_succeeds(run)

    def test_a_script_that_is_named_ssh_gets_the_host_first(self):
        script = self.directory / "bin/ssh"
        script.parent.mkdir()
        script.write_text(f'#!/bin/sh\n[ "$1" = {HOST} ] && exec ssh "$@"\n')
        script.chmod(0o755)
        run = self.start_command(MPIEXEC, "-H", HOST, "true", env={"SLUICE_SSH": str(script)})
        self.assert_succeeds(run)

    def test_a_script_that_insists_on_a_terminal_does_not_show_the_secret(self):
        login = f"{self.ssh_home}/ssh -tt"
        run = self.start_command(MPIEXEC, "-H", HOST, "true", env={"SLUICE_SSH": login})
        self.assertEqual(run.code, 1)
        self.assertIn("without a terminal", run.err)
        self.assertNotIn("secret", run.out + run.err)
