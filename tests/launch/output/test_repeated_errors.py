"""An error that many ranks meet is told once, and hides no other error."""

from harness import LaunchTest, bad_rank_error, subject
from job_test import SLUICE


class RepeatedErrors(LaunchTest):
    def test_the_same_error_in_every_rank(self):
        for runs in self.each_form(12, subject(), "all-misuse", 1):
            for run in runs:
                self.assert_fatal(run, "MPI_ERR_RANK")
                self.assertRegex(run.err, r"(?m)^sluice: rank \d+: " + bad_rank_error(0))
                self.assertEqual(len(run.err.splitlines()), 2, run.err)

    def test_different_errors(self):
        for runs in self.each_form(12, subject(), "all-misuse", 2):
            for run in runs:
                self.assert_fatal(run, "MPI_ERR_RANK")
                self.assertEqual([run.err.count(bad_rank_error(kind)) for kind in (0, 1)], [1, 1],
                                 run.err)

    def test_the_same_abort_in_every_rank(self):
        for runs in self.each_form(12, subject(), "all-abort", 7):
            for run in runs:
                self.assert_fatal(run, "called MPI_Abort with code 7", code=7)
                self.assertEqual(len(run.err.splitlines()), 1, run.err)

    def test_an_error_before_mpi_init(self):
        for runs in self.each_form(12, subject(), "early"):
            for run in runs:
                self.assert_fatal(run)
            # A machine that hears of the failure early starts no more ranks.
            self.assertEqual(max(run.err.count("called before MPI_Init") for run in runs), 1)

    def test_with_several_forwarding_processes(self):
        run = self.start_command("prlimit", "--nofile=64:64", SLUICE, "run", "-n", 60, "sh", "-c",
                                 "echo sluice: rank $PMI_RANK: trouble >&2")
        self.assertEqual(run.code, 0)
        self.assertRegex(run.err, r"\Asluice: rank \d+: trouble\n\Z")

    def test_the_programs_own_lines_and_many_different_errors_all_arrive(self):
        script = ("printf 'a\\nsluice: same\\nb sluice: same\\n' >&2; echo sluice: same;"
                  "seq -f \"sluice: rank 0: $PMI_RANK %g\" 1000 >&2")
        run = self.start("-n", 3, "sh", "-c", script)
        self.assertEqual((run.code, run.lines()), (0, ["sluice: same"] * 3))
        self.assertCountEqual(run.err.splitlines(),
                              ["a", "b sluice: same"] * 3 + ["sluice: same"] +
                              [f"sluice: rank 0: {r} {i}" for r in range(3) for i in range(1, 1001)])
