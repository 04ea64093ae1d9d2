"""In an allocation, input behaves as on one machine, and jobs of one machine run side by side."""

import subprocess
import threading

import slurm
from harness import PATIENCE
from job_test import SLUICE


class Input(slurm.SlurmTest):
    def in_salloc(self, nodes, *command, **keywords):
        return self.start_command("salloc", "--quiet", "-N", nodes, *command, **keywords)

    def test_lines_that_come_after_rank_0_has_emptied_the_pipe_are_left_for_the_script(self):
        # The pauses only give a wrong launcher the time to take the later lines.
        lines = "echo 1; until [ -e read ]; do sleep 0.02; done; sleep 1; seq 2 3; touch written"
        rank = ("read line || exit 0; echo rank $line; touch read; "
                "until [ -e written ]; do sleep 0.02; done; sleep 1")
        run = self.in_salloc(2, "sh", "-c", f"({lines}) | ({SLUICE} run -n 2 sh -c '{rank}'; cat)")
        self.assertEqual((run.code, run.out), (0, "rank 1\n2\n3\n"), run.err)

    def write_all_before_reading(self, lines, nodes=2, patience=PATIENCE, **keywords):
        rank = (f"if [ $PMI_RANK = 1 ]; then seq 30000 >&2; touch printed; seq {lines - 30000} >&2; "
                f"else until [ -e printed ]; do sleep 0.02; done; sleep 1; wc -c; fi")
        run = self.in_salloc(nodes, SLUICE, "run", "-n", 2, "sh", "-c", rank,
                             stdin=subprocess.PIPE, stderr=subprocess.PIPE, **keywords)

        def write_input():
            with run.process.stdin as pipe:
                pipe.write(bytes(1 << 20))

        writer = threading.Thread(target=write_input)
        writer.start()
        writer.join(patience)
        was_stuck = writer.is_alive()
        with run.process.stderr as pipe:
            numbers = sum(map(bytes.isdigit, pipe.read().splitlines()))
        self.assertFalse(was_stuck)
        self.assertEqual((run.code, run.out, numbers), (0, f"{1 << 20}\n", lines))

    def test_a_caller_may_write_all_the_input_before_it_reads_any_output(self):
        self.write_all_before_reading(30000)

    def test_it_may_also_if_there_is_much_output(self):
        self.write_all_before_reading(1000000)

    def test_and_if_machine_0_has_that_output(self):
        self.write_all_before_reading(3000000, nodes=1)

    def test_and_if_slurm_allows_no_further_step(self):
        # As under MaxStepCount=1, which would hold for the whole cluster.
        self.write_all_before_reading(1000000, patience=15, env=self.with_one_step_only())

    def test_jobs_of_one_machine_may_wait_for_each_other(self):
        job = f"{SLUICE} run -n 1 timeout 60 sh -c 'touch $0; until [ -e $1 ]; do sleep 0.02; done'"
        self.assert_succeeds(self.in_salloc(1, "sh", "-c", f"{job} a b & {job} b a && wait $!"))
