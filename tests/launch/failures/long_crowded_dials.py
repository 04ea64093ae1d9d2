"""Short faults of a machine that has few descriptors and no UDP. `make test-verdict` runs this."""

import os
import time

import network
import processes
from harness import LaunchTest, subject
from open_bug import open_bug

MACHINES = 32
CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))[:3]))


class LongCrowdedDials(LaunchTest):
    @open_bug("crowded-dials-ended-a-job-once", "was silent for")
    def test_32_machines_on_three_cores_outlast_short_losses_of_long_packets(self):
        self.addCleanup(processes.kill_descendants)
        hosts = network.Network(MACHINES)
        hosts.block_datagrams()
        limits = ("taskset", "-c", CORES, "prlimit", "--nofile=90")
        runs = [self.start_node(host, MACHINES, 7000, "-n", MACHINES, subject(), "until", "stop",
                                host=network.address(0), under=(*hosts.on(host), *limits))
                for host in range(MACHINES)]
        try:
            for run in runs:
                run.wait_ready(1)
            network.run("nft", "-f", "-", script="""table bridge faults {
                set starved { type ipv4_addr; flags timeout; }
                chain forward {
                    ip length > 64 ip saddr @starved drop; ip length > 64 ip daddr @starved drop
                }
            }\n""")
            for _ in range(4):
                network.run("nft", "add element bridge faults starved",
                            f"{{ {network.address(0)} timeout 9500ms }}")
                time.sleep(17.3)
                self.assertFalse(runs[0].err)
            (self.directory / "stop").touch()
            self.assertEqual({run.code for run in runs}, {0})
        finally:
            self.kill_what_is_left()
