"""A node is unreachable as the job starts, and Slurm has not noticed."""
# Each test runs by itself.

import network
import processes
import slurm
from harness import subject, wait_until
from job_test import SLUICE

SCRIPT = (
    "echo allocated; until [ -e cut ]; do sleep 0.1; done; "
    '"$@"; echo code $?; until [ -e whole ]; do sleep 0.1; done'
)
WALL = (
    "table ip wall { chain in { type filter hook input priority 0; "
    "tcp dport %d reject with icmp type host-unreachable; }; }"
)


class UnreachableNode(slurm.SlurmTest):
    def exit_code_with(self, *options, port=17010):
        job = (SLUICE, "run", "-n", 3, *options, subject(), "sum")
        run = self.start_command("salloc", "-Q", "-k", "-N", 3, "sh", "-c", SCRIPT, "sh", *job)
        wait_until(lambda: run.out, "the allocation")
        network.run("nft", WALL % port)
        (self.directory / "cut").touch()
        [line] = processes.wait_until(lambda: run.lines("code "), 150, "the start to end")
        network.run("nft", "delete table ip wall")
        (self.directory / "whole").touch()
        wait_until(lambda: not self.processes(), "the job to end")
        return int(line.split()[1])

    def test_a_start_that_fails_for_it_asks_for_a_requeue(self):
        self.assertEqual(self.exit_code_with(), 75)

    def test_the_job_starts_without_an_unreachable_spare(self):
        self.assertEqual(self.exit_code_with("--restarts", 1, "--spares", 1), 0)

    def test_the_spare_takes_the_place_of_an_unreachable_node(self):
        self.assertEqual(self.exit_code_with("--restarts", 1, "--spares", 1, port=17009), 0)
