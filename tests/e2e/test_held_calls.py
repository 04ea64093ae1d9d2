"""The promises hold for all supported calls, not just for send and receive."""

from job_test import KIB, MIB, JobTest


class HeldCalls(JobTest):
    def run_everywhere(self, case):
        for pool, nodes in (16 * KIB, 1), (16 * KIB, 6), (256 * KIB, 3), (2 * MIB, 2):
            with self.subTest(pool=pool, nodes=nodes):
                self.assert_overflowed(self.run_job("e2e_held_calls", case, pool, ranks=6,
                                                    nodes=nodes, pool=pool, seconds=60))

    def test_cancel_sends(self):
        self.run_everywhere("cancel-sends")

    def test_cancel_receives(self):
        self.run_everywhere("cancel-receives")

    def test_matched_probes(self):
        self.run_everywhere("matched-probes")

    def test_many_patterns(self):
        self.run_everywhere("many-patterns")

    def test_derived_datatypes(self):
        self.run_everywhere("derived-datatypes")

    def test_user_reductions(self):
        self.run_everywhere("user-reductions")

    def test_collectives_progress_while_ranks_compute(self):
        self.run_everywhere("collectives")

    def test_threads(self):
        self.run_everywhere("threads")


class ReverseTags(JobTest):
    def test_among_posted_receives(self):
        self.run_job("e2e_reverse_tags", "posted", 40_000, ranks=2, nodes=2)

    def test_in_the_pool(self):
        self.run_job("e2e_reverse_tags", "arrived", 40_000, ranks=2, nodes=2)

    def test_in_a_backlog(self):
        """Fewer, because each takes a round trip."""
        self.assert_overflowed(self.run_job("e2e_reverse_tags", "arrived", 5000, ranks=2, nodes=2,
                                            pool=256 * KIB))
