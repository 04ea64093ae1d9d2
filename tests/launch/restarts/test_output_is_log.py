"""A restart repeats output only into a terminal, or into what the user has declared a log."""
# Each test runs by itself.

import itertools
import os

import slurm
import ssh_hosts
from harness import SECRET, LaunchTest, wait_until
from job_test import SLUICE, free_port
from network import address

# It prints to the descriptor in its first argument, and is killed after its first result.
FILTER = ("touch ran; read word; echo $SLUICE_ATTEMPT $word >&$0; "
          "[ $SLUICE_ATTEMPT = 1 ] || kill -9 $$")
BOTH_ATTEMPTS = ["0 record", "1 record"]
SINKS = "> out", ">> out", "<> out", "> >(grep record > out)"
# (a descriptor, the redirections that bring it into the file `out`)
WAYS_OUT = [
    *((1, f"1{sink} {errors}") for sink in SINKS for errors in ("", "2>&1")),
    (1, ">> out 2>> out"),
    *((3, f"> /dev/null 3{sink} {errors}") for sink in SINKS for errors in ("", "2>&3")),
]
DECLARATIONS = {"options": "--output-is-log"}, {"variable": "SLUICE_OUTPUT_IS_LOG=1"}


class Rule:
    """A launcher's class has `forms`, the words of each of its ways to start a job."""

    def shell(self, line, script):
        return self.start_command("bash", "-c", line, script, env={"SLUICE_SECRET": SECRET})

    def in_each_form(self, descriptor, redirections, options="", variable="", script=FILTER):
        (self.directory / "in").write_text("record\n")
        for form in self.forms():
            (self.directory / "out").write_text("")
            before = set(self.processes())
            line = (f"unset SLUICE_OUTPUT_IS_LOG; {variable} exec {SLUICE} run --restarts 1 "
                    f'{options} {form} bash -c "$0" {descriptor} < in {redirections}')
            run = self.shell(line, script)
            run.process.wait(60)
            wait_until(lambda before=before: set(self.processes()) <= before, "the pipe's reader")
            yield run

    def lines(self):
        return (self.directory / "out").read_text().splitlines()

    def results(self):
        return [line for line in self.lines() if not line.startswith("sluice: ")]

    def assert_all_are_refused(self, **job):
        for descriptor, redirections in WAYS_OUT:
            for run in self.in_each_form(descriptor, redirections, **job):
                self.assertEqual((run.code, self.results()), (2, []), f"{redirections}: {run.err}")
                self.assertFalse((self.directory / "ran").exists())
                if "grep" not in redirections or "2>&" not in redirections:
                    said = run.err + "".join(self.lines())
                    self.assertIn("--output-is-log", said)
                    self.assertIn("standard output" if descriptor == 1 else "descriptor", said)


class OnOneHost(Rule, LaunchTest):
    def forms(self):
        joining = f"--nodes 1 --node-id 0 --join 127.0.0.1:{free_port()}"
        return [f"-n 1 {form}" for form in ("", "--local-nodes 1", joining)]

    def test_a_file_or_pipe_is_refused_before_any_rank_runs(self):
        for variable in "", "SLUICE_OUTPUT_IS_LOG=0":
            self.assert_all_are_refused(variable=variable)

    def test_one_that_is_declared_a_log_keeps_all_attempts(self):
        for way, declaration in zip(WAYS_OUT, itertools.cycle(DECLARATIONS), strict=False):
            for run in self.in_each_form(*way, **declaration):
                self.assertEqual((run.code, self.results()), (0, BOTH_ATTEMPTS), (way, run.err))

    def test_a_terminal_or_nothing_needs_no_declaration(self):
        screen, terminal = os.openpty()
        self.addCleanup(os.close, screen)
        self.addCleanup(os.close, terminal)
        for device in "/dev/null", os.ttyname(terminal):
            for others in "", "3>&1", "3< in", "3> out 3>&-":
                for run in self.in_each_form(1, f"> {device} {others}"):
                    self.assertEqual(run.code, 0, run.err)

    def test_a_reader_that_picks_results_out_of_a_log_gets_each_once(self):
        for run in self.in_each_form(1, "> >(grep record > out) 2>&1"):
            self.assertTrue(run.code != 0 or len(self.results()) == 1, "a result comes twice")

    def test_no_filter_that_repeats_its_results_is_a_success(self):
        first = "[ $SLUICE_ATTEMPT = 0 ]"
        for options, script in (
            *(("", f"seq 100000 | ({first} && head -c {cut} || cat)") for cut in (1, 1892, 4098)),
            ("", "echo ok; echo ok"),
            ("", f"{first} && seq 2 || seq 3 | tac"),
            ("--restarts 2 --label",
             "set 5 2 9; shift $SLUICE_ATTEMPT; seq $1; (($1 == 9)) || kill -9 $$"),
            ("", "seq 9000000; echo $SLUICE_ATTEMPT"),
            ("", "echo worker $$; cat"),
        ):
            killed = f"{script}; ! {first} || kill -9 $$"
            for redirections in "> out", "> out 2>&1", "> >(cat > out) 2>&1":
                for run in self.in_each_form(1, redirections, options, script=killed):
                    self.assertEqual((run.code, self.results()), (2, []), (script, redirections))


class OverSsh(Rule, ssh_hosts.SshTest):
    HOSTS = 2

    def forms(self):
        return [f"-n 2 --hosts {address(0)},{address(1)}"]

    def test_a_file_or_pipe_is_refused_before_any_rank_runs(self):
        self.assert_all_are_refused()


class UnderSlurm(slurm.SlurmTest):
    def test_a_batch_jobs_default_output_is_no_log_until_it_is_declared_one(self):
        (self.directory / "in").write_text("record\n")
        for option, code, results in ("", 2, []), ("--output-is-log", 0, BOTH_ATTEMPTS):
            line = (f"unset SLUICE_OUTPUT_IS_LOG; {SLUICE} run -n 1 --restarts 1 {option} "
                    f"bash -c '{FILTER}' 1 < in")
            run = self.start_command("sbatch", "--quiet", "--wait", "-N1", "-oout", "--wrap", line)
            self.assertEqual(run.code, code, run.err)
            lines = (self.directory / "out").read_text().splitlines()
            self.assertEqual([line for line in lines if "record" in line], results)
