"""`sluice status --watch` succeeds only on the job's word."""

import signal

import network
import processes
from harness import SECRET, LaunchTest, subject, wait_until
from job_test import SLUICE, free_port
from open_bug import open_bug


class Watch(LaunchTest):
    def each_watched_job(self, *program):
        port = free_port()
        for form, where in (((), ()), (("--local-nodes", 2), ()),
                            (("--nodes", 1, "--node-id", 0, "--join", f"127.0.0.1:{port}"),
                             ("--join", f"127.0.0.1:{port}"))):
            (self.directory / "stop").unlink(missing_ok=True)
            run = self.start("-n", 2, *form, *program, env={"SLUICE_SECRET": SECRET})
            run.wait_ready(2)
            watch = self.start_command(SLUICE, "status", "--watch", *where, env={"SLUICE_SECRET": SECRET})
            wait_until(lambda: watch.out, "the first status")
            yield run, watch

    def test_it_exits_with_the_jobs_code(self):
        for code in 0, 9:
            for run, watch in self.each_watched_job("sh", "-c", f"{subject()} until stop; exit {code}"):
                (self.directory / "stop").touch()
                self.assertEqual((run.code, watch.code), (code, code), watch.err)

    def test_a_job_that_vanishes_is_no_success(self):
        for run, watch in self.each_watched_job(subject(), "until", "stop"):
            run.signal_every_process(signal.SIGSTOP)
            run.signal_every_process(signal.SIGKILL)
            self.assertEqual(watch.code, 1)
            self.assertIn("has not said how it ended", watch.err)

    @open_bug("watch-gives-up-with-machine-zero", "can no longer be found")
    def test_it_outlasts_machine_0_of_a_job_with_a_spare(self):
        port = free_port()
        job = ("-n", 2, "--restarts", 1, "--spares", 1, subject(), "until", "stop")
        try:
            runs = [self.start_node(node, 2, port, *job) for node in range(3)]
            runs[0].wait_ready(1)
            watch = self.start_command(SLUICE, "status", "--watch", "--join", f"127.0.0.1:{port}",
                                       env={"SLUICE_SECRET": SECRET})
            wait_until(lambda: watch.out, "the first status")
            runs[0].process.kill()
            processes.wait_until(lambda: watch.process.poll() or runs[2].out, 150, "the restart")
            (self.directory / "stop").touch()
            self.assertEqual(watch.code, 0, watch.err)
        finally:
            self.kill_what_is_left()

    def test_a_lost_link_is_not_the_jobs_end(self):
        hosts = network.Network(2)
        for holder in hosts.holders:
            self.addCleanup(holder.wait)
            self.addCleanup(holder.kill)
        job = [self.start_node(node, 2, 7000, "-n", 2, subject(), "until", "stop",
                               host=network.address(0), under=hosts.on(0)) for node in range(2)]
        for run in job:
            run.wait_ready(1)
        watch = self.start_command(*hosts.on(1), SLUICE, "status", "--watch", "--join",
                                   f"{network.address(0)}:7000", env={"SLUICE_SECRET": SECRET})
        wait_until(lambda: watch.out, "the first status")
        network.run(*hosts.on(1), "ip", "link", "set", "eth0", "down")
        wait_until(lambda: "unreachable" in watch.err or watch.process.poll() is not None, "a line")
        network.run(*hosts.on(1), "ip", "link", "set", "eth0", "up")
        self.assertNotIn("has ended", watch.err)
        (self.directory / "stop").touch()
        self.assert_succeeds(*job)
        self.assertEqual(watch.code, 0)
        self.assertIn("the job has ended", watch.err)

    def test_a_firewalls_refusal_is_not_the_jobs_end(self):
        network.isolate()
        try:
            for run in [self.start_node(node, 2, 7000, "-n", 2, subject(), "until", "stop") for node in range(2)]:
                run.wait_ready(1)
            watch = self.start_command(SLUICE, "status", "--watch", "--join", "127.0.0.1:7000",
                                       env={"SLUICE_SECRET": SECRET})
            wait_until(lambda: watch.out, "the first status")
            network.run("nft", "-f", "-", script="""table ip firewall {
                chain input { type filter hook input priority 0; tcp flags == syn reject; }
            }""")
            wait_until(lambda: watch.err, "a line")
            self.assertNotIn("has ended", watch.err)
            (self.directory / "stop").touch()
            self.assertEqual(watch.code, 0, watch.err)
        finally:
            network.run("nft", "flush", "table", "ip", "firewall")
            self.kill_what_is_left()
