"""A rank writes into the shared memory through a bad pointer."""

import time

from harness import PATIENCE, LaunchTest
from job_test import BUILD, SANITIZED

SCRIBBLER = BUILD / "tests" / "scribbler"


class StrayStores(LaunchTest):
    def strike(self, target, seeds, check):
        """No rank may see a wrong message, and each job must end and pass the check."""
        runs = {seed: self.start("-n", 4, "--local-nodes", 2, "--pool", "32K", "--grace", 1,
                                 SCRIBBLER, target, seed, 2) for seed in range(seeds)}
        deadline = time.monotonic() + PATIENCE
        for seed, run in runs.items():
            with self.subTest(target=target, seed=seed):
                run.process.wait(max(deadline - time.monotonic(), 0.1))
                self.assertEqual(run.lines("wrong"), [])
                check(run)

    def assert_named_or_harmless(self, run):
        if run.code == 0:
            self.assertEqual((len(run.lines("finished")), run.err), (4, ""))
        else:
            self.assert_fatal(run, "overwritten in shared memory")

    def test_in_headers_or_control_words_is_named_or_does_no_harm(self):
        for target, seeds in (("headers", 24), ("counters", 15), ("boards", 24)):
            self.strike(target, seeds // 3 if SANITIZED else seeds, self.assert_named_or_harmless)

    def test_of_one_value_over_all_of_a_rings_counters_is_named(self):
        self.strike("all-counters", 4, lambda run: self.assert_fatal(run, "overwritten in shared memory"))

    def test_in_the_agents_words_or_next_to_the_segment_faults_in_the_rank_that_did_it(self):
        ending = "rank 1 exited" if SANITIZED else "rank 1 was killed by SIGSEGV"
        for target in ("agent", "before", "after"):
            self.strike(target, 1, lambda run: self.assert_fatal(run, ending))
