"""What bench/growth finds on a wide machine. It checks every answer itself."""

import json

from job_test import BUILD, JobTest


class WideMachine(JobTest):
    def test_dense_alltoalls_leave_each_rank_few_page_tables(self):
        """The first goes through the sites, and the second between all pairs."""
        report = self.run_job(BUILD / "bench/growth", "--turns", 1, "alltoall:300", "alltoall:4100",
                              ranks=401, nodes=2)
        start, *_, end, _ = map(json.loads, report["output"].splitlines())
        self.assertLess(end["rank_page_tables_kib"] - start["rank_page_tables_kib"], 400)
