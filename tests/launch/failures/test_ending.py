"""However a job ends, it says why once, has the right exit code, and leaves nothing behind."""

import os
import signal
import time

from harness import FATAL, LaunchTest, subject, wait_until
from job_test import SANITIZED, SLUICE


class ExitCodes(LaunchTest):
    def test_success(self):
        for runs in self.each_form(7, subject(), "sum"):
            self.assert_sums(runs, 7)

    def test_a_code_returned_after_finalize(self):
        for runs in self.each_form(4, subject(), "return", 5):
            self.assertEqual([run.code for run in runs], [5] * len(runs))

    def test_no_code_returned_after_finalize_ends_a_rank_that_is_still_saving(self):
        script = f"{subject()} sum; [ $PMI_RANK = 2 ] && exit 255; sleep 1; echo saved"
        for library in ("sluice",) if SANITIZED else ("sluice", "system"):
            for runs in self.each_form(3, "--grace", 0, "--library", library, "sh", "-c", script):
                self.assertEqual([(run.code, run.err) for run in runs], [(255, "")] * len(runs))
                self.assertEqual(sum(len(run.lines("saved")) for run in runs), 2)

    def test_ranks_that_never_call_mpi_init_need_no_mpi(self):
        strict = {"SLUICE_NO_MPI": ""}
        self.assert_fatal(self.start("-n", 2, "true", env=strict), "without calling MPI_Init", "--no-mpi", code=1)
        self.assert_succeeds(self.start("-n", 2, "--no-mpi", "true", env=strict),
                             self.start("-n", 1, "true", env=strict),
                             self.start_command(SLUICE.with_name("mpiexec"), "-n", 2, "true", env=strict))

    def test_abort_gives_its_code(self):
        for runs in self.each_form(6, subject(), "abort", 42):
            for run in runs:
                self.assert_fatal(run, "rank 5", code=42)

    def test_no_abort_looks_like_success(self):
        for code in (0, 256):
            self.assert_fatal(self.start("-n", 2, "--local-nodes", 2, subject(), "abort", code))

    def test_a_crash_is_named_once_among_many_machines(self):
        run = self.start("-n", 48, "--local-nodes", 48, subject(), "crash")
        self.assert_fatal(run, "rank 47", "SIGKILL", code=137)


class Grace(LaunchTest):
    def survivors(self):
        return sorted(int(path.suffix[1:]) for path in self.directory.glob("survived.*"))

    def start_survivors(self, *options):
        run = self.start("-n", 4, "--grace", 600, *options, subject(), "survive", self.directory)
        return run, run.wait_ready(4)

    def test_survivors_run_on_and_nobody_waits_once_they_are_gone(self):
        run, ranks = self.start_survivors("--local-nodes", 2)
        os.kill(ranks[1][0], signal.SIGKILL)
        self.assert_fatal(run, "rank 1")
        self.assertEqual(self.survivors(), [0, 2, 3])

    def test_after_the_grace_all_are_killed_even_stopped_or_detached(self):
        for runs in self.each_form(3, "--grace", 1, subject(), "stubborn"):
            ranks = {r: p for run in runs for r, p in run.wait_ready(3 // len(runs)).items()}
            os.kill(ranks[0][0], signal.SIGSTOP)
            began = time.monotonic()
            os.kill(ranks[2][0], signal.SIGKILL)
            for run in runs:
                self.assert_fatal(run, "rank 2")
            self.assertGreaterEqual(time.monotonic() - began, 1)
            self.assertEqual(self.processes(), {})

    def test_a_stopped_agent_is_killed_too(self):
        run = self.start("-n", 2, "--local-nodes", 2, "--grace", 0, subject(), "stubborn")
        ranks = run.wait_ready(2)
        os.kill(ranks[1][1], signal.SIGSTOP)
        os.kill(ranks[0][0], signal.SIGKILL)
        self.assert_fatal(run, "rank 0")

    def test_a_dead_agents_ranks_get_their_error_and_are_still_heard(self):
        run, ranks = self.start_survivors("--local-nodes", 2)
        self.assertEqual(self.processes()[ranks[3][1]], "sluice-agent")
        os.kill(ranks[3][1], signal.SIGKILL)
        self.assert_fatal(run, "agent of machine 1", "SIGKILL")
        self.assertEqual(self.survivors(), [0, 1, 2, 3])
        self.assertEqual(len(run.lines("survivor")), 4)

    def test_agents_end_the_job_when_the_launcher_dies(self):
        run, _ = self.start_survivors("--local-nodes", 2)
        os.kill(run.pid, signal.SIGKILL)
        wait_until(lambda: not self.processes(), "everything to end")
        self.assertEqual(self.survivors(), [0, 1, 2, 3])
        self.assertEqual(run.err.count(FATAL + "the launcher died"), 1, run.err)

    def test_ranks_can_print_when_all_our_processes_are_dead(self):
        self.start_survivors()
        ours = [pid for pid, name in self.processes().items() if name.startswith("sluice")]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in ours:
                os.kill(pid, signal_number)
        wait_until(lambda: not self.processes(), "the ranks to end")
        self.assertEqual(self.survivors(), [0, 1, 2, 3])

    def test_a_wrapped_rank_ends_with_its_launcher_whatever_the_silence_limit(self):
        run = self.start("-n", 2, "--silence-limit", "off", "sh", "-c",
                         f"{subject()} until never; exit $?")
        run.wait_ready(2)
        os.kill(run.pid, signal.SIGKILL)
        wait_until(lambda: not self.processes(), "the ranks to end")
        self.assertIn("the agent of machine 0 has died", run.err)

    def test_a_rank_that_prints_after_finalize_is_not_left_blocked(self):
        script = f"{subject()} sum; echo finalized; until [ -e go ]; do sleep 0.05; done; seq 99999"
        run = self.start("-n", 2, "sh", "-c", script)
        wait_until(lambda: len(run.lines("finalized")) == 2, "the ranks")
        ours = [pid for pid, name in self.processes().items() if name.startswith("sluice")]
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for pid in ours:
                os.kill(pid, signal_number)
        (self.directory / "go").touch()
        wait_until(lambda: not self.processes(), "the ranks to end")

    def test_losing_the_output_process_ends_the_job(self):
        run, _ = self.start_survivors()
        os.kill(*[p for p, name in self.processes().items() if name == "sluice-output"], 9)
        self.assert_fatal(run, "output")


class Interrupts(LaunchTest):
    def test_ctrl_c_and_a_hangup_end_the_job_without_a_grace(self):
        for number, send, nodes in [(signal.SIGINT, os.killpg, []),
                                    (signal.SIGINT, os.killpg, ["--local-nodes", 2]),
                                    (signal.SIGHUP, os.kill, ["--local-nodes", 2]),
                                    (signal.SIGHUP, os.kill, [])]:
            shared_memory = set(os.listdir("/dev/shm"))
            run = self.start("-n", 4, *nodes, "--grace", 600, subject(), "stubborn")
            run.wait_ready(4)
            send(run.pid, number)
            self.assert_fatal(run, f"interrupted by {number.name}", code=128 + number)
            self.assertEqual(self.processes(), {})
            new_files = set(os.listdir("/dev/shm")) - shared_memory
            self.assertEqual([name for name in new_files if "sluice" in name], [])

    def test_ctrl_c_is_not_blamed_on_the_ranks_that_it_kills(self):
        run = self.start("-n", 16, "--local-nodes", 8, subject(), "until", "never")
        run.wait_ready(16)
        os.killpg(run.pid, signal.SIGINT)
        self.assert_fatal(run, "interrupted by SIGINT", code=130)

    def test_one_machines_interrupt_ends_the_others(self):
        runs = self.start_nodes(3, "-n", 3, subject(), "until", "never")
        runs[1].wait_ready(1)
        os.kill(runs[1].pid, signal.SIGTERM)
        for run in runs:
            self.assert_fatal(run, "interrupted by SIGTERM", code=143 if run is runs[1] else 75)

    def test_they_give_75_even_if_they_hear_only_of_the_failure(self):
        """Before MPI_Init, no news of the signal itself is sent."""
        runs = self.start_nodes(3, "-n", 3, "--grace", 1, "sh", "-c", "echo begun; exec sleep 100")
        wait_until(lambda: all(run.out for run in runs), "the ranks")
        os.kill(runs[1].pid, signal.SIGTERM)
        self.assertEqual([run.code for run in runs], [75, 143, 75])

    def test_nohup_is_respected(self):
        run = self.start_command("nohup", SLUICE, "run", "-n", 2, subject(), "until", "stop")
        run.wait_ready(2)
        os.killpg(run.pid, signal.SIGHUP)
        (self.directory / "stop").touch()
        self.assertEqual(run.code, 0)

    def test_a_child_from_before_the_job_is_spared(self):
        run = self.start_command("sh", "-c", f"sleep 100 & exec {SLUICE} run -n 1 true")
        self.assert_succeeds(run)
        (sleeper,) = self.processes()
        os.kill(sleeper, signal.SIGKILL)
        wait_until(lambda: not self.processes(), "it to die")
