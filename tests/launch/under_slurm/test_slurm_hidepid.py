"""Where /proc hides root's processes, a user's job under Slurm behaves as anywhere else."""
# Each test runs by itself.

import itertools
import time

import hosted
import ordinary_user
import slurm
from harness import HAS_USER, subject, sums, wait_until, with_nothing_inherited
from job_test import BUILD, SLUICE

CLEAR = ("env", "-i", f"LD_LIBRARY_PATH={BUILD}/lib")


class Hidden(hosted.Hosted, slurm.SlurmTest):
    def setUp(self):
        if not HAS_USER:
            self.skipTest("root sees all processes")
        super().setUp()
        ordinary_user.hide_processes()
        if self.start_command("test", "-e", "/proc/1").code == 0:
            self.skipTest("this kernel has one hidepid for all mounts")

    def test_tasks_with_a_cleared_environment_never_run_as_separate_jobs(self):
        shell = "sh", "-c", '"$@"; exit $?', "sh"
        wrappers = (CLEAR, (*CLEAR, "HOME=/", "USER=me"), (*shell, *CLEAR), (*CLEAR, *shell),
                    with_nothing_inherited())
        for protocol, wrapper in itertools.product(("pmi2", "pmix", "none"), wrappers):
            with self.subTest(protocol=protocol, wrapper=wrapper):
                self.PROTOCOL = protocol
                run = self.launch("abab", *wrapper, subject(), "sum", env=hosted.LIBRARY)
                self.assertEqual((run.code != 0, run.lines("rank ")), (True, []), run.err)
                self.assertIn("cleared the environment", run.err)

    def test_a_program_that_is_no_task_runs_alone_beside_a_step(self):
        step = self.job("ab", "until", "stop")
        step.wait_ready(2)
        program = " ".join([*CLEAR, subject(), "sum"])
        self.assert_sums([self.start_command(*program.split())], 1)
        self.assert_sums([self.start_command("salloc", "--quiet", *program.split())], 1)
        self.assertEqual(self.submit([], f"{program}; exit $?"), sums(1))
        (self.directory / "stop").touch()
        self.assert_sums([step], 2)

    def submit(self, under, script):
        run = self.start_command(*under, "sbatch", "--quiet", "--wait", "-N3", "-n6", "-oout",
                                 "--wrap", script, env={**hosted.LIBRARY, "SLUICE_NO_MPI": "1"})
        code, output = run.code, (self.directory / "out").read_text()
        self.assertEqual(code, 0, output + run.err)
        return sorted(output.splitlines())

    def test_a_batch_job_is_not_taken_for_the_step_that_submitted_it(self):
        for start in "", "exec":
            lines = self.submit(["srun", "--quiet", "-n1"],
                                f"{SLUICE} run -n 3 printenv SLURMD_NODENAME; {subject()} sum; "
                                f"{start} {BUILD}/bin/mpiexec echo rank")
            self.assertEqual(lines, sorted([*slurm.NODES.values(), *sums(1), *["rank"] * 6]), start)

    def test_nor_is_it_while_its_own_step_with_that_number_is_there(self):
        step = "srun --overlap -N1 -n1 sh -c 'touch begun; sleep 60' >/dev/null 2>&1"
        lines = self.submit(["srun", "--quiet", "-n1"],
                            f"({step} &); until [ -e begun ]; do sleep 0.05; done; "
                            f"exec env SLURM_OVERLAP=1 {BUILD}/bin/mpiexec echo rank")
        self.assertEqual(lines, ["rank"] * 6)
        wait_until(lambda: not self.processes(), "Slurm to end the step")

    def test_a_rank_that_is_lost_before_mpi_init_ends_the_job(self):
        runs = []
        fates = ("kill -STOP $$", "rank 2 has been stopped"), ("exit 0", " ended")
        for protocol, (fate, cause) in itertools.product(("pmi2", "pmix"), fates):
            self.PROTOCOL = protocol
            script = f"[ $SLURM_PROCID = 2 ] && {fate}; exec {subject()} sum"
            runs.append((self.launch("aba", "sh", "-c", script, env=hosted.LIBRARY), cause))
        for run, cause in runs:
            self.assertNotEqual(run.code, 0)
            self.assertIn(cause, run.err)
        wait_until(lambda: not self.processes(), "Slurm to end the jobs")

    def test_a_task_that_is_hidden_during_its_prolog_is_not_taken_for_lost(self):
        prolog = self.directory / "prolog"
        prolog.write_text("#!/bin/sh\n[ $SLURM_PROCID != 1 ] || "
                          f"until [ -e {self.directory}/go ]; do sleep 0.1; done\n")
        prolog.chmod(0o755)
        run = self.job("aa", "sum", options=[f"--task-prolog={prolog}"])
        wait_until(lambda: "subject" in self.processes().values(), "rank 0")
        time.sleep(14)  # a task that is missing for 10 s has ended
        (self.directory / "go").touch()
        self.assert_late_sums([run], 2)
