"""What must hold when another launcher starts the ranks. under_mpiexec/ and under_slurm/ run it."""

import json
import os
import re
import signal
import sys
import time
import unittest
from pathlib import Path

import processes
from harness import FATAL, bad_rank_error, subject, wait_until, with_nothing_inherited
from job_test import BUILD, SANITIZED

LIBRARY = {"LD_LIBRARY_PATH": str(BUILD / "lib")}


class Hosted:
    """A test class adds launch(hosts, ...), which starts rank i on the pretend host hosts[i]."""

    def tearDown(self):
        """After a failure, an agent may learn of the end from its launcher's exit, and so outlive
        it by a moment. After a success it may not."""
        has_failed = any(run.process.poll() for run in self.runs)
        deadline = time.monotonic() + (5 if has_failed else 0)
        helpers = {"sluice-agent", "sluice-fuse", "sluice-witness"}
        while helpers & set(self.processes().values()) and time.monotonic() < deadline:
            time.sleep(0.05)
        super().tearDown()

    def job(self, hosts, *arguments, options=(), **variables):
        return self.launch(hosts, *options, subject(), *arguments, env={**LIBRARY, **variables})

    def report(self):
        return json.loads((self.directory / "report.json").read_text())

    def agents(self):
        """{the world rank that started it: pid}"""
        return {int(processes.environment(pid)["PMI_RANK"]): pid
                for pid, name in self.processes().items() if name == "sluice-agent"}

    def assert_one_line(self, run, *words):
        """The launcher adds lines of its own."""
        self.assertNotEqual(run.code, 0)
        lines = [line for line in run.err.splitlines() if line.startswith("sluice: ")]
        self.assertEqual(len(lines), 1, run.err)
        for word in words:
            self.assertIn(word, lines[0])
        wait_until(lambda: not self.processes(), "the launcher to kill the job")


class Running(Hosted):
    def test_any_placement_gives_the_same_bits(self):
        reference = self.start("-n", 7, subject(), "place")
        self.assert_succeeds(reference)
        for hosts in ("aaaaaaa", "aaabbcc", "abcabca", "abbbbcc", "abbabba"):
            with self.subTest(hosts):
                run = self.job(hosts, "place")
                self.assert_succeeds(run)
                self.assertEqual(self.processes(), {})
                self.assertEqual(run.lines("place "),
                                 [f"place {rank} {hosts.index(h)}" for rank, h in enumerate(hosts)])
                self.assertEqual(run.lines("bits "), reference.lines("bits "))

    def test_a_checkpoint_after_sigterm_to_every_rank_and_agent(self):
        run = self.job("abab", "checkpoint")
        ranks = [pid for pid, _ in run.wait_ready(4).values()]
        processes.send_signal([*self.agents().values(), *ranks], signal.SIGTERM)
        self.assertEqual(run.code, 143, run.err)
        self.assertNotIn(FATAL, run.err)
        self.assertEqual(len(run.lines("checkpoint ")), 4)

    def test_a_checkpoint_at_the_time_limit_gives_124(self):
        run = self.job("abab", "checkpoint", SLUICE_TIME_LIMIT="5", SLUICE_GRACE="60",
                       SLUICE_REPORT="report.json")
        self.assert_one_line(run, "time-limit")
        self.assertEqual((run.code, self.report()["exit_code"]), (124, 124))
        self.assertEqual(len(run.lines("checkpoint ")), 4)

    def test_the_time_limit_ends_ranks_that_do_not_heed_it(self):
        for way in "--default-signal=TERM", "--block-signal=TERM":
            run = self.job("aa", "until", "never", options=("env", way),
                           SLUICE_TIME_LIMIT="1", SLUICE_GRACE="1")
            self.assert_one_line(run, "time-limit")

    def test_small_messages_go_on_lanes(self):
        self.assert_succeeds(self.job("ab", "barriers", SLUICE_REPORT="report.json"))
        self.assertGreater(self.report()["lane_packets"], 0)

    def test_large_messages_go_from_rank_to_rank(self):
        """The program counts all its sockets, so there must be no lanes among them."""
        run = self.job("abcabc", "large", SLUICE_REPORT="report.json", SLUICE_LANES="off")
        run.process.wait(180)
        self.assert_succeeds(run)
        rounds = int(run.lines("rounds ")[0].split()[1])
        self.assertLess(rounds, 100)
        if self.report()["bulk_connections_lost"] == 0:
            self.assertEqual(rounds, 2)
        else:
            self.assertTrue(run.lines("stalled "), "a connection was lost without a stall")
        carried = self.report()["bulk_bytes"]
        self.assertEqual(carried["agent"] + carried["tcp"], rounds * 6 * (2 << 20))
        self.assertGreaterEqual(carried["tcp"], 6 * (2 << 20))

    def test_ranks_do_not_run_alone_below_a_wrapper_that_passes_nothing_on(self):
        for command in (with_nothing_inherited(subject(), "sum"),
                        ["env", "-i", f"LD_LIBRARY_PATH={BUILD}/lib", subject(), "sum"]):
            run = self.launch("ab", *command, env=LIBRARY)
            self.assertNotEqual(run.code, 0)
            self.assertIn("cleared the environment", run.err)
            self.assertEqual(run.lines("rank "), [])
            wait_until(lambda: not self.processes(), "the job to end")

    def test_one_rank(self):
        self.assert_sums([self.job("a", "sum")], 1)

    def test_options_come_from_the_environment_and_the_report_is_there_at_the_end(self):
        self.assert_succeeds(
            self.job("abcabc", "overflow", SLUICE_POOL="64K", SLUICE_REPORT="report.json"))
        report = self.report()
        self.assertEqual([report[key] for key in ("ranks", "nodes", "pool_bytes", "finalized")],
                         [6, 3, 65536, True])
        self.assertGreater(report["recoveries"], 0)
        self.assertEqual(report["busiest_collectors"][0]["rank"], 0)
        self.assertGreaterEqual(report["bytes_delivered"], 5 * 50 * 8000)

    def test_exit_code_after_finalize_is_the_launchers_to_report(self):
        run = self.job("abab", "return", 5)
        self.assertEqual(run.code, 5)
        self.assertNotIn("sluice:", run.err)

    def test_a_bad_option_is_named_once(self):
        self.assert_one_line(self.job("abab", "sum", SLUICE_POOL="lots"), "pool", "lots")
        self.assert_one_line(self.job("abab", "sum", SLUICE_REPORT="/no/such/r.json"), "/no/such")

    def test_a_report_is_not_written_to_a_descriptor_of_the_agents(self):
        for path in "/dev/fd/4", "/dev/fd/6":
            self.assert_one_line(self.job("abab", "sum", SLUICE_REPORT=path), path, "another launcher")

    def test_a_bad_option_is_named_by_machine_0_however_late_or_else_by_another(self):
        for rank_0_does, named in ("sleep 4; SLUICE_POOL=lots", "lots"), ("SLUICE_POOL=1M", "many"):
            script = (f"if [ ${{PMI_RANK:-$PMIX_RANK}} = 0 ]; then {rank_0_does}; fi; "
                      f"exec {subject()} sum")
            run = self.launch("abab", "sh", "-c", script, env={**LIBRARY, "SLUICE_POOL": "many"})
            self.assert_one_line(run, "pool", named)

    def test_a_rank_that_never_arrives_ends_the_start(self):
        script = f'[ $PMI_RANK = 3 ] && kill -STOP $$; exec {subject()} sum'
        run = self.launch("abab", "sh", "-c", script, env={**LIBRARY, "SLUICE_JOIN_TIMEOUT": "1"})
        self.assert_one_line(run, "not every rank called MPI_Init")

    def test_each_machine_has_one_agent_that_shows_nothing_to_others(self):
        run = self.job("abcabc", "until", "stop")
        run.wait_ready(6)
        agents = self.agents()
        self.assertEqual(sorted(agents), [0, 1, 2])
        for pid in agents.values():
            self.assertEqual(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:], ["agent", ""])
            files = {os.readlink(fd): fd for fd in Path(f"/proc/{pid}/fd").iterdir()}
            self.assertEqual(files["/memfd:sluice (deleted)"].stat().st_mode & 0o077, 0)
            for row in Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:]:
                if f"socket:[{row.split()[9]}]" in files:
                    self.assertRegex(row.split()[1], "^0100007F:", "not on loopback")
        (self.directory / "stop").touch()
        self.assert_sums([run], 6)

    def test_a_death_is_announced_once_with_the_world_rank(self):
        for mode, cause in ((["crash"], "rank 4 ended before MPI_Finalize"),
                            (["quit"], "rank 4 ended before MPI_Finalize"),
                            (["abort", 7], "rank 4 called MPI_Abort with code 7")):
            for hosts in ("aaaaa", "abcab"):
                with self.subTest(mode=mode, hosts=hosts):
                    self.assert_fatal(self.job(hosts, *mode, SLUICE_REPORT="report.json"), cause)
                    self.assertIn(cause, self.report()["fatal_error"])
                    (self.directory / "report.json").unlink()

    def test_an_error_in_every_rank_is_told_once_by_each_machine(self):
        for hosts in ("aaaaaaaa", "aaaabbbb"):
            with self.subTest(hosts):
                run = self.job(hosts, "all-misuse", 2)
                self.assert_fatal(run, "MPI_ERR_RANK")
                self.assertEqual([run.err.count(bad_rank_error(kind)) for kind in (0, 1)],
                                 [len(set(hosts))] * 2, run.err)
                wait_until(lambda: not self.processes(), "the job to end")

    def test_an_abort_in_every_rank_is_announced_once(self):
        for hosts in ("a", "aaaa", "abab"):
            with self.subTest(hosts):
                self.assert_one_line(self.job(hosts, "all-abort", 7), "called MPI_Abort with code 7")

    def test_an_abort_in_every_rank_is_announced_although_the_agent_is_late(self):
        """Slurm with cgroups kills the agent when the last rank has exited, and so do we."""
        run = self.job("aaa", "all-abort", 7, "go")
        run.wait_ready(3)
        agents = self.agents().values()
        processes.send_signal(agents, signal.SIGSTOP)
        (self.directory / "go").touch()
        wait_until(lambda: "subject" not in self.processes().values(), "the ranks to exit")
        processes.send_signal(agents, signal.SIGKILL)
        self.assert_one_line(run, "called MPI_Abort with code 7")

    def test_survivors_get_their_errors_and_their_grace(self):
        run = self.job("abab", "survive", self.directory, options=self.SPARE_SURVIVORS)
        os.kill(run.wait_ready(4)[1][0], signal.SIGKILL)
        self.assert_fatal(run, "rank 1 ended")
        for rank in self.SPARED:
            self.assertTrue((self.directory / f"survived.{rank}").exists(), rank)

    def test_survivors_that_print_nothing_get_their_grace_on_every_host(self):
        run = self.job("abab", "survive", self.directory, options=self.SPARE_SURVIVORS,
                       SURVIVE_QUIETLY="1")
        victim = run.wait_ready(4)[1][0]
        time.sleep(0.5)  # mpiexec looks for dead ranks just after it has passed a line on
        os.kill(victim, signal.SIGKILL)
        self.assert_fatal(run, "rank 1 ended")
        for rank in (0, 2, 3):
            self.assertTrue((self.directory / f"survived.{rank}").exists(), rank)

    def test_survivors_whose_output_goes_to_files_get_their_grace_on_every_host(self):
        for name, redirection in (("out", ""), ("both", "2>&1")):
            with self.subTest(name):
                folder = self.directory / name
                folder.mkdir()
                script = f"exec {subject()} survive {folder} > {folder}/log.$PMI_RANK {redirection}"
                run = self.launch("abab", *self.SPARE_SURVIVORS, "sh", "-c", script, env=LIBRARY)

                def logs():
                    return "".join(log.read_text() for log in sorted(folder.glob("log.*")))

                wait_until(lambda: logs().count("ready ") == 4, "the ranks")
                time.sleep(0.5)  # mpiexec looks for dead ranks just after it has answered one
                os.kill(int(re.search(r"ready 1 (\d+)", logs())[1]), signal.SIGKILL)
                self.assertGreater(run.code, 0)
                self.assertEqual((run.err + logs()).count(FATAL + "rank 1 ended"), 1)
                self.assertEqual(sorted(path.suffix for path in folder.glob("survived.*")),
                                 [".0", ".2", ".3"])

    def test_the_only_agent_dies(self):
        run = self.job("aaa", "survive", self.directory)
        run.wait_ready(3)
        os.kill(self.agents()[0], signal.SIGKILL)
        self.assert_fatal(run, "the agent of machine 0 has died")
        self.assertEqual(len(run.lines("survivor ")), 3)


class Silence(Hosted):
    """Each takes the 10 s that tell a pause from a death."""

    def check(self, victim, number, cause):
        run = self.job("abcabc", "survive", self.directory, SLUICE_GRACE="3")
        ranks = run.wait_ready(6)
        kind, index = victim
        os.kill(self.agents()[index] if kind == "agent" else ranks[index][0], number)
        began = time.monotonic()
        survivors = 6 if kind == "agent" else 5
        wait_until(lambda: len(run.lines("survivor ")) == survivors, "every survivor's error")
        self.assertLess(time.monotonic() - began, 30)
        self.assert_fatal(run, cause)

    def test_rank_stops(self):
        self.check(("rank", 1), signal.SIGSTOP, "rank 1 has been stopped")

    def test_first_agent_dies(self):
        self.check(("agent", 0), signal.SIGKILL, FATAL + "machine 0 ")

    def test_other_agent_stops(self):
        self.check(("agent", 2), signal.SIGSTOP, FATAL + "machine 2 ")

    def test_the_report_gives_the_cause_though_the_first_agent_has_died(self):
        run = self.job("abab", "until", "never", SLUICE_REPORT="report.json")
        run.wait_ready(4)
        os.kill(self.agents()[0], signal.SIGKILL)
        self.assert_fatal(run, FATAL + "machine 0 ")
        self.assertIn("machine 0 ", self.report()["fatal_error"])

    def test_the_cause_is_told_though_the_deputy_is_lost_too(self):
        for hosts, number, how in (("abab", signal.SIGKILL, "has died"), ("abc", signal.SIGSTOP, "has been silent")):
            with self.subTest(how):
                run = self.job(hosts, "until", "never")
                run.wait_ready(len(hosts))
                agents = self.agents()
                processes.send_signal([agents[0], agents[max(agents)]], number)
                self.assert_fatal(run, "the agent of machine 0 " + how)
                wait_until(lambda: not self.processes(), "the job to end")

    def test_a_stopped_agent_ends_though_its_rank_is_killed_before_giving_it_up(self):
        run = self.job("abc", "until", "never")
        rank = run.wait_ready(3)[2][0]
        agents = self.agents()
        processes.send_signal([agents[0], agents[2], rank], signal.SIGSTOP)
        wait_until(lambda: FATAL in run.err, "the verdict")
        processes.send_signal([rank], signal.SIGKILL)  # as the launcher may
        wait_until(lambda: not self.processes(), "the job to end")
        self.assert_fatal(run, "the agent of machine 0 has been silent")

    def test_short_pause_of_an_agent_is_only_delay(self):
        run = self.job("abab", "until", "stop")
        run.wait_ready(4)
        agent = self.agents()[1]
        os.kill(agent, signal.SIGSTOP)
        time.sleep(9.5)
        os.kill(agent, signal.SIGCONT)
        (self.directory / "stop").touch()
        self.assert_sums([run], 4)


class Starting(Hosted):
    """Processes that stop or end before they have a heartbeat, while others wait in MPI_Init."""

    def check(self, run, cause):
        began = time.monotonic()
        self.assert_one_line(run, cause)
        self.assertLess(time.monotonic() - began, 30)

    def start_with_a_late_rank(self, wrapper=""):
        """Rank 1 waits for the file `go`. Returns rank 0's pid too, which is alone on its host."""
        script = ("[ $PMI_RANK = 0 ] && echo $$; while [ $PMI_RANK = 1 -a ! -e go ]; "
                  f"do sleep 0.05; done; exec {wrapper} {subject()} sum")
        run = self.launch("ab", "sh", "-c", script, env=LIBRARY)
        wait_until(lambda: run.lines() and self.agents(), "rank 0 to start its agent")
        time.sleep(0.5)
        return run, int(run.lines()[0])

    def test_first_rank_stops_before_its_program(self):
        script = f"[ $PMI_RANK = 1 ] && kill -STOP $$; exec {subject()} sum"
        self.check(self.launch("ababab", "sh", "-c", script, env=LIBRARY), "rank 1 has been stopped")

    def test_program_stops_under_a_wrapper(self):
        script = f"[ $PMI_RANK = 3 ] && export STOP_BEFORE_INIT=1; {subject()} sum; exit $?"
        self.check(self.launch("abab", "sh", "-c", script, env=LIBRARY), "rank 3 has been stopped")

    def test_rank_stops_inside_init(self):
        run, rank = self.start_with_a_late_rank()
        os.kill(rank, signal.SIGSTOP)
        (self.directory / "go").touch()
        self.check(run, "rank 0 has been stopped")

    def test_agent_stops_while_it_waits(self):
        run, _ = self.start_with_a_late_rank()
        os.kill(self.agents()[0], signal.SIGSTOP)
        self.check(run, "the agent of machine 0 has been stopped")

    def test_stopped_agent_outside_the_launchers_reach_is_not_left_behind(self):
        run, _ = self.start_with_a_late_rank("setsid --wait")
        os.kill(self.agents()[0], signal.SIGSTOP)
        self.check(run, "the agent of machine 0 has been stopped")

    def test_rank_ends_before_its_program(self):
        """With 0, so that no launcher minds."""
        script = ("if [ $PMI_RANK = 3 ]; then while [ ! -e go ]; do sleep 0.05; done; exit; fi; "
                  f"exec {subject()} sum")
        run = self.launch("abab", "sh", "-c", script, env=LIBRARY)
        wait_until(lambda: list(self.processes().values()).count("subject") >= 3, "the other ranks")
        time.sleep(2)
        (self.directory / "go").touch()
        self.check(run, "rank 3 ended while the job was starting")

    def test_two_short_pauses_and_a_stopped_helper_are_only_delay(self):
        """Rank 1 is late by 20 s in all."""
        script = ("if [ $PMI_RANK = 1 ]; then sleep 600 & kill -STOP $!; echo $$; "
                  f"while [ ! -e go ]; do :; done; kill -KILL $!; fi; exec {subject()} sum")
        run = self.launch("aa", "sh", "-c", script, env=LIBRARY)
        late = int(wait_until(run.lines, "the late rank")[0])
        for _ in range(2):
            os.kill(late, signal.SIGSTOP)
            time.sleep(9.5)
            os.kill(late, signal.SIGCONT)
            time.sleep(0.1)
        (self.directory / "go").touch()
        self.assert_sums([run], 2)


class Arriving(Hosted):
    """Rank 1 is alone on its host, where no other rank can see what becomes of it before MPI_Init.
    These mostly wait, so each runs its jobs side by side, with and without a wrapper."""

    FORMS = ("exec PROGRAM sum", "PROGRAM sum; exit $?")

    def start_with(self, step, form, hosts="ab"):
        script = f"if [ ${{PMI_RANK:-$PMIX_RANK}} = 1 ]; then {step}; fi; {form}"
        return self.launch(hosts, *self.SPARE_SURVIVORS, "sh", "-c",
                           script.replace("PROGRAM", str(subject())), env=LIBRARY)

    def assert_all_end_in_time(self, runs, cause):
        processes.wait_until(lambda: all(run.process.poll() is not None for run in runs), 30, "the ends")
        for run in runs:
            self.assert_one_line(run, cause)

    def test_a_slow_rank_is_waited_for(self):
        runs = [self.start_with(step, form) for form in self.FORMS
                for step in ("export SLEEP_BEFORE_INIT=65", "sleep 65")]
        for run in runs:
            run.process.wait(180)
            self.assert_sums([run], 2)

    def test_no_living_task_is_taken_for_ended(self):
        """A new title overwrites the environment that /proc shows, which hides a PMIx launcher."""
        runs = [self.start_with("export SLEEP_BEFORE_INIT=14", form, "aa") for form in (
            "exec PROGRAM in-a-thread sum",
            "exec perl -e '$0 = q(job); exit(system(q(PROGRAM), q(sum)) >> 8)'")]
        for run in runs:
            self.assert_sums([run], 2)

    def test_a_program_that_has_become_another_may_return_any_code(self):
        run = self.start_with(":", "exec PROGRAM exec PROGRAM return 5", "a")
        self.assertEqual(run.code, 5)
        wait_until(lambda: not self.processes(), "the sentinels to end")
        self.assertNotIn("sluice:", run.err)

    def test_a_sentinel_that_misses_an_execv_sees_no_failed_start(self):
        until = "until [ -e {} ]; do sleep 0.02; done".format
        run = self.start_with("exec PROGRAM stop-and-exec PROGRAM return 5",
                              f"{until('go')}; exec PROGRAM system-at-the-end '{until('saved')}'", "aa")

        def stopped():
            return [pid for pid in self.processes() if processes.status(pid).get("State", " ")[0] == "T"]

        program, = wait_until(stopped, "rank 1")
        sentinel = wait_until(lambda: [pid for pid, name in self.processes().items()
                                       if name == "sluice-sentinel"], "its sentinel")
        processes.send_signal(sentinel, signal.SIGSTOP)
        processes.send_signal([program], signal.SIGCONT)
        (self.directory / "go").touch()
        wait_until(lambda: not program.is_still_its_own(), "rank 1 to end")
        processes.send_signal(sentinel, signal.SIGCONT)
        time.sleep(2)
        (self.directory / "saved").touch()
        self.assertEqual(run.code, 5)
        self.assertNotIn("sluice:", run.err)
        wait_until(lambda: not self.processes(), "the sentinels to end")

    def test_a_stopped_rank_ends_the_job(self):
        runs = [self.start_with("export STOP_BEFORE_INIT=1", form) for form in self.FORMS]
        self.assert_all_end_in_time(runs, "rank 1 has been stopped")

    def test_a_failure_before_mpi_init_leaves_no_earlier_report_of_success(self):
        report = self.directory / "report.json"
        report.write_text('{"exit_code": 0}')
        script = f"[ ${{PMI_RANK:-$PMIX_RANK}} = 0 ] && export STOP_BEFORE_INIT=1; exec {subject()} sum"
        run = self.launch("ab", "sh", "-c", script, env={**LIBRARY, "SLUICE_REPORT": report.name})
        self.assert_all_end_in_time([run], "rank 0 has been stopped")
        self.assertFalse(report.exists())

    def test_a_wrapper_that_outlives_a_failure_before_mpi_init_leaves_no_earlier_report(self):
        report = self.directory / "report.json"
        report.write_text('{"exit_code": 0}')
        run = self.launch("a", "sh", "-c", f"{subject()} tool 1; sleep 2; exit 1",
                          env={**LIBRARY, "SLUICE_REPORT": report.name})
        self.assertNotEqual(run.code, 0)
        self.assertFalse(report.exists())

    def test_a_tool_that_fails_beside_the_job_leaves_its_report(self):
        for hosts in "a", "aab":
            script = "PROGRAM tool 3; PROGRAM sum; PROGRAM tool 3; sleep 0.5"
            run = self.launch(hosts, "sh", "-c", script.replace("PROGRAM", str(subject())),
                              env={**LIBRARY, "SLUICE_REPORT": hosts})
            self.assert_sums([run], len(hosts))
            self.assertIs(json.loads((self.directory / hosts).read_text())["finalized"], True)

    def test_tools_that_have_the_library_may_fail(self):
        self.assert_sums([self.start_with("PROGRAM tool 3", "PROGRAM sum; PROGRAM tool 3; true")], 2)
        self.assert_succeeds(self.start_with(":", "exec PROGRAM tool 0"))
        wait_until(lambda: not self.processes(), "the sentinels to end")


class ArrivingByPmi(Arriving):
    def test_a_rank_that_ends_before_its_neighbour_looks_ends_the_job(self):
        runs = [self.start_with("exit 0", "sleep 1; " + form, "abab") for form in self.FORMS]
        self.assert_all_end_in_time(runs, "ended while the job was starting")


class Ending(Hosted):
    """What the launcher learns of the job's end, and ranks that are lost or slow in MPI_Finalize."""

    def wrapped(self, hosts, script, **variables):
        return self.launch(hosts, "sh", "-c", script.replace("PROGRAM", subject()),
                           env={**LIBRARY, "SLUICE_GRACE": "2", **variables})

    def assert_fails(self, run):
        self.assertNotEqual(run.code, 0, run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_a_wrapper_cannot_hide_a_failure(self):
        for hosts, script in (("aa", "PROGRAM abort 7 | cat"), ("ab", "PROGRAM abort 7 | cat"),
                              ("a", "PROGRAM abort 7; true"), ("abab", "PROGRAM crash; true"),
                              ("ab", "PROGRAM quit > /dev/null 2>&1; true")):
            with self.subTest(hosts=hosts, script=script):
                self.assert_fails(self.wrapped(hosts, script))

    def test_a_wrapper_runs_its_last_commands_after_a_failure(self):
        for name, last in (("honest", "exit $code"), ("silent", "true")):
            with self.subTest(name):
                run = self.wrapped("a", f"PROGRAM abort 7; code=$?; sleep 0.2; touch {name}; {last}",
                                   SLUICE_GRACE="8")
                self.assert_fails(run)
                self.assertTrue((self.directory / name).exists())
                if name == "honest":
                    self.assertEqual(run.code, 7)

    def test_a_wrapper_cannot_hide_that_a_program_has_printed_to_a_dead_filter(self):
        """It handles signals, so SIGPIPE spares it. The last rank alone loses its filter."""
        for hosts in "a", "ab":
            with self.subTest(hosts):
                run = self.wrapped(hosts, "PROGRAM print-to-nobody | cat; true")
                self.assert_fails(run)
                self.assertIn("output has no reader", run.err)

    def test_a_wrapped_job_can_succeed(self):
        self.assert_sums([self.wrapped("abab", "PROGRAM sum | sort")], 4)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_ranks_that_exit_with_0_cannot_hide_a_failure(self):
        for mode in ("shrug", "unfinalized", "vanish"):
            with self.subTest(mode):
                self.assert_fails(self.job("aab", mode))
        self.assert_succeeds(self.job("aab", "at-exit"))

    def test_nor_can_those_that_call_quick_exit(self):
        self.assert_fails(self.job("aab", "quick-exit"))
        self.assert_succeeds(self.job("aab", "at-quick-exit"))

    def in_python(self, ending):
        """It loads MPI by dlopen."""
        script = ("import ctypes, os, sys; mpi = ctypes.CDLL('libmpich.so.12'); "
                  f"mpi.MPI_Init(None, None); {ending}")
        return self.launch("a", sys.executable, "-c", script, env=LIBRARY)

    @unittest.skipIf(SANITIZED, "Python has no sanitizer")
    def test_nor_can_those_that_have_loaded_mpi_late(self):
        for ending in ("os._exit(0)", "sys.exit(0)"):
            with self.subTest(ending):
                self.assert_fails(self.in_python(ending))

    @unittest.skipIf(SANITIZED, "Python has no sanitizer")
    def test_nor_can_those_that_leave_through_a_late_plugin(self):
        for way in "by_posix_exit", "by_c_exit", "by_quick_exit":
            with self.subTest(way):
                leave = f"ctypes.CDLL('{BUILD}/tests/liblate_exit.so').{way}()"
                self.assert_fails(self.in_python(leave))
                self.assert_succeeds(self.in_python(f"mpi.MPI_Finalize(); {leave}"))

    @unittest.skipIf(SANITIZED, "Python has no sanitizer")
    def test_but_they_may_finalize_last_and_their_children_may_leave_at_once(self):
        for ending in ("ctypes.CDLL(None).on_exit(mpi.MPI_Finalize, None)",
                       "os.fork() or os._exit(0); code = os.wait()[1]; mpi.MPI_Finalize(); os._exit(code > 0)"):
            with self.subTest(ending):
                self.assert_succeeds(self.in_python(ending))

    def test_no_rank_leaves_finalize_before_the_report_is_written(self):
        """Opening a FIFO waits for its reader."""
        os.mkfifo(self.directory / "report.json")
        (self.directory / "go").touch()
        run = self.job("abc", "finalize", SLUICE_REPORT="report.json")
        run.wait_ready(3)
        time.sleep(2)
        self.assertEqual(run.lines("finalized "), [])
        self.assertIs(self.report()["finalized"], True)
        self.assert_succeeds(run)

    def test_a_report_that_cannot_be_written_fails_the_job(self):
        (self.directory / "folder").mkdir()
        run = self.job("ab", "finalize", SLUICE_REPORT="folder/report.json")
        run.wait_ready(2)
        (self.directory / "folder").rmdir()
        (self.directory / "go").touch()
        self.assert_one_line(run, FATAL, "folder/report.json")
        self.assertNotIn(" well", run.out)

    def signal_in_finalize(self, script, number):
        """Rank 1 gets the signal there, and then rank 0 makes the call too."""
        run = self.wrapped("ab", script)
        victim = run.wait_ready(2)[1][0]
        time.sleep(0.5)
        os.kill(victim, number)
        (self.directory / "go").touch()
        return run, victim

    def check_stop_in_finalize(self, script):
        run, _ = self.signal_in_finalize(script, signal.SIGSTOP)
        processes.wait_until(lambda: run.lines("finalized 0 badly"), 30, "rank 0's error")
        self.assert_one_line(run, "rank 1 has been stopped")

    def test_rank_stops_in_finalize(self):
        self.check_stop_in_finalize("exec PROGRAM finalize")

    def test_wrapped_rank_stops_in_finalize(self):
        self.check_stop_in_finalize("PROGRAM finalize; true")

    def test_rank_is_killed_in_finalize(self):
        for script in ("exec PROGRAM finalize", "PROGRAM finalize; true"):
            with self.subTest(script):
                (self.directory / "go").unlink(missing_ok=True)
                self.assert_fails(self.signal_in_finalize(script, signal.SIGKILL)[0])

    def test_rank_is_killed_in_finalize_after_all_have_called_it(self):
        run, victim = self.signal_in_finalize("PROGRAM finalize; true", signal.SIGSTOP)
        time.sleep(2)
        os.kill(victim, signal.SIGKILL)
        self.assert_one_line(run, "rank 1 ended")

    def test_short_pause_in_finalize_is_only_delay(self):
        run, victim = self.signal_in_finalize("PROGRAM finalize; exit $?", signal.SIGSTOP)
        time.sleep(5)
        os.kill(victim, signal.SIGCONT)
        self.assert_succeeds(run)


class EndingWithGrace(Ending):
    """For launchers that leave the survivors alone."""

    def test_wrapped_survivors_get_their_grace_and_their_filters_finish(self):
        run = self.wrapped("abb", "PROGRAM survive . | tee -a ready | sort > log.$PMI_RANK",
                           SLUICE_GRACE="5")
        ready = self.directory / "ready"
        wait_until(lambda: ready.exists() and ready.read_text().count("ready ") == 3, "the ranks")
        os.kill(int(re.search(r"ready 0 (\d+)", ready.read_text())[1]), signal.SIGKILL)
        self.assert_one_line(run, "rank 0 ended")
        for rank in (1, 2):
            self.assertTrue((self.directory / f"survived.{rank}").exists(), rank)
            self.assertIn("survivor", (self.directory / f"log.{rank}").read_text())


class Reruns(Hosted):
    """A job that is given again starts only when the ranks of the earlier one are dead."""

    def tearDown(self):
        self.kill_what_is_left()
        super().tearDown()

    def wrapped_job(self, until="never", **variables):
        return self.launch("ab", "sh", "-c", '"$0" until "$1"; exit $?', subject(), until,
                           env={**LIBRARY, **variables})

    def assert_rerun_outwaits(self, old):
        new = self.wrapped_job()
        processes.wait_until(lambda: new.out or new.process.poll(), 120, "the rerun")
        new.wait_ready(2)
        self.assertEqual([pid for pid in old if pid.is_still_its_own()], [], "both jobs can write")
        (self.directory / "never").touch()
        self.assertEqual(new.code, 0, new.err)

    def freeze_and_rerun(self, **variables):
        """Meanwhile a sound job outlives the term of its own lease."""
        ranks = [pid for pid, _ in self.wrapped_job(**variables).wait_ready(2).values()]
        wrappers = [processes.Pid(processes.status(rank)["PPid"]) for rank in ranks]
        time.sleep(1)  # for the pulses to begin
        processes.send_signal(self.processes(), signal.SIGSTOP)
        sound = self.wrapped_job("stop")
        sound.wait_ready(2)
        self.assert_rerun_outwaits([*ranks, *wrappers])
        time.sleep(3)
        (self.directory / "stop").touch()
        self.assert_sums([sound], 2)

    def kill_launcher_and_rerun(self, name):
        ranks = [pid for pid, _ in self.wrapped_job(SLUICE_GRACE="1").wait_ready(2).values()]
        launcher = [pid for pid, each in self.processes().items() if name in each]
        for number in signal.SIGSTOP, signal.SIGKILL:  # so that no part of it can clean up
            processes.send_signal(launcher, number)
        self.assert_rerun_outwaits(ranks)

    def kill_everything_and_rerun(self):
        self.wrapped_job().wait_ready(2)
        wait_until(lambda: len(list(self.directory.glob(".sluice-fronts-*/*"))) == 2, "the pulses")
        processes.send_signal(self.processes(), signal.SIGSTOP)
        self.kill_what_is_left()
        (self.directory / "never").touch()
        self.assert_sums([self.wrapped_job()], 2)  # with no line about a wait
        self.assertEqual(list(self.directory.glob(".sluice-fronts-*/*")), [])
