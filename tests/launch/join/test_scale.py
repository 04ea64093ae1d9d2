"""Large jobs start and end under the usual limit on open files."""

from harness import LaunchTest, subject
from job_test import SLUICE


class Scale(LaunchTest):
    def run_limited(self, ranks, *options):
        run = self.start_command("prlimit", "--nofile=1024", SLUICE, "run", "-n", ranks, *options,
                                 subject(), "sum")
        self.assert_sums([run], ranks)

    def test_a_thousand_local_nodes(self):
        self.run_limited(4096, "--local-nodes", 1000)

    def test_three_thousand_ranks_on_one_machine(self):
        self.run_limited(3001)

    def test_two_hundred_machines_join(self):
        self.assert_sums(self.start_nodes(200, "-n", 200, subject(), "sum"), 200)

    def test_ranks_connect_to_machines_that_only_the_tree_has_told_of(self):
        """The ring of ranks leaves the grid's row and column at the end of each row."""
        arguments = ("-n", 25, "--routing", "relayed", subject(), "large")
        self.assert_succeeds(self.start("--local-nodes", 25, *arguments))
        runs = self.start_nodes(25, *arguments)
        self.assert_succeeds(*runs)
        self.assertRegex(runs[0].out, r"rounds \d\d?\n")
