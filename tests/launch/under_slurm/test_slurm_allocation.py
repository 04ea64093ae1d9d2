"""A `sluice run` that spreads itself over an allocation keeps its promises on signals and output."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time

import processes
import slurm
from harness import subject, sums, wait_until
from job_test import BUILD, SLUICE

WRAPPER = ("sh", "-c", '"$@"; exit $?', "sh")


class Allocation(slurm.SlurmTest):
    def spread(self, *arguments, redirection="", **streams):
        """The launcher's own process id goes to the file `pid`."""
        return self.start_command("salloc", "--quiet", "-N", 3, "sh", "-c",
                                  f'echo $$ > pid; exec "$@" {redirection}', "sh", SLUICE, "run",
                                  "--report", "report", *arguments, **streams)

    def send(self, number):
        os.kill(int((self.directory / "pid").read_text()), number)

    def report(self):
        return json.loads((self.directory / "report").read_text())

    def assert_ends_with(self, run, code):
        self.assertEqual(run.code, code, run.err)
        wait_until(lambda: not self.processes(), "the job to end")
        self.assertEqual(self.report()["exit_code"], code)

    def test_a_signal_reaches_the_programs_and_spares_their_wrappers(self):
        for number in (signal.SIGTERM, signal.SIGUSR1):
            run = self.spread("-n", 6, "--grace", 600, *WRAPPER, subject(), "checkpoint")
            run.wait_ready(6)
            self.send(number)
            self.assert_ends_with(run, 143 if number == signal.SIGTERM else 0)
            self.assertNotIn("job-fatal", run.err)
            self.assertEqual(run.lines("checkpoint"),
                             [f"checkpoint {rank} on {number}: 15" for rank in range(6)])

    def test_a_signal_arrives_even_if_slurm_allows_no_further_step(self):
        script = "trap 'echo got it' USR1; touch ready; until [ -e stop ]; do sleep 0.05; done"
        run = self.spread("-n", 1, "sh", "-c", script, env=self.with_one_step_only())
        wait_until((self.directory / "ready").exists, "the rank")
        self.send(signal.SIGUSR1)
        time.sleep(3)
        (self.directory / "stop").touch()
        self.assert_ends_with(run, 0)
        self.assertEqual(run.out, "got it\n")

    @contextlib.contextmanager
    def signal_a_batch_job_of_one_node(self, start, *options):
        script = "trap 'touch got' USR1; touch ready; until [ -e stop ]; do sleep 0.05; done"
        run = self.start_command("sbatch", "--quiet", "--wait", "-N", 1, "-o", "log", "--wrap",
                                 f'{start} {SLUICE} run -n 1 sh -c "{script}"')
        wait_until((self.directory / "ready").exists, "the rank")
        self.assert_succeeds(self.start_command("scancel", "--me", "--signal=USR1", *options))
        try:
            yield
        finally:
            (self.directory / "stop").touch()
            run.process.wait()
            wait_until(lambda: not self.processes(), "the job to end")

    def test_slurms_signal_reaches_a_batch_job_of_one_node(self):
        with self.signal_a_batch_job_of_one_node(""):
            time.sleep(3)
            self.assertTrue((self.directory / "got").exists())

    def in_batch_script(self, script, *options):
        (self.directory / "job").write_text(f"#!/bin/bash\n{script}\n")
        run = self.start_command("sbatch", "--quiet", "--wait", "-o", "out", *options, "job")
        self.assertEqual(run.code, 0, (self.directory / "out").read_text())
        return (self.directory / "out").read_text()

    def test_a_batch_job_of_one_machine_keeps_the_scripts_descriptors_and_node(self):
        rank = "cat $0 >&3; echo $SLURM_STEP_ID $SLURMD_NODENAME >&4"
        out = self.in_batch_script(f"{BUILD}/bin/mpiexec -n 1 sh -c '{rank}' <(echo input) 3> three 4> four\n"
                                   "echo 0 $SLURMD_NODENAME", "-N", 2)
        self.assertEqual([(self.directory / name).read_text() for name in ("three", "four")], ["input\n", out])

    def test_a_batch_job_of_one_machine_runs_where_there_is_no_srun(self):
        out = self.in_batch_script(f"PATH=/nowhere {SLUICE} run -n 2 {subject()} sum", "-N", 1)
        self.assertEqual(sorted(out.splitlines()), sums(2))

    def test_settings_for_one_rank_reach_the_ranks_and_not_srun(self):
        settings = {"SLURM_CPUS_PER_TASK": "1", "SLURM_TRES_PER_TASK": "cpu=1", "SLURM_HINT": "nomultithread"}
        env = self.with_one_step_only()
        srun = self.directory / "srun"
        srun.write_text(srun.read_text().replace("\nexec", '\n{ echo "$*"; env; } > seen\nexec'))
        run = self.in_salloc(2, "env", *(f"{name}={value}" for name, value in settings.items()),
                             BUILD / "bin/mpiexec", "-n", 2, "printenv", *settings, env=env)
        self.assert_succeeds(run)
        self.assertEqual(run.lines(), sorted([*settings.values()] * 2))
        seen = (self.directory / "seen").read_text()
        self.assertIn("--cpu-bind=none", seen)
        for name in settings:
            self.assertNotIn(f"\n{name}=", seen)

    def test_a_signal_for_a_batch_script_that_has_become_the_launcher_reaches_the_ranks(self):
        with self.signal_a_batch_job_of_one_node("exec", "--batch"):
            wait_until((self.directory / "got").exists, "the signal to arrive")

    def test_a_first_sigterm_after_the_job_leaves_a_slow_reader_the_grace(self):
        run = self.spread("-n", 3, "--grace", 600, "seq", 20000, stdout=subprocess.PIPE)
        wait_until((self.directory / "report").exists, "the job's end")
        wait_until(lambda: "srun" not in self.processes().values(), "srun to finish")
        self.send(signal.SIGTERM)
        time.sleep(1)
        self.assertEqual(len(run.process.communicate()[0].splitlines()), 3 * 20000)
        self.assert_ends_with(run, 0)

    def test_and_the_loss_is_told_if_that_runs_out(self):
        run = self.spread("-n", 3, "--grace", 0.2, "seq", 20000, stdout=subprocess.PIPE)
        wait_until((self.directory / "report").exists, "the job's end")
        wait_until(lambda: "srun" not in self.processes().values(), "srun to finish")
        self.send(signal.SIGTERM)
        self.assert_ends_with(run, 1)
        run.process.stdout.close()
        self.assertIn("output was lost", run.err)

    def test_a_reader_has_the_grace_also_if_the_ranks_save_and_exit_with_a_code_of_their_own(self):
        script = f"{subject()} checkpoint >&2; seq 20000; exit 3"
        run = self.spread("-n", 3, "--grace", 600, "sh", "-c", script, stdout=subprocess.PIPE)
        wait_until(lambda: run.err.count("ready") == 3, "the ranks")
        self.send(signal.SIGTERM)
        wait_until(lambda: "srun" not in self.processes().values(), "srun to finish")
        time.sleep(2)
        self.assertEqual(len(run.process.communicate()[0].splitlines()), 3 * 20000)
        self.assert_ends_with(run, 3)

    def test_a_report_goes_to_any_descriptor_of_the_users(self):
        command = f"{SLUICE} run -n 3 --report /dev/fd/4 echo line"
        run = self.in_salloc(3, "sh", "-c", f"{command} 4> report")
        self.assert_ends_with(run, 0)
        self.assertEqual((run.out, run.err), ("line\n" * 3, ""))
        self.assert_refused(self.in_salloc(3, "sh", "-c", f"{command} 4>&-"), "/dev/fd/4")

    def test_nobody_waits_for_a_machine_that_has_failed_before_the_join(self):
        run = self.in_salloc(3, SLUICE, "run", "-n", 3, "--join-timeout", 600, "--report",
                             "/no/such/report", "true")
        self.assertEqual(run.code, 1)
        self.assertIn("cannot write the report /no/such/report", run.err)
        wait_until(lambda: not self.processes(), "the job to end")

    def test_a_report_on_the_output_comes_last_and_knows_of_every_machine(self):
        script = "[ $PMI_RANK != 2 ] || { (sleep 2; echo late; exec sleep 1000) & }"
        run = self.in_salloc(3, SLUICE, "run", "-n", 3, "--linger", 4, "--report", "/dev/stdout", "sh", "-c", script)
        self.assertEqual(run.code, 1)
        self.assertTrue(run.out.startswith("late\n"), run.out)
        self.assertEqual(json.loads(run.out.removeprefix("late\n"))["exit_code"], 1)

    def test_an_error_on_the_input_does_not_pass_for_its_end(self):
        for length in 100, 100_000:
            ours, theirs = socket.socketpair()
            with ours, theirs:
                theirs.send(b"unread, so that closing resets the socket")
                run = self.spread("-n", 3, "cat", stdin=theirs.fileno())
                ours.sendall(b"x" * length)
                wait_until(lambda: len(run.out) == length, "rank 0 to read")
            self.assert_ends_with(run, 1)
            self.assertIn("input was cut short", run.err)

    def test_the_ranks_do_not_inherit_our_labels(self):
        run = self.spread("-n", 3, "sh", "-c", 'echo "${SLURM_LABELIO-unset}"')
        self.assert_ends_with(run, 0)
        self.assertEqual(run.out, "unset\n" * 3)

    def test_a_job_that_was_submitted_from_a_step_spreads_over_its_own_nodes(self):
        job = f"{SLUICE} run -n 3 printenv SLURMD_NODENAME"
        for submit in (("sbatch", "--wait", "-o", "out", "--wrap", job),
                       ("salloc", "sh", "-c", f"{job} > out")):
            run = self.start_command("srun", "-N", 1, submit[0], "--quiet", "-N", 3, *submit[1:])
            self.assertEqual(run.code, 0, run.err)
            self.assertEqual(sorted((self.directory / "out").read_text().split()),
                             list(slurm.NODES.values()))

    def test_nor_does_the_submitters_step_mislead_a_daemon_or_a_program_that_runs_alone(self):
        spread = f"sleep 0.3; {SLUICE} run -n 3 printenv SLURMD_NODENAME"
        (self.directory / "job").write_text(
            f"#!/bin/sh\nLD_LIBRARY_PATH={BUILD}/lib {subject()} sum\nsetsid --fork sh -c '{spread}' | sort\n")
        run = self.start_command("srun", "-N", 2, "sh", "-c",
                                 "[ $SLURM_PROCID = 1 ] || sbatch --quiet --wait -N 3 -n 3 -o out job")
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual((self.directory / "out").read_text().splitlines(),
                         [*sums(1), *slurm.NODES.values()])

    def test_an_salloc_in_a_batch_script_runs_a_job_of_one_machine_on_its_own_node(self):
        job = f"salloc --quiet -w node10 {SLUICE} run -n 1 printenv SLURMD_NODENAME"
        self.assert_succeeds(
            self.start_command("sbatch", "--quiet", "--wait", "-w", "node08", "-o", "out", "--wrap", job))
        self.assertEqual((self.directory / "out").read_text(), "node10\n")

    def test_a_sigterm_that_the_machines_have_had_already_is_no_second_one(self):
        script = f"trap '' TERM; exec {subject()} until stop"
        run = self.spread("-n", 3, "--grace", 600, "sh", "-c", script)
        for _, machine in run.wait_ready(3).values():
            os.kill(machine, signal.SIGTERM)
        time.sleep(1)
        self.send(signal.SIGTERM)
        time.sleep(2)
        (self.directory / "stop").touch()
        self.assert_ends_with(run, 143)
        self.assertIn("have ended in good order", run.err)

    def test_ctrl_c_or_a_second_sigterm_ends_the_job(self):
        for numbers in ([signal.SIGINT], [signal.SIGTERM] * 2):
            run = self.spread("-n", 3, "--grace", 600, subject(), "stubborn")
            run.wait_ready(3)
            for number in numbers:
                self.send(number)
                if number == signal.SIGTERM:
                    wait_until(lambda: "SIGTERM" in run.err, "the signal to arrive")
                    time.sleep(1)
            self.assert_ends_with(run, 128 + numbers[0])
            self.assertIn(f"interrupted by {numbers[0].name}", run.err)

    def test_a_full_disk_fails_the_run(self):
        with open("/dev/full", "w") as full:
            run = self.spread("-n", 3, "seq", 100000, stdout=full)
        self.assert_ends_with(run, 1)
        self.assert_refused(run, "No space left")

    def test_long_lines_stay_whole(self):
        script = 'yes $(printf "%05000d" 0 | tr 0 $PMI_RANK) | head -n 300 | tee /dev/stderr'
        run = self.spread("-n", 6, "sh", "-c", script)
        self.assert_ends_with(run, 0)
        for text in (run.out, run.err):
            self.assertTrue(sorted(text.splitlines()) ==
                            [str(rank) * 5000 for rank in range(6) for _ in range(300)])

    def test_a_stalled_reader_loses_nothing(self):
        run = self.spread("-n", 3, "seq", 150000, stdout=subprocess.PIPE)
        time.sleep(25)  # longer than a machine may be silent
        self.assertEqual(len(run.process.communicate()[0].splitlines()), 3 * 150000)
        self.assert_ends_with(run, 0)

    def test_any_bytes_pass_both_ways_unchanged(self):
        data = b"\n\n0: x\n" + random.Random(1).randbytes(3 << 20) + b"no end"
        run = self.spread("-n", 3, "cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.assertTrue(run.process.communicate(data)[0] == data)
        self.assert_ends_with(run, 0)

    def test_a_prompt_is_shown_and_can_be_answered_from_a_terminal(self):
        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        script = '[ $PMI_RANK = 0 ] || exit 0; printf "Name: "; read name; echo "$name"'
        run = self.spread("-n", 3, "sh", "-c", script, redirection=f"< {os.ttyname(terminal)}")
        wait_until(lambda: run.out == "Name: ", "the prompt")
        os.write(keyboard, b"x\n")
        self.assert_ends_with(run, 0)
        self.assertEqual(run.out, "Name: x\n")

    def test_a_job_in_the_background_of_a_terminal_runs_to_its_end(self):
        keyboard, terminal = os.openpty()
        self.addCleanup(os.close, keyboard)
        self.addCleanup(os.close, terminal)
        script = f"set -m; {SLUICE} run -n 3 echo line > out & wait $!"
        run = self.start_command("salloc", "--quiet", "-N", 3, "sh", "-c",
                                 f'exec setsid --wait --ctty bash -c "$0" <> {os.ttyname(terminal)} 2>&0',
                                 script)
        self.assertEqual(run.code, 0)
        self.assertEqual((self.directory / "out").read_text(), "line\n" * 3)

    def test_a_user_signal_waits_for_machines_that_are_slow_to_start(self):
        prolog = self.directory / "prolog"
        prolog.write_text("#!/bin/sh\ntouch slow\nuntil [ -e go ]; do sleep 0.05; done\n")
        prolog.chmod(0o755)
        run = self.spread("-n", 6, subject(), "checkpoint", env={"SLURM_TASK_PROLOG": str(prolog)})
        wait_until((self.directory / "slow").exists, "the prolog")
        self.send(signal.SIGUSR1)
        time.sleep(3)
        (self.directory / "go").touch()
        self.assert_ends_with(run, 0)
        self.assertEqual(len(run.lines("checkpoint")), 6)

    def test_the_report_knows_of_a_filter_that_another_machine_had_to_kill(self):
        """Nor may Slurm's WaitTime cut that machine's wait short."""
        run = self.spread("-n", 3, "--linger", 4, "sh", "-c", "[ $PMI_RANK != 2 ] || sleep 1000 &",
                          env={"SLURM_WAIT": "1"})
        self.assert_ends_with(run, 1)
        self.assertIn("output may be lost", run.err)

    def test_the_report_does_not_replace_the_file_that_has_the_output(self):
        self.assert_succeeds(self.spread("-n", 3, "echo", "line", redirection="> report"))
        self.assertRegex((self.directory / "report").read_text(), r'\A(line\n){3}{\n  "version"')

    def in_salloc(self, nodes, *command, **keywords):
        return self.start_command("salloc", "--quiet", "-N", nodes, *command, **keywords)

    def test_a_job_of_one_machine_runs_on_a_node(self):
        for nodes, ranks in ((1, 2), (3, 1)):
            run = self.in_salloc(nodes, SLUICE, "run", "-n", ranks, "printenv", "SLURMD_NODENAME")
            self.assert_succeeds(run)
            self.assertRegex(run.out, rf"\A(node\d+\n){{{ranks}}}\Z")

    def test_a_file_of_hosts_for_srun_is_ignored(self):
        (self.directory / "hosts").write_text("node08\nnode08\nnode09\nnode10\n")
        run = self.in_salloc(3, "env", "SLURM_HOSTFILE=hosts", "SLURM_DISTRIBUTION=arbitrary", SLUICE,
                             "run", "-n", 3, "printenv", "SLURMD_NODENAME")
        self.assertEqual((run.code, run.lines()), (0, list(slurm.NODES.values())), run.err)

    def test_so_are_the_variables_by_which_srun_packs_steps(self):
        for variable in "SLURM_EXACT=1", "SLURM_EXCLUSIVE=":
            for ranks in 1, 3:
                self.assert_succeeds(self.in_salloc(3, "env", variable, SLUICE, "run", "-n", ranks, "true"))

    def start_behind_a_step(self, script):
        return self.in_salloc(2, "sh", "-c", 'srun --quiet --whole sh -c "touch busy; $0" & '
                              "until [ -e busy ]; do sleep 0.05; done; "
                              f"{SLUICE} run -n 2 true && wait $!", script)

    def test_a_short_wait_for_the_last_step_is_not_worth_a_line(self):
        self.assert_succeeds(self.start_behind_a_step("sleep 1"))

    def test_a_long_wait_for_the_last_step_is_explained(self):
        run = self.start_behind_a_step("until [ -e stop ]; do sleep 0.05; done")
        wait_until(lambda: "the start waits for Slurm" in run.err, "the notice")
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0, run.err)

    def test_the_report_counts_the_machines_even_if_srun_starts_none(self):
        env = self.with_one_step_only()
        (self.directory / "srun").write_text("#!/bin/sh\nexit 1\n")
        self.assert_ends_with(self.spread("-n", 3, "true", env=env), 1)
        self.assertEqual(self.report()["nodes"], 3)

    def test_input_that_rank_0_has_not_read_is_left_for_the_script(self):
        (self.directory / "shots").write_text("1\n2\n3\n4\n")
        idle = f"while read shot; do {SLUICE} run -n 2 sh -c 'echo $0' $shot; done"
        reading = idle.replace("echo $0", 'read more; [ -z "$more" ] || echo $0+$more')
        for loop, printed in ((idle, "1 1 2 2 3 3 4 4"), (reading, "1+2 3+4")):
            for script in (f"{loop} < shots", f"cat shots | {loop}"):
                with self.subTest(script):
                    run = self.in_salloc(2, "sh", "-c", script)
                    self.assert_succeeds(run)
                    self.assertEqual(run.out.split(), printed.split())

    def test_input_from_a_file_arrives_whole_at_any_length(self):
        for length in (0, 1, 4096, 4097, 300000):
            data = random.Random(length).randbytes(length)
            (self.directory / "in").write_bytes(data)
            self.assert_ends_with(self.spread("-n", 3, "cat", redirection="< in > out"), 0)
            self.assertTrue((self.directory / "out").read_bytes() == data, length)

    def test_a_killed_agent_gives_the_jobs_exit_code(self):
        run = self.spread("-n", 3, "--grace", 1, subject(), "until", "stop")
        os.kill(run.wait_ready(3)[2][1], signal.SIGKILL)
        self.assert_ends_with(run, 75)

    def test_a_killed_srun_is_named_in_a_line_and_in_the_report(self):
        run = self.spread("-n", 3, subject(), "until", "stop")
        run.wait_ready(3)
        launcher = (self.directory / "pid").read_text().strip()
        os.kill(next(pid for pid, name in self.processes().items()
                     if name == "srun" and processes.status(pid)["PPid"] == launcher), signal.SIGKILL)
        self.assert_ends_with(run, 1)
        self.assert_fatal(run, "srun was killed by SIGKILL")
        self.assertEqual(self.report()["fatal_error"], "srun was killed by SIGKILL")
