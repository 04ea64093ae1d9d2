"""Calls that the standard forbids do not succeed with wrong data."""

import subprocess

from job_test import JobTest, sluice_run
from open_bug import open_bug

BY_THE_CALL = "was told by the call"
CALL_SUCCEEDED = f"^Regex didn't match: '{BY_THE_CALL}"


class MistakenCalls(JobTest):
    def result_of(self, program, arguments, ranks, nodes=1):
        command = sluice_run(f"mpi/{program}", *arguments.split(), ranks=ranks, local_nodes=nodes,
                             on_deadlock="abort")
        return subprocess.run(command, cwd=self.scratch, stdin=subprocess.DEVNULL, text=True,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120,
                              check=False)

    def output_of(self, *job):
        return self.result_of(*job).stdout

    def test_a_fetch_into_its_own_operand_is_right_or_refused(self):
        right = "0 refused, cells 101 and 7"
        self.assertIn(right, self.output_of("fetch_into_operand", "apart", 2))
        self.assertRegex(self.output_of("fetch_into_operand", "same", 2),
                         f"{right}|2 refused, cells 100 and 100")

    def check_two_roots(self, call, counts=(1,), ranks=4, told="was told"):
        for nodes in 1, 2:
            for count in counts:
                output = self.output_of("two_roots", f"{call} {count} 1 1", ranks, nodes)
                self.assertEqual(output.count("no error"), ranks, output)
                for roots in ("0 2", "1 3") if ranks == 4 else ("0 1",):
                    job = self.result_of("two_roots", f"{call} {count} {roots}", ranks, nodes)
                    self.assertRegex(job.stdout, f"{told}|sluice: deadlock", (nodes, count, roots))
                    self.assertNotIn("no error", job.stdout)
                    self.assertNotEqual(job.returncode, 0)

    def test_a_broadcast_from_two_roots_fails_or_waits(self):
        self.check_two_roots("bcast", counts=(1, 100_000))

    def test_a_nonblocking_or_persistent_broadcast_from_two_roots_fails_or_waits(self):
        self.check_two_roots("ibcast")
        self.check_two_roots("bcast_init")

    def test_a_scatter_from_two_roots_fails_or_waits(self):
        self.check_two_roots("scatter")
        self.check_two_roots("scatterv")

    def test_two_roots_in_an_intercommunicator_fail_or_wait(self):
        self.check_two_roots("scatter_across", ranks=6)
        self.check_two_roots("bcast_across", ranks=6)

    def test_a_broadcast_from_two_roots_does_not_return_success(self):
        self.check_two_roots("bcast", counts=(1, 100_000), told=BY_THE_CALL)

    def test_a_nonblocking_or_persistent_broadcast_from_two_roots_does_not_return_success(self):
        self.check_two_roots("ibcast", told=BY_THE_CALL)
        self.check_two_roots("bcast_init", told=BY_THE_CALL)

    def test_a_scatter_from_two_roots_does_not_return_success(self):
        self.check_two_roots("scatter", told=BY_THE_CALL)
        self.check_two_roots("scatterv", told=BY_THE_CALL)

    def test_two_roots_in_an_intercommunicator_do_not_return_success(self):
        self.check_two_roots("scatter_across", ranks=6, told=BY_THE_CALL)
        self.check_two_roots("bcast_across", ranks=6, told=BY_THE_CALL)

    def test_the_barrier_after_two_roots_fails_on_all_ranks(self):
        for call in "bcast", "ibcast", "bcast_init", "scatter", "scatterv":
            for nodes in 1, 2:
                output = self.output_of("two_roots", f"{call} 1 0 2", 4, nodes)
                self.assertEqual(output.count("the barrier failed"), 4, (call, nodes, output))
                output = self.output_of("two_roots", f"{call} 1 2 2", 4, nodes)
                self.assertEqual(output, "no error\n" * 4, (call, nodes))

    def check_roots_are_not_hidden(self, arguments):
        for nodes in 1, 2:
            job = self.result_of("hidden_roots", arguments, 4, nodes)
            self.assertRegex(job.stdout, "the ranks disagreed about the root|sluice: deadlock",
                             (arguments, nodes))
            self.assertNotEqual(job.returncode, 0)

    def test_a_stray_call_hides_no_mistake_about_the_root(self):
        for call in "bcast", "ibcast", "bcast_init", "scatter", "scatterv":
            self.check_roots_are_not_hidden(f"{call} two stray_call")
        for call in "gather", "gatherv", "reduce":
            self.check_roots_are_not_hidden(f"{call} none stray_call")

    def test_an_error_of_another_call_neither_hides_two_roots_nor_passes_for_them(self):
        for second in "refusal_of_all", "refusal_of_one", "truncation", "empty_root":
            self.check_roots_are_not_hidden(f"bcast two {second}")
            job = self.result_of("hidden_roots", f"bcast one {second}", 4, 2)
            self.assertEqual(job.returncode, 0, (second, job.stdout))

    def test_the_line_for_two_roots_names_the_cause(self):
        self.assertIn("job-fatal error: the ranks disagreed about the root",
                      self.output_of("two_roots", "bcast 1 0 2", 4))

    def test_two_roots_without_data_do_no_harm(self):
        self.assertEqual(self.output_of("two_roots", "bcast 0 0 2", 4), "no error\n" * 4)

    def test_the_root_of_a_short_broadcast_does_not_wait_for_rank_0(self):
        for nodes in 1, 2:
            self.assertEqual(self.output_of("early_root", "", 2, nodes), "1\n1\n")

    def test_too_little_data_is_an_error_unless_each_pair_of_ranks_has_its_own_length(self):
        for nodes in 1, 2:
            self.assertEqual(self.output_of("short_blocks", "", 4, nodes).split(),
                             ["Gatherv", "Scatterv", "Alltoallv", "Alltoallw", "Neighbor_alltoallv",
                              "Neighbor_alltoallw"])
