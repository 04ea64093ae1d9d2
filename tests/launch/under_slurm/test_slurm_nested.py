"""srun above and below other launchers."""

import slurm
from harness import SECRET, subject, wait_until
from hosted import LIBRARY
from nested import CLOSING_WRAPPER, CONTAINER, MPIEXEC, MPIRUN, SLUICE_RUN, Nested


def srun(protocol, nodes=1):
    return ("srun", "--quiet", "--overlap", f"--nodes={nodes}", f"--mpi={protocol}")


class Slurm(Nested, slurm.SlurmTest):
    def test_srun_below_others(self):
        for outer in (SLUICE_RUN, MPIEXEC, MPIRUN):
            for protocol in ("pmi2", "pmix"):
                with self.subTest(outer=outer, protocol=protocol):
                    self.assert_separate_jobs(outer, srun(protocol))

    def test_a_wrapper_cannot_hide_a_failure_from_an_srun_below_another_launcher(self):
        for protocol in ("pmi2", "pmix"):
            with self.subTest(protocol):
                run = self.start("-n", 1, *srun(protocol), "-n", 2, "sh", "-c",
                                 f"{subject()} abort 7; true", env={"SLUICE_GRACE": "2"})
                self.assertNotEqual(run.code, 0, run.err)
                wait_until(lambda: not self.processes(), "the job to end")

    def test_others_below_srun(self):
        for protocol in ("pmi2", "pmix"):
            for inner in (SLUICE_RUN, MPIEXEC):
                with self.subTest(protocol=protocol, inner=inner):
                    self.assert_separate_jobs(srun(protocol), inner)

    def test_a_container_does_not_hide_an_mpiexec_that_cannot_be_joined(self):
        for protocol in ("pmi2", "pmix"):
            with self.subTest(protocol):
                self.assert_no_job(srun(protocol), (*MPIEXEC, "-pmi-port"), CONTAINER)

    def test_an_outer_pmi_port_is_refused_until_it_is_unset(self):
        self.assert_no_job((*MPIEXEC, "-pmi-port"), srun("pmi2"), CONTAINER)
        self.assert_separate_jobs((*MPIEXEC, "-pmi-port"), ("env", "-u", "PMI_PORT", *srun("pmi2")), CONTAINER)

    def test_an_srun_that_cannot_be_joined_does_not_lead_to_the_outer_launcher(self):
        for outer in (MPIRUN, srun("pmix")):
            with self.subTest(outer):
                self.assert_no_job(outer, srun("none"))

    def test_nor_is_it_blamed_on_a_closed_descriptor(self):
        for outer in (SLUICE_RUN, MPIEXEC, srun("pmi2")):
            with self.subTest(outer):
                self.assert_no_job(outer, srun("none"))

    def test_a_descriptor_that_a_wrapper_has_closed_is_still_named(self):
        for launcher in (srun("pmi2"), (*srun("none"), "-n", 1, *SLUICE_RUN)):
            with self.subTest(launcher):
                run = self.start_command(*launcher, "-n", 2, *CLOSING_WRAPPER,
                                         subject(), "sum", env=LIBRARY)
                self.assertNotEqual(run.code, 0)
                self.assertIn("was closed before MPI_Init", run.err)
                wait_until(lambda: not self.processes(), "the job to end")

    def test_sluice_run_below_itself_does_not_take_the_steps_nodes_for_its_own(self):
        with_secret = ("env", f"SLUICE_SECRET={SECRET}", *SLUICE_RUN)
        self.assert_separate_jobs((*srun("none", nodes=2), *with_secret), with_secret)
