"""The exit code, the report, a watch and a restart all follow from who asked the ranks to stop.

Each test is one cause under one launcher, with every kind of handler, wrapped and not."""

# Each test runs by itself.

import itertools
import json
import os
import signal
import time

import network
import processes
import slurm
import ssh_hosts
from harness import LaunchTest, wait_until
from job_test import SLUICE
from open_bug import open_bug

STOPPABLE = SLUICE.parents[1] / "tests/stoppable"
WRAPPER = ("sh", "-c", '"$@"; exit $?', "sh")
PROGRAMS = [(*wrapper, STOPPABLE, handler)
            for wrapper, handler in itertools.product([(), WRAPPER], ["saves", "quits", "dies"])]
SAVES = PROGRAMS[0]
RESTART = ("--restarts", 1, "--spares", 1)
OWN_CODES = {"saves": {143}, "quits": {1}, "dies": {143}}


class Table:
    """A launcher's class gives launch(), which starts two machines and perhaps a spare."""

    watch = None

    def each_job(self, *options, programs=PROGRAMS):
        for program in programs:
            print(options, program)
            runs = self.launch("-n", 2, "--report", "report", "--grace", 8, *options, *program)
            self.await_ranks(runs)
            self.watch = self.start_command(*self.network.on(0), SLUICE, "status", "--watch")
            wait_until(lambda: self.watch.out, "the watch to begin")
            yield runs, program
            wait_until(lambda: not self.processes(), "the job to leave")

    def await_ranks(self, runs):
        wait_until(lambda: sum(len(run.lines("ready")) for run in runs) == 2, "the ranks")

    def assert_ending(self, runs, codes, attempts=1, lost=()):
        code, said = runs[0].code, runs[0].err
        wait_until(lambda: all(run.process.poll() is not None for run in runs), "every machine")
        self.assertIn(code, codes, said)
        report = self.report()
        self.assertEqual((report["exit_code"], self.watch.code, report["attempts"]),
                         (code, code, attempts), said)
        self.assertEqual(report["fatal_error"] is None, code == 0)
        if lost is not None:
            self.assertEqual([each["machine"] for each in report["lost_machines"]], list(lost))
        finished = sum(len(run.lines("finished")) for run in runs)
        self.assertEqual(finished, 2 if attempts > 1 else 0, said)

    def assert_saved(self, runs, program=SAVES):
        if "saves" in program:
            self.assertEqual(sum(len(run.lines("saved")) for run in runs), 2)
            self.assertNotIn("job-fatal", runs[0].err)

    def signal_hosts(self, hosts, numbers=(signal.SIGTERM,), name=None):
        """No process can act before all have the signal."""
        frozen = set().union(*map(self.freeze, hosts))
        names = self.processes()
        for number in numbers:
            processes.send_signal([pid for pid in frozen - {self.watch and self.watch.pid}
                                   if name in (None, names.get(pid))], number)
        processes.send_signal(frozen, signal.SIGCONT)

    def terminate(self, runs):
        for number in signal.SIGSTOP, signal.SIGTERM, signal.SIGCONT:
            processes.send_signal([run.pid for run in runs], number)

    def check_users_sigterm(self, options=RESTART, programs=PROGRAMS):
        for runs, program in self.each_job(*options, programs=programs):
            self.terminate(runs)
            self.assert_ending(runs, OWN_CODES[program[-1]])
            self.assert_saved(runs, program)

    def check_shutdown_without_restarts(self):
        for runs, _ in self.each_job():
            self.signal_hosts([1])
            self.assert_ending(runs, {75}, lost=[1])
            self.assertNotEqual(runs[-1].code, 0)

    def check_sigterm_to_an_agent(self):
        for runs, _ in self.each_job(*RESTART):
            self.signal_hosts([1], name="sluice-agent")
            self.assert_ending(runs, {0}, attempts=2, lost=None)

    def check_time_limit(self):
        for runs, _ in self.each_job(*RESTART, "--time-limit", 10, programs=PROGRAMS[2:]):
            self.assert_ending(runs, {124})


class OverSsh(Table, ssh_hosts.SshTest):
    def launch(self, *arguments):
        hosts = ",".join(map(network.address, range(3 if "--spares" in arguments else 2)))
        return [self.start("--hosts", hosts, *arguments)]

    def test_the_users_sigterm_gives_143_or_the_programs_error(self):
        self.check_users_sigterm()

    def test_a_shutdown_gives_75(self):
        self.check_shutdown_without_restarts()

    def test_sigterm_to_one_agent_is_outlived(self):
        self.check_sigterm_to_an_agent()

    def test_the_time_limit_gives_124_and_no_restart(self):
        self.check_time_limit()

    def test_a_shutdown_is_outlived(self):
        for runs, _ in self.each_job(*RESTART):
            self.signal_hosts([1])
            self.assert_ending(runs, {0}, attempts=2, lost=[1])

    def test_a_shutdown_with_systemds_hangup_is_outlived(self):
        for runs, _ in self.each_job(*RESTART):
            self.signal_hosts([1], (signal.SIGTERM, signal.SIGHUP))
            self.assert_ending(runs, {0}, attempts=2, lost=[1])

    def test_sigterm_to_every_host_is_the_users(self):
        for runs, _ in self.each_job(*RESTART, programs=[SAVES]):
            self.signal_hosts([0, 1, 2])
            self.assert_ending(runs, {143})
            self.assert_saved(runs)

    def test_the_shutdown_of_the_fronts_host_is_no_success(self):
        [run] = self.launch("-n", 2, *SAVES)
        self.await_ranks([run])
        here = set(self.processes()) - {*self.processes_on(0), *self.processes_on(1)}
        processes.send_signal(here, signal.SIGTERM)
        self.assertEqual((run.code, run.lines("saved")), (143, ["saved"] * 2), run.err)
        self.assertIn("ended in good order", run.err)

    def test_the_shutdown_of_the_last_host_that_is_left_is_no_success(self):
        hosts = ",".join(map(network.address, range(2)))
        run = self.start("--hosts", hosts, "-n", 1, "--restarts", 3, "--spares", 1,
                         "env", "SLUICE_ATTEMPT=0", *SAVES)
        for host in range(2):
            wait_until(lambda host=host: len(run.lines("ready")) > host, "the attempt")
            self.signal_hosts([host])
        self.assertEqual(run.code, 75, run.err)

    def test_the_shutdown_of_an_only_host_that_has_two_names_is_no_success(self):
        names = network.address(0), network.address(100), network.address(101)
        for name in names[1:]:
            network.run(*self.network.on(0), "ip", "address", "add", f"{name}/24", "dev", "eth0")
        for hosts, options in (names[:2], ()), (names, RESTART):
            run = self.start("--hosts", ",".join(hosts), "-n", 2, *options, *SAVES)
            self.await_ranks([run])
            self.signal_hosts([0])
            self.assertEqual((run.code, run.lines("saved")), (75, ["saved"] * 2), run.err)
            wait_until(lambda: not self.processes(), "the job to leave")

    def test_a_finished_job_does_not_run_again_when_an_idle_host_shuts_down(self):
        (self.directory / "stop").touch()
        copy = "until [ -e copied ]; do sleep 0.1; done"
        script = f'"$@" && if [ $PMI_RANK = 0 ]; then {copy} & fi'
        [run] = self.launch("-n", 2, *RESTART, "sh", "-c", script, "sh", *SAVES)
        wait_until(lambda: len(run.lines("finished")) == 2, "the ranks' end")
        wait_until(lambda: not {"sluice-agent", "sluice-output"} & {*self.processes_on(1).values()},
                   "host 1 to be idle")
        time.sleep(1)
        self.signal_hosts([1])
        time.sleep(1)
        (self.directory / "copied").touch()
        self.assertEqual((run.code, len(run.lines("finished"))), (0, 2), run.err)

    @open_bug("shutdown-just-after-the-end-reruns-the-job", r"\((0, 4|75, 2)\) != |timed out")
    def test_nor_when_a_host_shuts_down_just_after_its_ranks_end(self):
        (self.directory / "stop").touch()
        [run] = self.launch("-n", 2, *RESTART, *SAVES)
        wait_until(lambda: len(run.lines("finished")) >= 2, "the ranks' end")
        wait_until(lambda: "stoppable" not in self.processes_on(1).values(), "the rank's exit")
        self.signal_hosts([1])
        self.assertEqual((run.code, len(run.lines("finished"))), (0, 2), run.err)

    def test_the_time_limit_ends_the_wait_for_a_restart(self):
        for runs, _ in self.each_job(*RESTART, "--time-limit", 15, programs=[SAVES]):
            # Or else a new keeper would prove that the ranks are dead, and there would be no wait.
            (self.ssh_home / "ssh").write_text("#!/bin/sh\nexit 255\n")
            processes.send_signal(self.freeze(1), signal.SIGKILL)
            self.assert_ending(runs, {124}, lost=[1])


class UnderJoin(Table, ssh_hosts.HostsTest):
    def start_host(self, host, *arguments):
        return self.start_node(host, 2, 7000, *arguments, host=network.address(0),
                               under=self.network.on(host))

    def launch(self, *arguments):
        return [self.start_host(host, *arguments)
                for host in range(3 if "--spares" in arguments else 2)]

    def test_the_users_sigterm_gives_143_or_the_programs_error(self):
        self.check_users_sigterm(())
        self.check_users_sigterm(RESTART, [each for each in PROGRAMS if "saves" in each])

    def test_the_users_sigterm_restarts_no_program_that_it_ends_early(self):
        early = [each for each in PROGRAMS if "saves" not in each]
        for runs, program in self.each_job(*RESTART, programs=early):
            self.terminate(runs)
            [code] = OWN_CODES[program[-1]]
            self.assertEqual([run.code for run in runs], [code, code, 143], runs[0].err)
            report = self.report()
            self.assertEqual((report["exit_code"], report["attempts"], self.watch.code),
                             (code, 1, code))

    def test_the_users_sigterm_gives_the_own_code_of_a_program_that_quits_early(self):
        self.check_users_sigterm(RESTART, [(STOPPABLE, "quits")])

    def test_the_users_sigterm_is_no_loss_of_a_machine_whose_program_dies_of_it(self):
        self.check_users_sigterm(RESTART, [(STOPPABLE, "dies")])

    def test_a_shutdown_is_no_success_on_any_machine(self):
        self.check_shutdown_without_restarts()

    def test_a_shutdown_gives_75_though_the_agent_wakes_to_find_its_rank_gone(self):
        for runs, _ in self.each_job(programs=[(*WRAPPER, STOPPABLE, "quits")]):
            frozen = self.freeze(1)
            rank = runs[1].wait_ready(1)[1][0]
            processes.send_signal(frozen, signal.SIGTERM)
            processes.send_signal([rank], signal.SIGCONT)
            wait_until(lambda rank=rank: processes.status(rank)["State"][0] == "Z", "its exit")
            time.sleep(1)  # the agent looks only at a rank whose heartbeat is late
            processes.send_signal([runs[1].pid], signal.SIGCONT)
            wait_until(lambda runs=runs: "job-fatal" in runs[0].err, "the failure")
            processes.send_signal(frozen, signal.SIGCONT)
            self.assert_ending(runs, {75}, lost=[1])

    def test_an_eviction_is_no_success_on_any_machine(self):
        for runs, _ in self.each_job():
            os.kill(runs[1].pid, signal.SIGTERM)
            self.assert_ending(runs, {75}, lost=[1])
            self.assertNotEqual(runs[1].code, 0)

    def test_an_eviction_is_outlived(self):
        for runs, _ in self.each_job(*RESTART, programs=[SAVES]):
            os.kill(runs[1].pid, signal.SIGTERM)
            runs[0].process.wait(120)
            self.assert_ending(runs, {0}, attempts=2, lost=[1])
            self.assertNotEqual(runs[1].code, 0)

    def test_ctrl_c_on_one_machine_ends_the_job(self):
        for runs, _ in self.each_job(*RESTART, programs=[SAVES]):
            os.kill(runs[1].pid, signal.SIGINT)
            self.assert_ending(runs, {130})

    def test_sigterm_to_one_agent_is_outlived(self):
        self.check_sigterm_to_an_agent()

    def test_the_time_limit_gives_124_and_no_restart(self):
        self.check_time_limit()

    def outlive_shutdown(self, program, *numbers):
        for runs, _ in self.each_job(*RESTART, programs=[program]):
            self.signal_hosts([1], numbers)
            runs[0].process.wait(120)
            self.assert_ending(runs, {0}, attempts=2, lost=[1])
            self.assertNotEqual(runs[1].code, 0)

    def test_a_shutdown_is_outlived_by_a_program_that_saves(self):
        self.outlive_shutdown(SAVES, signal.SIGTERM)

    def test_a_shutdown_is_outlived_by_a_program_that_quits(self):
        self.outlive_shutdown((STOPPABLE, "quits"), signal.SIGTERM)

    def test_a_shutdown_with_systemds_hangup_is_outlived(self):
        self.outlive_shutdown(SAVES, signal.SIGTERM, signal.SIGHUP)

    def test_sigterm_to_every_host_is_the_users(self):
        for options in (), RESTART:
            for runs, _ in self.each_job(*options, programs=[SAVES]):
                self.signal_hosts(range(len(runs)))
                self.assert_ending(runs, {143})
                self.assert_saved(runs)

    def test_a_shutdown_that_reaches_the_sweeper_last_is_outlived(self):
        runs = self.launch("-n", 2, *RESTART, STOPPABLE, "dies")
        self.await_ranks(runs)
        there = self.processes_on(1)
        sweepers = {pid for pid, name in there.items() if name == "sluice-sweeper"}
        began = time.monotonic()
        processes.send_signal(set(there) - sweepers, signal.SIGTERM)
        time.sleep(0.05)
        processes.send_signal(sweepers, signal.SIGTERM)
        if time.monotonic() - began > 0.4:
            self.kill_what_is_left()
            self.skipTest("this host stalled between the signals")
        self.assertEqual((runs[0].process.wait(120), runs[0].lines("finished")), (0, ["finished"]))

    def test_a_spare_that_was_started_early_does_not_shorten_the_time_limit(self):
        line = ("-n", 2, "--report", "report", *RESTART, "--grace", 2, "--time-limit", 70,
                "env", "SLUICE_ATTEMPT=0", *SAVES)
        spare = self.start_host(2, *line)
        time.sleep(12)
        began = time.monotonic()
        runs = [self.start_host(host, *line) for host in range(2)]
        self.await_ranks(runs)
        processes.send_signal(self.freeze(1), signal.SIGKILL)
        self.assertEqual((runs[0].process.wait(120), spare.code, self.report()["exit_code"]),
                         (124, 124, 124))
        self.assertEqual(spare.lines("saved"), ["saved"])
        saved_for = time.time() - spare.files[0].stat().st_mtime
        self.assertGreater(time.monotonic() - began - saved_for, 69)


class UnderSlurm(slurm.SlurmTest):
    def test_the_schedulers_sigterm_is_the_users_though_a_spare_is_dead(self):
        run = self.start_command("salloc", "--quiet", "-N", 2, SLUICE, "run", "-n", 1, *RESTART,
                                 "--report", "report", *SAVES)
        working = int(processes.status(run.wait_ready(1)[0][1])["PPid"])

        def spares():
            return [pid for pid, name in self.processes().items()
                    if name == "sluice-keeper" and pid != working]

        wait_until(spares, "the spare")
        processes.send_signal(spares(), signal.SIGKILL)
        network.run("scancel", "--partition=all", "--signal=TERM")
        self.assertEqual((run.code, run.lines("saved")), (143, ["saved"]), run.err)
        self.assertIn("ended in good order", run.err)
        self.assertEqual(json.loads((self.directory / "report").read_text())["lost_machines"], [])
        wait_until(lambda: not self.processes(), "the job to leave")

    def test_the_shutdown_of_the_only_node_gives_75(self):
        run = self.start_command("salloc", "--quiet", "-N", 1, SLUICE, "run", "-n", 1, *SAVES)
        keeper = processes.Pid(processes.status(run.wait_ready(1)[0][1])["PPid"])
        processes.send_signal([keeper, *processes.descendants(keeper)], signal.SIGTERM)
        self.assertEqual((run.code, run.lines("saved")), (75, ["saved"]), run.err)
        wait_until(lambda: not self.processes(), "the job to leave")


class OnOneHost(LaunchTest):
    def test_what_the_ranks_have_left_running_gets_the_grace_after_the_time_limit(self):
        run = self.start("-n", 1, "--time-limit", 3, "--grace", 60, "sh", "-c",
                         "(sleep 5; touch copied) &")
        self.assertIn(run.code, (0, 124), run.err)
        self.assertTrue((self.directory / "copied").exists())

    def test_what_outlasts_the_time_limit_and_the_grace_gives_124(self):
        run = self.start("-n", 1, "--time-limit", 3, "--grace", 1, "sh", "-c", "sleep 100 &")
        self.assertEqual(run.code, 124, run.err)

    def test_a_program_that_is_killed_below_a_wrapper_before_init_is_restarted(self):
        script = f"[ $SLUICE_ATTEMPT = 0 ] && kill -9 $$; exec {STOPPABLE} dies"
        run = self.start("-n", 1, "--restarts", 1, *WRAPPER, "sh", "-c", script)
        self.assertEqual((run.code, run.lines("finished")), (0, ["finished"]), run.err)

    def test_a_program_that_is_killed_below_a_wrapper_is_restarted_on_an_older_kernel(self):
        run = self.start_command(STOPPABLE.with_name("without_pidfds"), SLUICE, "run", "-n", 1,
                                 "--restarts", 1, *WRAPPER, STOPPABLE, "dies")
        os.kill(run.wait_ready(1)[0][0], signal.SIGKILL)
        self.assertEqual((run.code, run.lines("finished")), (0, ["finished"]), run.err)
