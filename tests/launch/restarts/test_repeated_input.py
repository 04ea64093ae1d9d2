"""A restart reads the same input, or it is refused with the cause."""
# Each test runs by itself.

import os
import signal
import subprocess

import processes
import ssh_hosts
from harness import SECRET, LaunchTest, subject, wait_until
from job_test import SLUICE, free_port

FIRST_DIES = "[ $SLUICE_ATTEMPT = 1 ] || kill -9 $$"


class OnOneHost(LaunchTest):
    def setUp(self):
        super().setUp()
        (self.directory / "in").write_text("".join(f"{number}\n" for number in range(1, 100001)))

    def in_each_form(self, script, rest):
        """Yields the run of a rank that does `script`, and is killed in its first attempt."""
        for form in "", f"--nodes 1 --node-id 0 --join 127.0.0.1:{free_port()}":
            (self.directory / "seen").write_text("")
            line = f'exec {SLUICE} run -n 1 --restarts 1 {form} bash -c "$0" {rest}'
            run = self.start_command(
                "bash", "-c", line, f"{script}; {FIRST_DIES}", env={"SLUICE_SECRET": SECRET}
            )
            run.process.wait(60)
            wait_until(lambda: not self.processes(), "the pipe's writer to end")
            yield run

    def seen(self):
        return (self.directory / "seen").read_text()

    def test_a_pipe_that_has_been_read_prevents_the_restart(self):
        for rest in "<(cat in)", "/dev/fd/3 3< <(cat in)", "/dev/fd/3 < <(cat in) 3<&0":
            for run in self.in_each_form("read line < $0; echo $line >> seen", rest):
                self.assertEqual((run.code != 0, self.seen()), (True, "1\n"), rest)
                self.assertRegex(
                    run.err,
                    r"cannot restart the job: the input on descriptor \d+|read a pipe again",
                )

    def test_a_pipe_that_is_refused_only_after_a_loss_is_still_named(self):
        """The rank's neighbour holds the attempt open until the input has come."""
        script = (
            "if [ $PMI_RANK = 0 ]; then until [ -e here ]; do sleep 0.05; done; kill -9 $$; fi; "
            "touch here; until [ -e go ]; do sleep 0.05; done"
        )
        run = self.start(
            *("-n", 2, "--restarts", 1, "--grace", 600, "--nodes", 1, "--node-id", 0),
            *("--join", f"127.0.0.1:{free_port()}", "sh", "-c", script),
            env={"SLUICE_SECRET": SECRET},
            stdin=subprocess.PIPE,
        )
        wait_until(lambda: "SIGKILL" in run.err, "the loss")
        with run.process.stdin as pipe:
            pipe.write(b"deck")
        (self.directory / "go").touch()
        self.assertNotEqual(run.code, 0)
        self.assertIn("cannot restart the job: with --join and --restarts, rank 0 could", run.err)

    def test_a_pipe_that_nobody_has_read_does_not(self):
        for run in self.in_each_form(f"{FIRST_DIES}; wc -l < $0 >> seen", "<(cat in)"):
            self.assertEqual((run.code, self.seen()), (0, "100000\n"), run.err)

    def test_a_pipe_that_the_shell_has_left_open_beside_the_input_does_not(self):
        run = next(self.in_each_form("wc -l >> seen", "< <(cat in)"))
        self.assertEqual((run.code, self.seen()), (0, "100000\n" * 2), run.err)

    def test_an_inherited_file_is_read_again_from_where_it_stood(self):
        for rest in "3< in", "3<> in", "3< in < in":
            for run in self.in_each_form("read line <&3; echo $line >> seen", rest):
                self.assertEqual((run.code, self.seen()), (0, "1\n1\n"), run.err)

    def test_an_inherited_log_keeps_all_attempts(self):
        for run in self.in_each_form("echo $SLUICE_ATTEMPT >&3", "3> seen"):
            self.assertEqual((run.code, self.seen()), (0, "0\n1\n"), run.err)

    def test_the_log_of_a_program_that_resumes_keeps_all_attempts(self):
        for script, log in (
            ("echo banner; echo $SLUICE_ATTEMPT", "banner\n0\nbanner\n1\n"),
            ("echo banner; [ $SLUICE_ATTEMPT = 1 ] || echo step", "banner\nstep\nbanner\n"),
            ("echo ok; [ $SLUICE_ATTEMPT = 1 ] || echo ok", "ok\n" * 3),
        ):
            for run in self.in_each_form(f"read deck; {script}", "< in"):
                self.assertEqual((run.code, run.out), (0, log), run.err)

    def test_a_banner_that_comes_again_does_not_fail_the_job(self):
        for run in self.in_each_form(f"read deck; echo banner; {FIRST_DIES}; echo 42", "< in"):
            self.assertEqual((run.code, run.out), (0, "banner\nbanner\n42\n"), run.err)

    def test_a_terminal_prevents_the_restart_of_a_join_only_if_it_has_been_read(self):
        for script, code in ("true", 0), ("read line", 1):
            keyboard, terminal = os.openpty()
            self.addCleanup(os.close, keyboard)
            self.addCleanup(os.close, terminal)
            os.write(keyboard, b"1\n2\n")
            run = self.start(
                "-n",
                1,
                "--restarts",
                1,
                "--nodes",
                1,
                "--node-id",
                0,
                "--join",
                f"127.0.0.1:{free_port()}",
                "sh",
                "-c",
                f"{script}; {FIRST_DIES}",
                env={"SLUICE_SECRET": SECRET},
                stdin=terminal,
            )
            self.assertEqual(
                (run.code, "cannot be read again" in run.err), (code, code != 0), run.err
            )

    def test_an_input_that_is_edited_meanwhile_is_not_taken_for_the_same(self):
        script = (
            "read line; echo $line >> seen; [ $SLUICE_ATTEMPT = 1 ] || printf $((line + 1)) 1<> in"
        )
        for run in self.in_each_form(script, "< in"):
            self.assertEqual(len(set(self.seen().split())), 1)
            self.assertEqual(run.code != 0, "another input" in run.err, run.err)

    def join(self, port, node, text, *options):
        path = self.directory / f"input{len(self.runs)}"
        path.write_text(text)
        script = f"[ $PMI_RANK != 0 ] || cat >> seen; exec {subject()} until stop >&2"
        with open(path) as deck:
            return self.start(
                "-n",
                2,
                "--nodes",
                2,
                "--node-id",
                node,
                "--join",
                f"127.0.0.1:{port}",
                "--job-name",
                "test",
                "--restarts",
                1,
                "--grace",
                1,
                *options,
                "sh",
                "-c",
                script,
                env={"SLUICE_SECRET": SECRET},
                stdin=deck,
            )

    def lose_machine_0(self, runs):
        wait_until(lambda: all("ready " in run.err for run in runs[:2]), "the ranks")
        victims = [runs[0].pid, *processes.descendants(runs[0].pid)]
        for number in signal.SIGSTOP, signal.SIGKILL:
            processes.send_signal(victims, number)
        runs[0].process.wait()
        (self.directory / "stop").touch()

    def assert_other_input_is_refused(self, heir, survivor):
        codes = heir.process.wait(200), survivor.process.wait(200)
        self.assertEqual((0 in codes, self.seen()), (False, "1500\n"), heir.err)
        self.assertIn("another input", heir.err)

    def test_a_spares_input_of_the_same_length_is_compared(self):
        port = free_port()
        runs = [
            self.join(port, node, text, "--spares", 1)
            for node, text in enumerate(("1500\n", "", "2500\n"))
        ]
        self.lose_machine_0(runs)
        self.assert_other_input_is_refused(runs[2], runs[1])

    def test_so_is_that_of_a_machine_0_that_is_started_afresh(self):
        port = free_port()
        runs = [self.join(port, node, "1500\n") for node in range(2)]
        self.lose_machine_0(runs)
        self.assert_other_input_is_refused(self.join(port, 0, ""), runs[1])


class OverSsh(ssh_hosts.SshTest):
    HOSTS = 2

    def test_an_attempts_first_line_does_not_go_on_with_the_last_ones(self):
        script = f"[ $PMI_RANK = 1 ] || exit 0; printf $SLUICE_ATTEMPT; {FIRST_DIES}"
        run = self.spread("-n", 2, "--restarts", 1, "sh", "-c", script)
        self.assertEqual((run.code, run.out), (0, "0\n1"), run.err)
