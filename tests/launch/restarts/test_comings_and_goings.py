"""`sluice drain`, `sluice stop`, evictions, hosts that are added, and hosts that come back."""

# Each test runs by itself.

import json
import os
import signal
import time

import network
import processes
import ssh_hosts
from harness import SECRET, LaunchTest, endless_input, wait_until
from job_test import HYDRA, SLUICE, free_port
from signals.test_who_asked import STOPPABLE

# Every attempt says that it is ready, and runs until the file "stop" exists.
SAVES = ("env", "SLUICE_ATTEMPT=0", STOPPABLE, "saves")
DIES = ("env", "SLUICE_ATTEMPT=0", STOPPABLE, "dies")


class Table:
    """A launcher's class gives launch(), and boot() for a host whose processes are all gone."""

    HOSTS = 6

    def begin(self, machines, spares, *options, program=SAVES):
        self.machines = machines
        self.jobs = self.launch(machines, spares, "-n", machines, "--restarts", 1, "--spares",
                                spares, "--report", "report", *options, *program)
        self.await_attempt(1)
        for host in range(machines, machines + spares):
            wait_until(lambda host=host: "no ranks" in self.type_on(host, "status").out, "a spare")

    def printed(self, prefix):
        return sum(len(run.lines(prefix)) for run in self.jobs)

    def said(self):
        return "".join(run.err for run in self.jobs)

    def await_attempt(self, number):
        processes.wait_until(lambda: self.printed("ready") >= number * self.machines
                             or all(run.process.poll() is not None for run in self.jobs),
                             150, "the ranks")
        self.assertEqual(self.printed("ready"), number * self.machines, self.said())

    def type_on(self, host, *words):
        command = self.start_command(*self.network.on(host), SLUICE, *words)
        command.process.wait(60)
        return command

    def finish(self, lost):
        (self.directory / "stop").touch()
        self.assertEqual((self.jobs[-1].code, self.printed("finished")), (0, self.machines),
                         self.said())
        wait_until((self.directory / "report").exists, "the report")
        self.assertEqual(sorted(each["machine"] for each in self.report()["lost_machines"]), lost)

    def kill_every_process(self, host):
        killed = self.freeze(host)
        processes.send_signal(killed, signal.SIGKILL)
        wait_until(lambda: not killed & set(self.processes_on(host)), "its processes to end")

    def check_drains(self):
        self.begin(3, 2)
        for attempt, (host, typed_on) in enumerate([(0, 2), (1, 1)], 2):
            self.assert_succeeds(self.type_on(typed_on, "drain", network.address(host)))
            self.await_attempt(attempt)
            wait_until(lambda host=host: not self.processes_on(host), "the host to be left clean")
        self.assertEqual(self.printed("saved"), 6)
        self.assert_refused(self.type_on(2, "drain", network.address(2)), "no spare")
        self.assert_refused(self.type_on(2, "drain", "elsewhere"), "no host 'elsewhere'")
        self.finish(lost=[0, 1])

    def check_drain_without_a_handler(self):
        self.begin(2, 1, program=DIES)
        self.assert_succeeds(self.type_on(0, "drain", network.address(1)))
        self.await_attempt(2)
        self.assertNotIn("restart 1", self.said())
        self.finish(lost=[1])

    def check_evictions(self):
        self.begin(4, 2)
        for host in 0, 2:
            frozen = self.freeze(host)
            for number in signal.SIGTERM, signal.SIGCONT:
                processes.send_signal(frozen, number)
            time.sleep(2.2)  # the next comes about as the restart is due
        wait_until(lambda: all("stoppable" in self.processes_on(host).values()
                               for host in (1, 3, 4, 5)), "both spares to have ranks")
        self.assertNotIn("restart 1", self.said())
        self.finish(lost=[0, 2])

    def check_stop(self):
        self.begin(2, 1)
        self.assert_succeeds(self.type_on(2, "stop"))
        self.assertEqual(([run.code for run in self.jobs], self.printed("saved")),
                         ([143] * len(self.jobs), 2), self.said())
        self.assertIn("ended in good order", self.said())
        self.assertNotIn("job-fatal", self.said())
        self.assertEqual((self.report()["attempts"], self.report()["lost_machines"]), (1, []))

    def check_stop_without_a_handler(self):
        self.begin(2, 1, program=DIES)
        self.assert_succeeds(self.type_on(1, "stop"))
        for run in self.jobs:
            self.assert_fatal(run, "sluice stop", code=143)
        self.assertEqual((self.report()["attempts"], self.report()["lost_machines"]), (1, []))

    def check_proof_of_death(self):
        """Their lease would last for over 16 minutes."""
        self.begin(3, 0, "--silence-limit", 1000)
        self.kill_every_process(1)
        self.boot(1)
        self.await_attempt(2)
        self.finish(lost=[1])

    def check_surviving_ranks(self):
        self.begin(3, 0, "--silence-limit", 1000)
        frozen = self.freeze(1)
        names = self.processes_on(1)
        left = {pid for pid in frozen if names.get(pid) in ("stoppable", "sluice-fuse")}
        processes.send_signal(frozen - left, signal.SIGKILL)
        wait_until(lambda: set(self.processes_on(1)) & frozen == left, "the others to end")
        self.boot(1)
        wait_until(lambda: "sluice-sweeper" in self.processes_on(1).values(), "a new keeper")
        time.sleep(5)
        self.assertEqual(self.printed("ready"), 3)
        processes.send_signal(left, signal.SIGKILL)
        self.await_attempt(2)
        self.finish(lost=[1])

    def check_rebooting_rack(self):
        self.begin(4, 0)
        for host in 2, 3:
            self.power_off(host)
        time.sleep(45)
        for host in 2, 3:
            self.plug(host, "in")
            self.boot(host)
        self.await_attempt(2)
        self.finish(lost=[2, 3])


class OverSsh(Table, ssh_hosts.SshTest):
    def launch(self, machines, spares, *arguments):
        hosts = [*map(network.address, range(machines + spares))]
        (self.directory / "hosts").write_text("\n".join(hosts))
        choice = ("--hostfile", "hosts") if "added" in self.id() else ("--hosts", ",".join(hosts))
        return [self.start(*choice, *arguments)]

    def boot(self, _host):
        pass

    def add_host(self, host):
        with open(self.directory / "hosts", "a") as hosts:
            hosts.write(f"\r\n{network.address(host)}\r\n")

    def test_drains_use_up_no_restart(self):
        self.check_drains()

    def test_a_program_without_a_handler_is_drained_too(self):
        self.check_drain_without_a_handler()

    def test_evictions_within_seconds_use_up_no_restart(self):
        self.check_evictions()

    def test_a_stop_from_a_spare_ends_the_job_with_the_programs_code(self):
        self.check_stop()

    def test_a_stop_of_a_program_without_a_handler_gives_143(self):
        self.check_stop_without_a_handler()

    def test_ranks_that_are_proven_dead_are_not_waited_for(self):
        self.check_proof_of_death()

    def test_ranks_that_have_outlived_their_keeper_and_sweeper_are_waited_for(self):
        self.check_surviving_ranks()

    def test_a_rack_that_reboots_is_waited_for(self):
        self.check_rebooting_rack()

    def test_a_host_that_is_added_to_the_file_takes_the_place_of_a_lost_one(self):
        self.begin(2, 0)
        self.power_off(1)
        wait_until(lambda: "waiting for up to" in self.said(), "the front to lack a host")
        self.add_host(4)
        self.await_attempt(2)
        self.assertIn("stoppable", self.processes_on(4).values())
        self.finish(lost=[1])
        self.assertEqual(self.report()["lost_machines"][0]["host"], network.address(1))

    def test_a_shutdown_uses_up_no_restart_if_a_host_was_added_before(self):
        self.begin(2, 0)
        self.add_host(4)
        [keeper] = [pid for pid, name in self.processes_on(1).items() if name == "sluice-keeper"]
        processes.send_signal([keeper], signal.SIGTERM)
        self.await_attempt(2)
        self.assertNotIn("restart 1", self.said())
        self.finish(lost=[1])
        self.assertEqual(self.report()["lost_machines"][0]["host"], network.address(1))

    def test_hosts_that_are_added_become_spares_as_others_are_drained(self):
        self.begin(2, 1)
        self.add_host(3)
        for attempt, host in enumerate([1, 2], 2):
            self.assert_succeeds(self.type_on(0, "drain", network.address(host)))
            self.await_attempt(attempt)
            wait_until(lambda: self.type_on(3, "status").code == 0, "the added host's keeper")
        self.assertIn("stoppable", self.processes_on(3).values())
        self.finish(lost=[1, 1])


class UnderJoin(Table, ssh_hosts.HostsTest):
    def launch(self, machines, spares, *arguments):
        self.line = machines, 7000, *arguments
        self.jobs = []
        for host in range(machines + spares):
            self.boot(host)
        return self.jobs

    def boot(self, host):
        self.jobs.append(self.start_node(host, *self.line, host=network.address(0),
                                         under=self.network.on(host)))

    def test_drains_use_up_no_restart(self):
        self.check_drains()

    def test_a_program_without_a_handler_is_drained_too(self):
        self.check_drain_without_a_handler()

    def test_evictions_within_seconds_use_up_no_restart(self):
        self.check_evictions()

    def test_a_stop_from_a_spare_ends_the_job_with_the_programs_code(self):
        self.check_stop()

    def test_a_stop_of_a_program_without_a_handler_gives_143(self):
        self.check_stop_without_a_handler()

    def test_ranks_that_are_proven_dead_are_not_waited_for(self):
        self.check_proof_of_death()

    def test_ranks_that_have_outlived_their_keeper_and_sweeper_are_waited_for(self):
        self.check_surviving_ranks()

    def test_a_rack_that_reboots_is_waited_for(self):
        self.check_rebooting_rack()

    def test_the_eviction_of_machine_0_uses_up_no_restart(self):
        self.begin(2, 0)
        self.jobs[0].process.terminate()
        self.jobs[0].process.wait(60)
        self.boot(0)
        self.await_attempt(2)
        self.assertNotIn("restart 1", self.said())
        self.finish(lost=[0])

    def test_a_second_sigterm_kills_only_that_machine(self):
        self.begin(2, 1, "--grace", 600, "--silence-limit", 600)
        ranks = [pid for pid, name in self.processes_on(1).items() if name == "stoppable"]
        processes.send_signal(ranks, signal.SIGSTOP)  # so that they cannot end by themselves
        # A rank that has yet to stop would take the SIGTERM first.
        wait_until(lambda: all(processes.status(pid)["State"][0] == "T" for pid in ranks), "them")
        self.jobs[1].process.terminate()
        wait_until(lambda: processes.status(ranks[0])["ShdPnd"].endswith("4000"), "the first")
        time.sleep(1)  # or the two would count as one
        self.jobs[1].process.terminate()
        self.await_attempt(2)
        self.finish(lost=[1])

    def test_a_stop_on_a_machine_that_is_cut_off_is_not_confirmed(self):
        self.begin(3, 1)
        self.plug(0, "out")
        self.assert_refused(self.type_on(0, "stop"), "does not answer")
        self.plug(0, "in")
        wait_until(lambda: all(run.process.poll() is not None for run in self.jobs), "the end")
        self.assertEqual(self.printed("finished"), 0)


class WithoutRestarts(LaunchTest):
    def command(self, *words):
        return self.start_command(SLUICE, *words, env={"SLUICE_SECRET": SECRET})

    def await_ranks(self, runs):
        wait_until(lambda: sum(len(run.lines("ready")) for run in runs) == 3, "the ranks")

    def test_a_stop_ends_each_form_of_job_and_a_drain_is_refused(self):
        for program, saved in (SAVES, 3), (DIES, 0):
            for runs in self.each_form(3, *program):
                self.await_ranks(runs)
                self.assert_refused(self.command("drain", os.uname().nodename), "--restarts")
                self.assert_succeeds(self.command("stop"))
                self.assertEqual([run.code for run in runs], [143] * len(runs), runs[0].err)
                self.assertEqual(sum(len(run.lines("saved")) for run in runs), saved)
                self.assertEqual("ended in good order" in runs[0].err, saved > 0, runs[0].err)
        self.assert_refused(self.command("stop"), "no job")

    def test_a_stop_at_the_joins_port(self):
        port = free_port()
        runs = [self.start_node(node, 3, port, "-n", 3, "--report", "report", *SAVES)
                for node in range(3)]
        self.await_ranks(runs)
        self.assert_succeeds(self.command("stop", "--join", f"127.0.0.1:{port}"))
        self.assertEqual([(run.code, run.lines("saved")) for run in runs], [(143, ["saved"])] * 3)
        self.assertTrue(all("ended in good order" in run.err for run in runs))
        self.assertEqual(json.loads((self.directory / "report").read_text())["lost_machines"], [])

    def test_a_stop_under_another_launcher(self):
        run = self.start_command(*HYDRA, "-n", 3, STOPPABLE, "saves", stdin=endless_input(),
                                 env={"LD_LIBRARY_PATH": SLUICE.parents[1] / "lib"})
        self.await_ranks([run])
        self.assert_succeeds(self.command("stop"))
        self.assertEqual((run.code, run.lines("saved")), (143, ["saved"] * 3), run.err)
        self.assertIn("ended in good order", run.err)
