"""`sluice drain` and `sluice stop` succeed only if they will do what they say."""

# Each test runs by itself.

import os
import signal

import network
import processes
import ssh_hosts
from harness import SECRET, wait_until
from job_test import SLUICE
from signals.test_who_asked import RESTART, SAVES


class Refusals:
    def type_on(self, host, *words):
        return self.start_command(*self.network.on(host), SLUICE, *words)

    def await_ranks(self, jobs, count=2):
        wait_until(lambda: sum(len(job.lines("ready")) for job in jobs) == count, "the ranks")
        wait_until(lambda: "sluice-sweeper" in self.processes_on(count).values(), "the spare")

    def check(self, jobs, host, cause):
        self.await_ranks(jobs)
        self.assert_refused(self.type_on(0, "drain", host), cause)
        (self.directory / "stop").touch()
        self.assertEqual([job.code for job in jobs], [0] * len(jobs), jobs[0].err)
        self.assertEqual(self.report()["attempts"], 1)


class OverSsh(Refusals, ssh_hosts.SshTest):
    def start_on_first_host(self, *program, **streams):
        hosts = ",".join(map(network.address, range(3)))
        return self.start_command(*self.network.on(0), SLUICE, "run", "-n", 2, "--hosts", hosts,
                                  "--report", "report", *RESTART, *program, **streams)

    def test_the_fronts_host(self):
        self.check([self.start_on_first_host(*SAVES)], network.address(0), "itself is on that host")

    def test_a_job_that_has_read_a_pipe(self):
        reader, writer = os.pipe()
        os.write(writer, b"traces")
        os.close(writer)
        script = f'[ $PMI_RANK = 1 ] || cat <&{reader} > /dev/null; exec "$@"'
        job = self.start_on_first_host("bash", "-c", script, "bash", *SAVES, pass_fds=[reader])
        os.close(reader)
        self.check([job], network.address(1), "could not be restarted")


class UnderJoin(Refusals, ssh_hosts.HostsTest):
    HOSTS = 4

    def join(self, machines=2, first_input=os.devnull):
        def start(host):
            with open(os.devnull if host else first_input) as stream:
                return self.start_command(
                    *self.network.on(host), SLUICE, "run", "-n", machines, "--nodes", machines,
                    "--node-id", host, "--join", f"{network.address(0)}:7000", "--job-name", "one",
                    "--report", "report", *RESTART, *SAVES, env={"SLUICE_SECRET": SECRET},
                    stdin=stream)

        return [start(host) for host in range(machines + 1)]

    def test_a_name_that_is_not_text(self):
        jobs = self.join()
        self.await_ranks(jobs)
        self.assertEqual(self.type_on(1, "drain", os.fsdecode(b"n\xc3ode")).code, 1)
        self.check(jobs, "node", "has no host")

    def test_machine_0_if_the_spare_has_another_input(self):
        (self.directory / "input").write_text("traces")
        self.check(self.join(first_input=self.directory / "input"), network.address(0),
                   "another input")

    def test_a_stop_that_a_machine_never_hears_of_is_no_success(self):
        jobs = self.join(3)
        self.await_ranks(jobs, 3)
        frozen = self.freeze(2)
        stop = self.type_on(0, "stop")
        stop.process.wait(120)
        processes.send_signal(frozen, signal.SIGKILL)
        self.assertEqual((stop.code, jobs[0].code), (1, 143), stop.err)
        self.assertIn("one of its machines is out of reach", stop.err)

    def test_a_stop_waits_for_a_machine_that_is_silent(self):
        jobs = self.join(3)
        self.await_ranks(jobs, 3)
        frozen = self.freeze(2)
        stop = self.type_on(0, "stop")
        wait_until(lambda: "waits" in stop.out or stop.process.poll() is not None, "an answer")
        has_waited = stop.process.poll() is None
        processes.send_signal(frozen, signal.SIGCONT)
        self.assertEqual((has_waited, stop.code, jobs[0].code), (True, 0, 143), stop.err)
