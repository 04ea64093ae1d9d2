"""Signals and drains that come while the program works outside MPI."""

# Each test runs by itself.

import json
import os
import signal
import time

import network
import processes
import ssh_hosts
from harness import LaunchTest, endless_input, wait_until
from job_test import BUILD, HYDRA, SLUICE
from open_bug import open_bug

WRITER = BUILD / "tests/late_writer"


class OnOneHost(LaunchTest):
    def checkpoints(self):
        return {"SLUICE_CHECKPOINT_LOCAL": str(self.directory), "SLUICE_CHECKPOINT_NAME": "one"}

    def stop_under_mpiexec(self, where, workers, *more):
        """It goes by the ranks' own codes, since mpiexec often drops them after a signal. Their
        wrappers stay, lest mpiexec signal a stranger that has got the id of one."""
        script = 'trap : TERM; "$@"; echo code $?; until [ -e leave ]; do sleep 0.05; done'
        run = self.start_command(*HYDRA, "-n", 2, "sh", "-c", script, "sh", WRITER, where, *more,
                                 stdin=endless_input(),
                                 env={"SLUICE_REPORT": "report.json", **self.checkpoints()})
        wait_until(lambda: len(run.lines("working")) == workers
                   and len(run.lines("code")) == 2 - workers, "the work")
        os.kill(run.pid, signal.SIGTERM)
        wait_until(lambda: len(run.lines("code")) == 2, "the ranks")
        (self.directory / "leave").touch()
        run.process.wait(60)
        self.assertEqual(len(run.lines("stopped")), workers)
        self.assertEqual(run.lines("code")[-1], "code 143")

    def test_sigterm_to_mpiexec_after_finalize_is_no_success(self):
        self.stop_under_mpiexec("after", 1)

    def test_nor_is_one_before_init(self):
        self.stop_under_mpiexec("before", 2)
        self.assertEqual(json.loads((self.directory / "report.json").read_text())["exit_code"], 143)

    def test_nor_does_it_pass_for_finished(self):
        self.stop_under_mpiexec("before", 2, "commits")
        finished = self.start_command(SLUICE, "finished", env=self.checkpoints())
        self.assertNotEqual(finished.code, 0, finished.err)
        self.assertTrue(list(self.directory.glob("sluice-checkpoints-*/*/1-*/*.manifest")))

    def test_nor_is_one_after_which_the_program_never_calls_mpi(self):
        self.stop_under_mpiexec("instead", 2)

    @open_bug("hosted-stop-outside-mpi-exits-0", "a stopped job succeeded")
    def test_nor_does_mpiexec_itself_exit_with_0(self):
        """It signals the id of the rank that has left too, so it gets a PID namespace."""
        if not network.IS_REAL_ROOT:
            self.skipTest("it needs root")
        script = 'exec 3<&0; "$@" <&3 & until [ -e stop ]; do sleep 0.05; done; kill $!; wait $!'
        for _ in range(6):
            (self.directory / "stop").unlink(missing_ok=True)
            run = self.start_command("unshare", "--pid", "--fork", "--mount-proc", "--kill-child",
                                     "sh", "-c", script, "sh", *HYDRA, "-n", 2, WRITER, "after",
                                     stdin=endless_input())
            wait_until(lambda run=run: run.lines("working") or run.process.poll(), "the work")
            time.sleep(0.3)  # for rank 1 to leave
            (self.directory / "stop").touch()
            self.assertNotEqual(run.code, 0, "a stopped job succeeded")

    def test_any_signal_after_finalize_leaves_the_checkpoint(self):
        env = self.checkpoints()
        for form in (), ("--local-nodes", 2):
            for number in signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2:
                (self.directory / "go").unlink(missing_ok=True)
                run = self.start("-n", 2, *form, WRITER, "after", "commits", env=env)
                wait_until(lambda run=run: run.lines("working"), "the work")
                self.assertEqual(run.lines("resumed"), [])
                os.kill(run.pid, number)
                self.assertEqual(run.code, 143 if number == signal.SIGTERM else 0, run.err)
                self.assertRegex(run.err, "counts as unfinished|checkpoint is kept")
                (self.directory / "go").touch()
                run = self.start("-n", 2, *form, WRITER, "after", "commits", env=env)
                self.assertEqual((run.code, run.lines("resumed")), (0, ["resumed"] * 2), run.err)


class OnAnIdleHost(ssh_hosts.SshTest):
    def check(self, is_join, restarts, is_drain):
        line = "-n", 2, "--grace", 1, *("--restarts", 1, "--spares", 1) * restarts, WRITER, "after"
        hosts = range(2 + restarts)
        if is_join:
            runs = [self.start_node(host, 2, 7000, *line, host=network.address(0),
                                    under=self.network.on(host)) for host in hosts]
        else:
            runs = [self.start("--hosts", ",".join(map(network.address, hosts)), *line)]
        wait_until(lambda: runs[0].lines("working"), "the work")
        wait_until(lambda: "late_writer" not in self.processes_on(1).values(), "rank 1's end")
        time.sleep(4)  # a shutdown could have reached that rank first
        if is_drain:
            self.assert_succeeds(
                self.start_command(*self.network.on(0), SLUICE, "drain", network.address(1)))
        else:
            processes.send_signal(self.processes_on(1), signal.SIGTERM)
        time.sleep(5)  # well beyond the grace
        (self.directory / "go").touch()
        self.assertEqual((runs[0].code, runs[0].lines()), (0, ["finished", "working"]), runs[0].err)

    def test_a_drain_stops_nobody(self):
        self.check(False, True, True)

    def test_nor_does_sigterm(self):
        self.check(False, False, False)

    def test_nor_does_a_drain_under_join(self):
        self.check(True, True, True)

    def test_nor_does_sigterm_under_join(self):
        self.check(True, False, False)

    def test_nor_does_sigterm_under_join_with_restarts(self):
        self.check(True, True, False)
