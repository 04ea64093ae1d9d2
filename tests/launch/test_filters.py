"""Processes that outlive a rank and hold its output, as in `./program > >(gzip > out.gz)`."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import unittest

from harness import KERNEL_TELLS_ENDS, LaunchTest, subject, wait_until
from job_test import BUILD, SLUICE
from open_bug import open_bug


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

    def test_work_in_the_background_is_waited_for_and_is_never_cut_short_in_silence(self):
        script = "exec &> /dev/null; (until [ -e {0} ]; do :; done; echo saved > {0}) &"
        short, endless = (self.start("-n", 1, "--grace", grace, "--report", f"{name}.json", "bash",
                                     "-c", script.format(name))
                          for name, grace in (("short", 600), ("endless", 0)))
        wait_until((self.directory / "short.json").exists, "the job's end")
        time.sleep(1)
        (self.directory / "short").touch()
        self.assert_succeeds(short)
        self.assertEqual((self.directory / "short").read_text(), "saved\n")
        self.assertEqual(endless.code, 1)
        self.assertIn("output may be lost", endless.err)

    def test_an_mpi_program_that_outlives_its_rank_cannot_fail_unnoticed(self):
        script = f"(until [ -e report ]; do sleep 0.02; done; exec {subject()} $0 $1) &"
        for form in (), ("--local-nodes", 1):
            for mode, code, words in (("abort", 3, "MPI_Abort"), ("crash", 1, "not reach MPI_Finalize")):
                run = self.start("-n", 1, *form, "--report", "report", "sh", "-c", script, mode, 3)
                self.assertEqual(run.code, code, run.err)
                self.assertRegex(run.err, f"rank 0 exited before its MPI program.*{words}")
                self.assertEqual(json.loads((self.directory / "report").read_text())["exit_code"], code)

    def test_monitors_that_are_never_all_asleep_do_not_fail_the_job(self):
        monitor = ("import os, time\nwhile True:\n"
                   "    if int(time.monotonic() * 2) % 3 == int(os.environ['PMI_RANK']): "
                   "time.sleep(0.5)")
        self.assert_succeeds(self.start("-n", 3, "--grace", 15, "sh", "-c",
                                        '"$@" > /dev/null 2>&1 &', "sh", sys.executable, "-c", monitor))

    def test_a_named_pipe_that_is_inherited_from_us_makes_no_filter(self):
        os.mkfifo(self.directory / "shots")
        job = f"{SLUICE} run -n 1 sh -c 'sleep 1000 > /dev/null 2>&1 &'"
        self.assert_succeeds(self.start_command("sh", "-c", f": > shots & exec {job} 3< shots"))

    def test_a_signal_that_kills_the_filter_we_wait_for_is_no_success(self):
        for number, form in ((signal.SIGTERM, ()), (signal.SIGUSR1, ("--local-nodes", 1))):
            report = self.directory / f"report{number}"
            run = self.start("-n", 1, *form, "--grace", 600, "--report", report, "bash", "-c",
                             "echo line > >(sleep 1000; cat)")
            wait_until(report.exists, "the job's end")
            time.sleep(1)
            os.killpg(run.pid, number)
            self.assertEqual(run.code, 128 + number)
            self.assertIn("had killed a filter", run.err)
            self.assertEqual(json.loads(report.read_text())["exit_code"], 128 + number)

    def start_with_a_stuck_filter(self):
        """Returns the run and the filter's id, once the launcher waits for it."""
        script = ("exec > >(echo $BASHPID > filter; exec sleep 1000); "
                  f"until [ -s filter ]; do :; done; exec {subject()} sum")
        run = self.start("-n", 1, "--grace", 600, "--report", "report", "bash", "-c", script)
        wait_until(lambda: (self.directory / "report").exists()
                   and "sleep" in self.processes().values(), "the job's end")
        time.sleep(1)
        return run, int((self.directory / "filter").read_text())

    def test_a_hangup_or_ctrl_c_that_the_filter_dies_of_first_is_no_success(self):
        self.addCleanup(signal.signal, signal.SIGHUP, signal.signal(signal.SIGHUP, signal.SIG_DFL))
        for number in (signal.SIGHUP, signal.SIGINT):
            run, _ = self.start_with_a_stuck_filter()
            os.kill(run.pid, signal.SIGSTOP)
            os.killpg(run.pid, number)
            wait_until(lambda: "sleep" not in self.processes().values(), "the filter to end")
            time.sleep(0.5)
            os.kill(run.pid, signal.SIGCONT)
            self.assertGreater(run.code, 0)
            self.assertRegex(run.err, "had killed a filter|output may be lost")
            for name in "report", "filter":
                (self.directory / name).unlink()

    def test_a_filter_that_is_killed_alone_is_no_success(self):
        run, stuck = self.start_with_a_stuck_filter()
        os.kill(stuck, signal.SIGKILL)
        self.assertGreater(run.code, 0)

    def test_a_signal_that_kills_the_filter_of_another_descriptor_is_no_success(self):
        run = self.start("-n", 1, "bash", "-c", "exec 7> >(exec gzip > out.gz); "
                         f"until [ -e out.gz ]; do :; done; exec {subject()} checkpoint")
        run.wait_ready(1)
        os.killpg(run.pid, signal.SIGTERM)
        self.assertGreater(run.code, 0)

    @open_bug("filter-fails-unnoticed")
    def test_even_if_that_filter_starts_along_with_the_program(self):
        run = self.start("-n", 1, "bash", "-c", f"exec {subject()} checkpoint 7> >(gzip > out.gz)")
        run.wait_ready(1)
        os.killpg(run.pid, signal.SIGTERM)
        self.assertGreater(run.code, 0)

    @open_bug("filter-fails-unnoticed")
    def test_even_a_step_that_ends_soon_after_the_signal_cannot_hide_its_lost_filter(self):
        self.lose_the_filter_of_a_step_without_mpi(lives_on_for=0.3)

    def test_a_signal_that_kills_the_filter_of_a_step_without_mpi_is_no_success(self):
        self.lose_the_filter_of_a_step_without_mpi(lives_on_for=2)

    def lose_the_filter_of_a_step_without_mpi(self, lives_on_for):
        run = self.start("-n", 1, "bash", "-c", "exec > >(touch filtering; exec gzip > out.gz); "
                         "trap : USR1; echo result; touch ready; until [ -e go ]; do :; done")
        for name in "filtering", "ready":
            wait_until((self.directory / name).exists, name)
        os.killpg(run.pid, signal.SIGUSR1)
        time.sleep(lives_on_for)
        (self.directory / "go").touch()
        self.assertGreater(run.code, 0)

    def test_nor_is_it_if_that_step_is_below_a_wrapper_and_exits_at_once(self):
        step = "import signal; signal.pthread_sigmask(signal.SIG_BLOCK, [10]); open('ready', 'w'); signal.sigwait([10])"
        run = self.start("-n", 1, "bash", "-c", 'trap : USR1; "$@" > >(exec gzip > out.gz); exit 0', "bash",
                         sys.executable, "-c", step)
        wait_until((self.directory / "ready").exists, "the step")
        time.sleep(2)
        os.killpg(run.pid, signal.SIGUSR1)
        self.assertEqual(run.code, 128 + signal.SIGUSR1, run.err)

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

    @unittest.skipUnless(KERNEL_TELLS_ENDS, "it needs Linux 6.15")
    def test_nor_is_a_script_that_fails_with_code_1(self):
        run = self.start_behind("cat | gzip > /dev/full")
        self.assertEqual(run.code, 1, run.err)
        self.assertIn("gzip (process", run.err)

    def test_but_a_script_may_store_its_input_and_then_find_no_match(self):
        self.assert_succeeds(self.start_behind("cat | grep error"),
                             self.start_behind("tee log; grep error log; exit $?"))

    def test_an_encoder_that_fails_with_code_1_is_no_success(self):
        self.assertGreater(self.start_behind("exec base64 > /dev/full").code, 0)

    @open_bug("filter-fails-unnoticed")
    def test_an_unknown_program_that_fails_with_code_1_is_no_success(self):
        shutil.copy(shutil.which("base64"), self.directory / "encoder")
        self.assertGreater(self.start_behind("exec ./encoder > /dev/full").code, 0)

    def start_collecting(self, script):
        """The wrapper collects the filter, which has been at work since before the program."""
        script = script.replace("PROGRAM", f"{{ sleep 1; {subject()} sum; }}")
        return self.start("-n", 1, "bash", "-c", "pipe=pipe.$$; mkfifo $pipe; " + script)

    @unittest.skipUnless(KERNEL_TELLS_ENDS, "it needs Linux 6.15")
    def test_a_background_filter_that_its_shell_collects_cannot_fail_unnoticed(self):
        for run in [self.start_collecting(script) for script in (
                "gzip < $pipe > /dev/full & PROGRAM > $pipe; wait",
                "exec > >(exec gzip > /dev/full); PROGRAM; exec >&-; wait $!; true",
                "exec > >(cat | gzip > /dev/full); PROGRAM; exec >&-; wait $!; true")]:
            self.assertEqual(run.code, 1, run.err)
            self.assertIn("gzip (process", run.err)

    @unittest.skipUnless(KERNEL_TELLS_ENDS, "it needs Linux 6.15")
    def test_nor_can_it_be_killed_while_a_silent_program_runs(self):
        run = self.start("-n", 1, "bash", "-c", "exec 7> >(echo $BASHPID > filter; exec gzip > out.gz); "
                         f"sleep 1; {subject()} until stop; true")
        run.wait_ready(1)
        time.sleep(1)
        os.kill(int((self.directory / "filter").read_text()), signal.SIGKILL)
        time.sleep(5)  # more than the longest time between two looks
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 1, run.err)
        self.assertIn("SIGKILL", run.err)

    def test_but_a_wrapper_may_deal_with_its_filters_itself(self):
        runs = list(map(self.start_collecting, (
            "PROGRAM | gzip > /dev/full || true",
            "sh -c 'cat; exit 3' < $pipe & PROGRAM > $pipe; wait $! || true",
            "exec > >(gzip > /dev/full || true); PROGRAM; exec >&-; wait $!",
            "(gzip > /dev/full || true) < $pipe & PROGRAM > $pipe; wait",
            "exec > >(exec cat); PROGRAM; kill -9 $!; wait $!; true",
            "{ echo other; sleep 1; } > >(exec gzip > /dev/full); wait $!; PROGRAM")))
        self.assertEqual([run.code for run in runs], [0] * len(runs), [run.err for run in runs])

    def test_filters_and_helpers_may_end_in_other_ways(self):
        helper = ("import subprocess as s, os, time; helper = s.Popen('cat', stdin=s.PIPE); "
                  "time.sleep(1); helper.kill(); os._exit(0)")
        self.assert_succeeds(
            self.start_behind("exec grep error"),
            self.start_behind("exec grep -c error"),
            self.start_behind("cat; yes | head -n 1"),
            self.start_behind("exec cat", then="kill $filter"),
            self.start("-n", 1, sys.executable, "-c", helper),
            self.start("-n", 1, "bash", "-c", f"sleep 1000 | cat & sleep 1; {subject()} sum; "
                       "first=$(jobs -p); disown -a; kill -9 $! $first"))

    def start_with_its_end_held(self, *arguments, **streams):
        return self.start_command(SLUICE, "run", "-n", 1, *arguments, **streams, env={
            "LD_PRELOAD": str(BUILD / "tests" / "libhold_the_end.so"),
            "ASAN_OPTIONS": os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"})

    def test_a_signal_during_a_slow_report_kills_no_filter_in_silence(self):
        """The filter of `echo` is not known from the job's start."""
        for send, program in ((os.kill, subject()), (os.killpg, subject()), (os.killpg, "echo")):
            script = f"touch slow; exec {program} sum > >(sleep 1000; cat)"
            run = self.start_with_its_end_held("--report", "report", "bash", "-c", script)
            wait_until(lambda: (self.directory / "slow").exists()
                       and list(self.directory.glob("report.*.tmp")), "the report's draft")
            send(run.pid, signal.SIGTERM)
            time.sleep(1)
            (self.directory / "slow").unlink()
            self.assertGreater(run.code, 0)
            self.assertRegex(run.err, "had killed a filter|output may be lost")

    def test_a_first_sigterm_during_a_slow_report_leaves_filters_and_readers_the_grace(self):
        late_filter = "seq 9 > >(until [ -e go ]; do sleep 0.05; done; cat)"
        for number, script in ((signal.SIGTERM, "seq 20000"), (signal.SIGTERM, late_filter),
                               (signal.SIGRTMIN + signal.SIGTERM, late_filter)):
            (self.directory / "go").unlink(missing_ok=True)
            run = self.start_with_its_end_held("--grace", 600, "--report", "report", "bash", "-c",
                                               "touch slow; " + script, stdout=subprocess.PIPE)
            wait_until(lambda: (self.directory / "slow").exists()
                       and list(self.directory.glob("report.*.tmp")), "the report's draft")
            os.kill(run.pid, number)
            time.sleep(0.3)
            (self.directory / "slow").unlink()
            time.sleep(2)
            (self.directory / "go").touch()
            self.assertEqual(run.process.communicate()[0].split()[-1:], [script.split()[1].encode()])
            self.assert_succeeds(run)

    def send_sigterm_during_the_report(self, run, meanwhile=lambda: None):
        wait_until(lambda: (self.directory / "slow").exists()
                   and list(self.directory.glob("report.*.tmp")), "the report's draft")
        meanwhile()
        os.kill(run.pid, signal.SIGTERM)
        time.sleep(0.5)
        released_at = time.monotonic()
        (self.directory / "slow").unlink()
        return released_at

    def test_a_sigterm_that_meets_a_leftover_still_ends_the_wait_for_a_stalled_reader(self):
        for leftover in "sleep 1000 > /dev/null 2>&1 &", "echo > >(sleep 1000)":
            run = self.start_with_its_end_held("--grace", 1, "--report", "report", "bash", "-c",
                                               f"touch slow; seq 20000; {leftover}",
                                               stdout=subprocess.PIPE)
            self.send_sigterm_during_the_report(run)
            wait_until(lambda: run.process.poll() is not None, "the grace to run out")
            run.process.stdout.close()
            self.assertEqual(run.code, 1)
            self.assertIn("output was lost", run.err)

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

    @open_bug("adopted-strangers-are-killed")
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

    def test_sigterm_leaves_a_filter_the_grace(self):
        script = "echo line > >(until [ -e go ]; do sleep 0.05; done; cat)"
        run = self.start("-n", 1, "--grace", 600, "--report", "report", "bash", "-c", script)
        wait_until((self.directory / "report").exists, "the job's end")
        time.sleep(1)
        os.kill(run.pid, signal.SIGTERM)
        time.sleep(1)
        (self.directory / "go").touch()
        self.assert_succeeds(run)
        self.assertEqual(run.out, "line\n")

    def test_a_slow_reader_or_a_long_computation_is_waited_for_but_an_idler_is_not(self):
        """Each outlasts the 10 s for which a filter may do nothing."""
        idlers = [self.start("-n", 2, *form, "--report", f"report{len(form)}", "sh", "-c",
                             "sleep 1000 &") for form in ((), ("--local-nodes", 2))]
        busy = self.start("-n", 1, "bash", "-c", "echo x > >(until [ -e go ]; do :; done; cat)")
        # The rank's pipe, the forwarder and our pipe fill up, and the rest stays with the filter.
        held_up = self.start("-n", 1, "bash", "-c", "seq 200000 > >(tac)", stdout=subprocess.PIPE)
        for run, report in zip(idlers, ("report0", "report2")):
            self.assertEqual(run.code, 1)
            self.assertIn("sleep (process ", run.err)
            report = json.loads((self.directory / report).read_text())
            self.assertEqual(report["exit_code"], 1)
            self.assertIn("output may be lost", report["fatal_error"])
        time.sleep(2)
        (self.directory / "go").touch()
        self.assertEqual((busy.code, busy.out), (0, "x\n"))
        self.assertEqual(len(held_up.process.communicate()[0].splitlines()), 200000)
        self.assertEqual(held_up.code, 0)

    def test_a_helper_that_holds_no_output_is_killed_without_a_word(self):
        script = "sleep 1000 > /dev/null 2>&1 &"
        self.assert_succeeds(self.start("-n", 2, "--grace", 600, "sh", "-c", script))

    def test_an_interrupt_ends_the_wait_and_is_no_success(self):
        run = self.start("-n", 1, "--grace", 600, "--report", "report", "sh", "-c", "sleep 1000 &")
        wait_until((self.directory / "report").exists, "the job's end")
        os.kill(run.pid, signal.SIGINT)
        self.assert_refused(run, "output may be lost")
