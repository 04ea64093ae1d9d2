"""Processes that outlive a rank and hold its output, as in `./program > >(gzip > out.gz)`."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import time

from harness import LaunchTest, subject, wait_until
from job_test import BUILD, SLUICE

AFTER_THE_RANK = "while kill -0 $$ 2> /dev/null; do sleep 0.02; done"
UNTIL_GO = "until [ -e go ]; do sleep 0.05; done"


class Filters(LaunchTest):
    def test_a_filter_gets_to_finish(self):
        for redirection in ("", "exec &> /dev/null; "):
            script = redirection + f"exec {subject()} sum > >(sleep 1; cat > out.$PMI_RANK)"
            for runs in self.each_form(3, "--grace", 0, "bash", "-c", script):
                self.assert_succeeds(*runs)
                for rank in range(3):
                    file = self.directory / f"out.{rank}"
                    self.assertEqual(file.read_text(), f"rank {rank} of 3: sum 3\n")
                    file.unlink()

    def test_so_does_one_that_reads_a_named_pipe_or_a_socket(self):
        named = ("exec &> /dev/null; mkfifo pipe; (sleep 2; cat <&20) 20< pipe > named & "
                 f"{subject()} sum > pipe")
        by_socket = ("import socket, subprocess as s; ours, its = socket.socketpair(); "
                     "s.Popen('sleep 1; cat > socket', shell=True, stdin=its, stdout=s.DEVNULL, "
                     "stderr=s.DEVNULL); ours.send(b'line')")
        self.assert_succeeds(self.start("-n", 1, "bash", "-c", named),
                             self.start("-n", 1, sys.executable, "-c", by_socket))
        self.assertEqual((self.directory / "named").read_text(), "rank 0 of 1: sum 0\n")
        self.assertEqual((self.directory / "socket").read_text(), "line")

    def test_an_mpi_program_that_outlives_its_rank_cannot_fail_unnoticed(self):
        # Once the rank's parent sleeps again, it has dealt with the exit. Before, it has other words.
        until_it_sleeps = "while grep -qs ') [RD]' /proc/$PPID/stat; do sleep 0.02; done"
        script = f"({AFTER_THE_RANK}; {until_it_sleeps}; exec {subject()} $0 $1) &"
        for form in (), ("--local-nodes", 1):
            for mode, code, words in (("abort", 3, "MPI_Abort"), ("crash", 1, "not reach MPI_Finalize")):
                run = self.start("-n", 1, *form, "--report", "report", "sh", "-c", script, mode, 3)
                self.assertEqual(run.code, code, run.err)
                self.assertRegex(run.err, f"rank 0 exited before its MPI program.*{words}")
                self.assertEqual(json.loads((self.directory / "report").read_text())["exit_code"], code)

    def test_a_signal_that_kills_the_filter_of_another_descriptor_is_no_success(self):
        run = self.start("-n", 1, "bash", "-c", "exec 7> >(exec gzip > out.gz); "
                         f"until [ -e out.gz ]; do :; done; exec {subject()} checkpoint")
        run.wait_ready(1)
        run.signal_every_process(signal.SIGTERM)
        self.assertGreater(run.code, 0)
        self.assertRegex(run.err, "had killed a filter|was killed by SIGTERM")

    def test_a_signal_that_kills_a_filter_started_along_with_the_program_is_no_success(self):
        run = self.start("-n", 1, "bash", "-c", f"exec {subject()} checkpoint 7> >(gzip > out.gz)")
        run.wait_ready(1)
        run.signal_every_process(signal.SIGTERM)
        self.assertGreater(run.code, 0)
        self.assertRegex(run.err, "had killed a filter|was killed by SIGTERM")

    def start_behind(self, command, *options, then=""):
        """The filter is at work before the program starts, and has been started by its shell."""
        return self.start("-n", 1, *options, "bash", "-c", f"exec > >({command}); filter=$!; sleep 1; "
                          f"{subject()} sum; {then}")

    def test_a_filter_that_fails_is_no_success(self):
        runs = {words: self.start_behind(f"exec {command}", *form) for command, form, words in (
            ("gzip > /dev/full", (), "gzip (process"),
            ("sort > /dev/full", ("--local-nodes", 1), "exited with code 2"),
            ("sh -c 'cat; kill -SEGV $$'", ("--report", "report"), "SIGSEGV"))}
        for words, run in runs.items():
            self.assertEqual(run.code, 1, run.err)
            self.assertIn(words, run.err)
        self.assertEqual(json.loads((self.directory / "report").read_text())["exit_code"], 1)

    def test_an_unknown_program_that_fails_with_code_1_is_no_success(self):
        shutil.copy(shutil.which("base64"), self.directory / "encoder")
        self.assertGreater(self.start_behind("exec ./encoder > /dev/full").code, 0)

    def start_collecting(self, script):
        """The wrapper collects the filter, which has been at work since before the program."""
        script = script.replace("PROGRAM", f"{{ sleep 1; {subject()} sum; }}")
        return self.start("-n", 1, "bash", "-c", "pipe=pipe.$$; mkfifo $pipe; " + script)

    def test_but_a_wrapper_may_deal_with_its_filters_itself(self):
        runs = list(map(self.start_collecting, (
            "PROGRAM | gzip > /dev/full || true",
            "sh -c 'cat; exit 3' < $pipe & PROGRAM > $pipe; wait $! || true",
            "exec > >(gzip > /dev/full || true); PROGRAM; exec >&-; wait $!",
            "(gzip > /dev/full || true) < $pipe & PROGRAM > $pipe; wait",
            "exec > >(exec cat); PROGRAM; kill -9 $!; wait $!; true",
            "{ echo other; sleep 1; } > >(exec gzip > /dev/full); wait $!; PROGRAM")))
        self.assertEqual([run.code for run in runs], [0] * len(runs), [run.err for run in runs])

    def start_with_its_end_held(self, *arguments, **streams):
        return self.start_command(SLUICE, "run", "-n", 1, *arguments, **streams, env={
            "LD_PRELOAD": str(BUILD / "tests" / "libhold_the_end.so"),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"})

    def send_sigterm_during_the_report(self, run, meanwhile=lambda: None):
        wait_until(lambda: (self.directory / "slow").exists()
                   and list(self.directory.glob("report.*.tmp")), "the report's draft")
        meanwhile()
        os.kill(run.pid, signal.SIGTERM)
        time.sleep(0.5)
        released_at = time.monotonic()
        (self.directory / "slow").unlink()
        return released_at

    def test_a_sigterm_during_the_report_leaves_a_local_agent_time_for_its_last_line(self):
        """That line waits for a pipe that is full."""
        reader, writer = os.pipe()
        os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
        run = self.start_with_its_end_held("--local-nodes", 1, "--grace", 600, "--report", "report",
                                           "touch", "slow", stderr=writer)
        os.close(writer)
        self.send_sigterm_during_the_report(run, (self.directory / "report").mkdir)
        time.sleep(2)
        with open(reader) as error:
            self.assertIn("cannot write the report", error.read().strip())
        self.assertEqual(run.code, 1)

    def test_with_no_grace_it_still_leaves_the_reader_a_second(self):
        run = self.start_with_its_end_held("--grace", 0, "--report", "report", "sh", "-c",
                                           "touch slow; seq 20000", stdout=subprocess.PIPE)
        released_at = self.send_sigterm_during_the_report(run)
        self.assertEqual(run.code, 1)
        self.assertGreaterEqual(time.monotonic() - released_at, 1)
        run.process.stdout.close()

    def test_a_late_sigterm_ends_the_wait_of_local_nodes_for_a_stalled_reader(self):
        run = self.start_with_its_end_held("--local-nodes", 1, "--grace", 1, "--report", "report",
                                           "sh", "-c", "touch slow; seq 20000", stdout=subprocess.PIPE)
        try:
            self.send_sigterm_during_the_report(run)
            self.assertEqual(run.process.wait(5), 1)
        finally:
            run.process.communicate()

    def test_after_a_failed_job_of_local_nodes_it_leaves_a_slow_reader_the_grace(self):
        run = self.start_with_its_end_held("--local-nodes", 1, "--grace", 600, "--report", "report",
                                           "sh", "-c", "touch slow; seq 20000; exit 3",
                                           stdout=subprocess.PIPE)
        self.send_sigterm_during_the_report(run)
        time.sleep(2.5)
        self.assertEqual(run.process.communicate()[0].split()[-1:], [b"20000"])
        self.assertEqual(run.code, 3)

    def test_a_ctrl_c_as_the_job_ends_still_ends_the_wait_for_a_blocked_report(self):
        os.mkfifo(self.directory / "pipe")
        run = self.start_with_its_end_held("--report", "pipe", "touch", "interrupt")
        self.assert_refused(run, "report could not be written")

    def test_what_the_scripts_own_helper_leaves_behind_is_not_the_jobs(self):
        """The helper ends while the job runs."""
        (self.directory / "helper").write_text(
            "until [ -e ready ]; do sleep 0.02; done\n"
            "(until [ -e go ]; do sleep 0.02; done; touch copied) < /dev/null > /dev/null 2>&1 &\n")
        rank = "touch ready; while kill -0 $0; do sleep 0.02; done 2> /dev/null"
        run = self.start_command("sh", "-c", f"sh helper & exec {SLUICE} run -n 1 sh -c '{rank}' $!")
        run.process.wait()
        (self.directory / "go").touch()
        time.sleep(1)
        self.assertTrue((self.directory / "copied").exists())

    def test_a_first_sigterm_during_a_slow_report_leaves_a_slow_reader_the_grace(self):
        run = self.start_with_its_end_held("--grace", 600, "--report", "report", "bash", "-c",
                                           "touch slow; seq 20000", stdout=subprocess.PIPE)
        self.send_sigterm_during_the_report(run)
        time.sleep(2)
        self.assertEqual(run.process.communicate()[0].split()[-1:], [b"20000"])
        self.assert_succeeds(run)


class Leftovers(LaunchTest):
    def leave_behind(self, work, *options, before="", **streams):
        """Returns once `sluice run` waits for it. It has none of the rank's streams."""
        for name in "waiting", "go":
            (self.directory / name).unlink(missing_ok=True)
        script = f"{before}({AFTER_THE_RANK}; sleep 0.5; touch waiting; {work}) &> /dev/null &"
        run = self.start("-n", 1, "--report", "report", *options, "bash", "-c", script, **streams)
        wait_until((self.directory / "waiting").exists, "the rank's end")
        return run

    def report(self):
        return json.loads((self.directory / "report").read_text())

    def test_work_that_sleeps_is_waited_for_and_named_after_10_s(self):
        run = self.leave_behind(f"{UNTIL_GO}; touch copied")
        wait_until(lambda: run.err, "a line")
        self.assertRegex(run.err, r"waiting up to 2\d\d s more for bash \(process")
        self.assertFalse((self.directory / "report").exists())
        (self.directory / "go").touch()
        self.assertEqual((run.code, self.report()["exit_code"]), (0, 0))
        self.assertTrue((self.directory / "copied").exists())

    def test_what_outstays_the_linger_is_killed_and_fails_the_job(self):
        for runs in self.each_form(3, "--linger", 0.5, "sh", "-c", "sleep 1000 > /dev/null 2>&1 &"):
            for run in runs:
                self.assertEqual(run.code, 1)
                self.assertRegex(run.err, r"sleep \(process \d+\) outlived its rank.*--linger")

    def test_any_code_but_0_fails_the_job_by_name(self):
        for form in (), ("--local-nodes", 1):
            self.assert_refused(self.leave_behind("exec grep x /dev/null", *form), "grep (process", "code 1")
            self.assertIn("grep (process", self.report()["fatal_error"])

    def test_an_orphan_that_fails_while_the_ranks_run_lets_them_finish(self):
        run = self.start("-n", 1, "sh", "-c", f"((sleep 0.1; exit 3) &); sleep 1; {subject()} sum")
        self.assert_refused(run, "exited with code 3")
        self.assertEqual(len(run.lines("rank ")), 1)

    def test_sigpipe_and_a_wrappers_own_sigterm_are_no_failures(self):
        for name in "PIPE", "TERM":
            self.assert_succeeds(self.leave_behind(f"kill -{name} $BASHPID"))

    def test_a_signal_to_every_process_that_kills_it_is_no_success(self):
        for number, form in ((signal.SIGTERM, ()), (signal.SIGUSR1, ("--local-nodes", 1))):
            run = self.leave_behind("exec sleep 1000", "--grace", 600, *form)
            run.signal_every_process(number)
            self.assertEqual((run.code, self.report()["exit_code"]), (128 + number,) * 2, run.err)

    def test_sigterm_leaves_it_the_grace(self):
        run = self.leave_behind(UNTIL_GO, "--grace", 600)
        os.kill(run.pid, signal.SIGTERM)
        time.sleep(1)
        (self.directory / "go").touch()
        self.assert_succeeds(run)

    def test_a_sigterm_that_meets_it_still_ends_the_wait_for_a_stalled_reader(self):
        run = self.leave_behind("sleep 1000", "--grace", 1, before="seq 20000; ", stdout=subprocess.PIPE)
        os.kill(run.pid, signal.SIGTERM)
        self.assertEqual(run.code, 1)
        run.process.stdout.close()
        self.assertIn("output was lost", run.err)

    def test_an_interrupt_ends_the_wait_and_is_no_success(self):
        run = self.leave_behind("sleep 1000", "--grace", 600)
        os.kill(run.pid, signal.SIGINT)
        self.assert_refused(run, "output may be lost")
