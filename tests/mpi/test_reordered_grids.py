"""MPI_Cart_create moves ranks only if both the program and the user allow it."""

import subprocess

from job_test import JobTest, sluice_run


class ReorderedGrids(JobTest):
    def ranks_by_rows(self, asks, nodes, **options):
        command = sluice_run("mpi/reordered_grid", asks, ranks=17, local_nodes=nodes, **options)
        output = subprocess.check_output(command, stdin=subprocess.DEVNULL, text=True, timeout=100)
        return list(map(int, output.split()))

    def test_ranks_stay_unless_both_allow_it(self):
        self.assertEqual(self.ranks_by_rows(1, nodes=4), list(range(16)))
        self.assertEqual(self.ranks_by_rows(0, nodes=4, reorder="on"), list(range(16)))

    def test_any_placement_gets_the_same_blocks(self):
        for nodes in 1, 3, 4:
            self.assertEqual(self.ranks_by_rows(1, nodes, reorder="on"),
                             [0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15])
