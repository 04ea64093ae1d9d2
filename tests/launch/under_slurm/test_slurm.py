"""Jobs that srun starts, and `sluice run` inside an allocation."""

import json
import os
import re

import hosted
import slurm
from harness import PATIENCE, SECRET, subject, sums, two_programs, wait_until
from job_test import BUILD, SLUICE, SOURCE


class Slurm(hosted.Running, slurm.SlurmTest):
    def srun(self, *arguments, env=hosted.LIBRARY):
        return self.start_command("srun", "--quiet", *arguments, env=env)

    def test_slurms_own_distributions(self):
        script = f"echo node $SLURM_PROCID $SLURM_NODEID; exec {subject()} place"
        for order in ("block", "cyclic", "plane=3"):
            with self.subTest(order):
                run = self.srun("--mpi=pmi2", "-N", 3, "-n", 20, "-m", order, "sh", "-c", script)
                self.assert_succeeds(run)
                nodes = [node for _, node in
                         sorted((int(row.split()[1]), row.split()[2]) for row in run.lines("node "))]
                self.assertEqual(run.lines("place "), sorted(
                    f"place {rank} {nodes.index(node)}" for rank, node in enumerate(nodes)))

    def test_a_long_placement_that_follows_no_rule(self):
        run = self.job("abcccbcaab" * 17, "sum", options=["--overcommit"], SLUICE_REPORT="report.json")
        self.assert_sums([run], 170)
        self.assertEqual(self.report()["nodes"], 3)

    def test_kill_on_bad_exit_leaves_the_line_and_the_report(self):
        run = self.srun("--mpi=pmi2", "-K1", "-N", 3, "-n", 3, subject(), "abort", 7,
                        env={**hosted.LIBRARY, "SLUICE_REPORT": "report.json"})
        self.assert_one_line(run, "rank 2 called MPI_Abort")
        self.assertEqual(self.report()["exit_code"], 7)

    def test_other_protocols_are_refused(self):
        run = self.srun("--mpi=none", "-N", 1, "-n", 4, subject(), "sum")
        self.assert_one_line(run, "srun without --mpi=pmi2")
        self.assertEqual(run.lines("rank "), [])
        self.assert_sums([self.srun("-n", 1, subject(), "sum")], 1)

    def test_sluice_run_on_each_node_of_a_step(self):
        command = (SLUICE, "run", "-n", 7, "--report", "report.json", subject(), "sum")
        self.assert_sums([self.srun("-N", 3, *command, env={"SLUICE_SECRET": SECRET})], 7)
        self.assertEqual(self.report()["nodes"], 3)
        crowded = self.srun("-N", 2, "-n", 4, *command, env={"SLUICE_SECRET": SECRET})
        self.assertEqual(crowded.code, 2)
        self.assertIn("--ntasks-per-node=1", crowded.err)

    def test_different_launches_of_one_step_form_no_job(self):
        def step(*options):
            return self.srun("-N", 2, "sh", "-c", 'exec "$@" echo shot$SLURM_NODEID', "sh", SLUICE,
                             "run", "-n", 2, "--join-timeout", 30, *options,
                             env={"SLUICE_SECRET": SECRET})

        for options in ((), ("--job-name", "one")):
            mixed = step(*options)
            self.assertEqual((mixed.code, mixed.out), (1, ""))
            self.assertIn("runs `echo shot1`", mixed.err)

    def test_a_batch_script_spreads_over_its_allocation(self):
        script = f"{BUILD}/bin/mpiexec -n 12 --report report.json {subject()} sum"
        run = self.start_command("salloc", "--quiet", "-N", 3, "-n", 12, "sh", "-c", script)
        self.assert_sums([run], 12)
        (self.directory / "report.json").unlink()
        self.assert_succeeds(self.start_command("sbatch", "--quiet", "--wait", "-N", 3, "-n", 12,
                                                "-o", "output", "--wrap", script))
        self.assertEqual(sorted((self.directory / "output").read_text().splitlines()), sums(12))
        self.assertEqual(self.report()["nodes"], 3)

    def test_sluice_check_takes_two_nodes_of_its_allocation(self):
        run = self.start_command("salloc", "--quiet", "-N", 3, SLUICE, "check")
        self.assert_verdict_follows_the_figures(run)
        self.assertEqual(len(run.lines("Every byte was right")), 1, run.out)

    def test_mpiexec_lines_in_an_allocation(self):
        def in_allocation(*line):
            return self.start_command("salloc", "--quiet", "-N", 3, "-n", 12, BUILD / "bin/mpiexec",
                                      "--report", "report.json", *line)

        line, printed = two_programs()
        self.assertEqual((run := in_allocation(*line)).code, 0, run.err)
        self.assertEqual((run.lines("application "), self.report()["nodes"]), (printed, 3))
        run = self.start_command("salloc", "--quiet", "-N", 3, SLUICE, "run", "-n", 1, "echo", r"\:",
                                 ":", "-n", 2, "echo", "b")
        self.assertEqual((run.code, run.lines()), (0, [":", "b", "b"]), run.err)
        for flags, ranks, nodes in (("-ppn 2", 6, 3), ("-ppn 4 -n 8", 8, 2),
                                    ("-hosts localhost -n 4", 4, 1)):
            with self.subTest(flags):
                self.assert_sums([in_allocation(*flags.split(), subject(), "sum")], ranks)
                self.assertEqual(self.report()["nodes"], nodes)

    def test_a_checkpoint_when_slurm_signals_or_cancels_the_job(self):
        """Slurm ends a job at its time limit as scancel does."""
        for start in (f"{SLUICE} run -n 6", "srun --mpi=pmi2 -n 6"):
            for scancel, number in ((["--signal=USR1"], 10), ([], 15)):
                with self.subTest(start=start, scancel=scancel):
                    log = self.directory / "log"
                    log.write_text("")
                    run = self.start_command(
                        "sbatch", "--quiet", "--wait", "-N", 3, "-n", 6, "-o", log, "--wrap",
                        f"trap : TERM; {start} {subject()} checkpoint", env=hosted.LIBRARY)
                    wait_until(lambda: log.read_text().count("ready ") == 6, "the ranks")
                    self.assert_succeeds(self.start_command("scancel", "--me", *scancel))
                    run.process.wait(PATIENCE)
                    wait_until(lambda: not self.processes(), "the job to end")
                    self.assertEqual(log.read_text().count(f"on {number}: 15"), 6, log.read_text())

    def submit_the_operating_guides_script(self):
        """At a size that fits. Returns when `sluice status`, as the script prints it, has answered."""
        guide = (SOURCE / "docs/operating.md").read_text()
        script = re.search(r"## A Slurm script\s+```sh\n(.*?)```", guide, re.DOTALL)[1]
        (self.directory / "script").write_text(script.replace("=512", "=3").replace("4096", "24"))
        program = self.directory / "migrate"
        program.write_text(f"#!/bin/sh\nexec {subject()} until stop\n")
        program.chmod(0o755)
        env = {"HOME": str(self.directory), "PATH": f"{SLUICE.parent}:{os.environ['PATH']}"}
        output = self.directory / "output"
        output.touch()
        run = self.start_command("sbatch", "--quiet", "--wait", "-o", "output", "script", env=env)
        wait_until(lambda: output.read_text().count("ready ") == 24 or run.process.poll(), "ranks")
        self.assertEqual(output.read_text().count("ready "), 24, output.read_text())
        status = self.start_command("sh", "-c", output.read_text().splitlines()[0], env=env)
        self.assert_succeeds(status)
        self.assertIn("24 ranks on 3 machines", status.out)
        return run

    def test_the_operating_guides_script(self):
        run = self.submit_the_operating_guides_script()
        (self.directory / "stop").touch()
        self.assert_succeeds(run)
        self.assertEqual(json.loads((self.directory / "run.json").read_text())["ranks"], 24)
        self.assertEqual(list(self.directory.glob(".sluice-*")), [])

    def test_the_operating_guides_script_leaves_no_secret_when_cancelled(self):
        run = self.submit_the_operating_guides_script()
        self.cancel_jobs()
        run.process.wait(PATIENCE)
        self.assertEqual(list(self.directory.glob(".sluice-*")), [])
