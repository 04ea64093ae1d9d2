"""All ranks of two machines share one flow, and none of them may spoil it for the others."""

from job_test import KIB, JobTest


class SharedFlow(JobTest):
    def test_a_busy_rank_blocks_nobody_else(self):
        self.run_job("e2e_neighbours", "busy-rank", ranks=6, nodes=2, seconds=30)

    def test_a_busy_rank_does_not_block_its_sender(self):
        self.run_job("e2e_neighbours", "busy-rank-and-its-sender", ranks=6, nodes=2, seconds=30)

    def test_a_full_rank_closes_no_other(self):
        report = self.run_job("e2e_neighbours", "full-rank", ranks=130, nodes=2, pool=256 * KIB)
        self.assert_overflowed(report)
        self.assertLessEqual(report["messages_rejected"], 128)
