"""--library system runs the same binary on MPICH itself."""

import os
import signal

import processes
from harness import PATIENCE, LaunchTest, subject, two_programs, wait_until
from job_test import BUILD, HYDRA

SYSTEM = ("--library", "system")


class SystemLibrary(LaunchTest):
    def test_a_job_runs_in_each_form(self):
        for runs in self.each_form(7, *SYSTEM, subject(), "sum"):
            self.assert_sums(runs, 7)

    def test_each_rank_has_its_number_in_sluice_rank(self):
        run = self.start("-n", 2, "--no-mpi", *SYSTEM, "sh", "-c", "echo shots.$SLUICE_RANK")
        self.assertEqual((run.code, run.lines()), (0, ["shots.0", "shots.1"]))

    def test_two_programs(self):
        line, printed = two_programs()
        run = self.start_command(BUILD / "bin/mpiexec", *SYSTEM, *line)
        self.assert_sums([run], 5)
        self.assertEqual(run.lines("application "), printed)

    def test_our_library_is_not_loaded(self):
        run = self.start("-n", 1, *SYSTEM, "ldd", subject())
        self.assert_succeeds(run)
        self.assertIn("libmpich", run.out)
        self.assertNotIn(str(BUILD), run.out)

    def test_nor_is_it_if_the_shell_is_set_up_for_another_launcher(self):
        for variables in ({"LD_LIBRARY_PATH": f"{BUILD}/lib/"},
                          {"LD_AUDIT": f"{BUILD}/lib/libsluice-redirect.so"}):
            run = self.start("-n", 1, *SYSTEM, "ldd", subject(), env=variables)
            self.assert_succeeds(run)
            self.assertNotIn(str(BUILD), run.out)

    def under_a_late_mpiexec(self, *command, env):
        """Brings its banner about: the rank's output outlasts its PMI socket, and mpiexec reads the
        abort when the proxy has told of the rank's end, but has yet to close its own output."""
        script = ('touch started; until [ -e go ]; do sleep 0.02; done; '
                  'exec "$@" 2> >(exec {PMI_FD}>&- >&2; exec cat)')
        run = self.start_command(*HYDRA, "-n", 1, "bash", "-c", script, "bash", *command, env=env)
        wait_until((self.directory / "started").exists, "the rank")
        (proxy,) = [pid for pid in processes.descendants(run.pid)
                    if processes.status(pid).get("PPid") == str(run.pid)]
        with open(f"/proc/{proxy}/fd/1", "w"):
            os.kill(run.pid, signal.SIGSTOP)
            (self.directory / "go").touch()
            wait_until(lambda: not processes.is_alive(proxy), "the proxy to end")
            os.kill(run.pid, signal.SIGCONT)
            run.process.wait(PATIENCE)
        return run

    def test_a_program_that_loads_ours_anyway_is_refused(self):
        program = BUILD / "tests/stoppable"  # it has our folder as its RUNPATH
        wish = {"SLUICE_LIBRARY": "system"}
        runs = [run for runs in self.each_form(3, *SYSTEM, "--grace", 0, program, "saves")
                for run in runs if run.code]
        runs += [self.start_command(*launcher, program, "saves", env=wish)
                 for launcher in ([], [*HYDRA, "-n", 1], [BUILD / "bin/mpiexec", "-n", 1])]
        runs.append(self.under_a_late_mpiexec(program, "saves", env=wish))
        self.assertEqual([(run.code != 0, run.out) for run in runs], [(True, "")] * 9)
        self.assertGreaterEqual(sum("put MPICH's folder" in run.err for run in runs), 7)
        self.assert_sums([self.start("-n", 2, "--library", "sluice", subject(), "sum", env=wish)], 2)

    def test_other_folders_of_libraries_are_kept(self):
        run = self.start("-n", 1, *SYSTEM, "printenv", "LD_LIBRARY_PATH",
                         env={"LD_LIBRARY_PATH": f"/a::{BUILD}/lib:/b"})
        self.assertEqual((run.code, run.out), (0, "/a::/b\n"))

    def test_ranks_are_told_their_placement(self):
        script = ("echo cmd=get key=PMI_process_mapping >&$PMI_FD; read -u $PMI_FD reply; "
                  "echo $PMI_RANK $MPI_LOCALRANKID $MPI_LOCALNRANKS ${reply##*=}")
        run = self.start("-n", 3, "--local-nodes", 2, *SYSTEM, "bash", "-c", script)
        self.assert_succeeds(run)
        self.assertEqual(run.lines(), [f"{place} (vector,(0,1,2),(1,1,1))"
                                       for place in ("0 0 2", "1 1 2", "2 0 1")])

    def test_a_failure_ends_the_job_everywhere(self):
        for mode, code in [(("abort", 42), 42), (("crash",), 137), (("quit",), 1)]:
            for runs in self.each_form(3, *SYSTEM, "--grace", 0, subject(), *mode):
                for run in runs:
                    self.assert_fatal(run, "rank 2", code=code)

    def test_a_rank_that_has_exited_is_blamed_before_one_that_got_an_error_from_it(self):
        os.mkfifo(self.directory / "turn")
        script = ("[ $PMI_RANK = 1 ] && { read < turn; exit 3; }; exec 20> turn; "
                  "echo cmd=abort exitcode=473550351 >&$PMI_FD; sleep 0.2; echo >&20; sleep 1000")
        for run in self.start_nodes(2, "-n", 2, *SYSTEM, "--grace", 0, "bash", "-c", script):
            self.assert_fatal(run, "rank 1", code=3)

    def test_an_mpi_error_ends_the_job(self):
        run = self.start("-n", 3, "--local-nodes", 3, *SYSTEM, "--grace", 0, subject(), "misuse")
        self.assert_fatal(run, "rank 2")

    def test_a_death_is_named_before_the_mpi_errors_that_it_causes(self):
        script = ("if [ $PMI_RANK = 0 ]; then echo cmd=abort exitcode=339332623 >&$PMI_FD; "
                  "touch aborted; exit 15; fi; until [ -e aborted ]; do sleep 0.05; done; kill -9 $$")
        run = self.start("-n", 2, "--local-nodes", 2, *SYSTEM, "bash", "-c", script)
        self.assert_fatal(run, "rank 1", "SIGKILL")

    def test_a_rank_that_never_starts_mpi_is_no_hang(self):
        script = f'[ $PMI_RANK = 1 ] || exec {subject()} sum'
        for runs in self.each_form(3, *SYSTEM, "--grace", 0, "sh", "-c", script):
            for run in runs:
                self.assert_fatal(run, "rank 1", "MPI_Init")

    def test_a_silent_machine_ends_the_job(self):
        runs = self.start_nodes(3, "-n", 3, *SYSTEM, "--grace", 0, subject(), "until", "never")
        runs[2].wait_ready(1)
        os.kill(runs[2].pid, signal.SIGSTOP)
        for run in runs[:2]:
            self.assert_fatal(run, "machine 2", "silent")
        os.kill(runs[2].pid, signal.SIGCONT)
        self.assert_fatal(runs[2])
