"""`sluice status --watch --join` on a host that loses its network."""

import network
from harness import SECRET, LaunchTest, subject, wait_until
from job_test import SLUICE
from open_bug import open_bug


class Watch(LaunchTest):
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

    @open_bug("status-watch-says-running-job-ended")
    def test_nor_is_a_firewalls_refusal(self):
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
        finally:
            self.kill_what_is_left()
