"""Launchers below each other. A program belongs to the nearest."""

import shlex

from harness import LaunchTest, endless_input, subject, sums, wait_until
from hosted import LIBRARY
from nested import CLOSING_WRAPPER, CONTAINER, MPIEXEC, MPIRUN, SLUICE_RUN, Nested
from open_bug import open_bug


class OneHost(Nested, LaunchTest):
    def test_below_sluice_run(self):
        for inner in (MPIEXEC, MPIRUN, SLUICE_RUN):
            with self.subTest(inner):
                self.assert_separate_jobs(SLUICE_RUN, inner)

    def test_below_mpiexec(self):
        for inner in (MPIEXEC, MPIRUN, SLUICE_RUN):
            with self.subTest(inner):
                self.assert_separate_jobs(MPIEXEC, inner)

    def test_below_mpirun(self):
        """It refuses to run below itself."""
        for inner in (MPIEXEC, SLUICE_RUN):
            with self.subTest(inner):
                self.assert_separate_jobs(MPIRUN, inner)

    def test_a_rank_may_launch_a_job(self):
        for inner in (MPIEXEC, MPIRUN):
            with self.subTest(inner):
                job = shlex.join([*inner, "-n", "3", subject(), "sum"])
                run = self.start("-n", 2, subject(), "system", job)
                self.assertEqual((run.code, run.lines("rank ")), (0, sorted(sums(3) * 2)), run.err)

    def test_the_tasks_of_a_launcher_that_cannot_be_joined_do_not_join_the_outer_one(self):
        for outer in (SLUICE_RUN, MPIEXEC, MPIRUN):
            with self.subTest(outer):
                self.assert_no_job(outer, (*MPIEXEC, "-pmi-port"))

    def test_nor_do_they_join_sluice_run_from_a_container(self):
        self.assert_no_job(SLUICE_RUN, (*MPIEXEC, "-pmi-port"), CONTAINER)

    def test_nor_another_launcher(self):
        for outer in (MPIEXEC, MPIRUN):
            with self.subTest(outer):
                self.assert_no_job(outer, (*MPIEXEC, "-pmi-port"), CONTAINER)

    def test_a_farm_of_many_such_tasks_does_not_wait_for_those_that_were_refused(self):
        run = self.start_command(*MPIEXEC, "-n", 6, *MPIEXEC, "-pmi-port", "-n", 1, *CONTAINER,
                                 subject(), "sum", env=LIBRARY, stdin=endless_input())
        self.assertNotEqual(run.code, 0)
        self.assertEqual(run.lines("rank "), [])
        wait_until(lambda: not self.processes(), "the farm to end")

    def test_our_own_pmi_port_does_not_keep_a_container_from_the_nearer_launcher(self):
        self.assert_separate_jobs(SLUICE_RUN, MPIEXEC, CONTAINER)

    def test_an_outer_pmi_port_is_refused_until_it_is_unset(self):
        self.assert_no_job((*MPIEXEC, "-pmi-port"), MPIEXEC, CONTAINER)
        self.assert_separate_jobs((*MPIEXEC, "-pmi-port"), ("env", "-u", "PMI_PORT", *MPIEXEC), CONTAINER)

    def test_a_container_that_closes_descriptors_hides_no_launcher_either(self):
        self.assert_no_job(MPIRUN, (*MPIEXEC, "-pmi-port"), (*CLOSING_WRAPPER, *CONTAINER))

    def assert_second_is_refused(self, *program):
        program = shlex.join([*program, "sum"])
        script = f"unset PMIX_SERVER_TMPDIR; {program} && ! {program}"
        run = self.start_command(*MPIRUN, "-n", 2, "sh", "-c", script,
                                 env={**LIBRARY, "SLUICE_JOIN_TIMEOUT": "20"})
        code = run.code
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertEqual((code, run.err.count("one MPI program only")), (0, 2), run.err)

    def test_a_second_program_is_refused_also_without_the_launchers_folder(self):
        self.assert_second_is_refused(subject())
        self.assert_second_is_refused("timeout", "60", subject())

    @open_bug("second-program-without-a-pmix-folder", r"!= \(0, 2\)|timed out")
    def test_also_if_each_has_a_container_of_its_own(self):
        self.assert_second_is_refused(*CONTAINER, subject())
