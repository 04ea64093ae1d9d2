"""The share of the audit that `make test` runs. `make audit` runs all of it."""

import os
import unittest

import network
from audit import audit


class Promises(unittest.TestCase):
    def assert_kept(self, *names, jobs=1):
        self.assertTrue(audit(names, jobs))

    def test_placements_and_doctored_records(self):
        self.assert_kept("one-machine", "uneven-machines", "smallest-pool", "no-overflow")

    def test_corners(self):
        self.assert_kept(
            "starvation",
            "starvation-one-machine",
            "starvation-probing",
            "starvation-matching",
            "deep-backlog",
            "many-patterns-patiently",
            "buffering",
            "buffering-strict",
            "flood",
            "churn",
            "bad-arguments",
        )

    def test_faults(self):
        if not network.is_possible():
            self.skipTest("network namespaces are not allowed")
        self.assert_kept(
            "short-cut",
            "short-pause-root",
            "long-pause-agent",
            "long-cut-one-way",
            "kill-rank",
            "kill-machine-and-restart",
            "kill-rank-finalizing",
            "strangers",
            jobs=4,
        )

    def test_paths_from_rank_to_rank(self):
        if not network.is_possible() or len(os.sched_getaffinity(0)) < 2:
            self.skipTest("these need network namespaces, and two cores for a machine")
        self.assert_kept("chatter-troubled", "lanes-lost-last", "checkpoint", jobs=2)

    def test_a_read_that_outlasts_its_endpoint(self):
        if not network.is_possible() or len(os.sched_getaffinity(0)) < 2:
            self.skipTest("these need network namespaces, and two cores for a machine")
        self.assert_kept("libfabric-net-half-a-read", "libfabric-rxm-half-a-read")


class InTime(unittest.TestCase):
    def test_polling_finds_its_message(self):
        self.assertTrue(audit(["many-patterns"], jobs=1))
