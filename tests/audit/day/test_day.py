"""A user's day: a healthy job in the surroundings that real clusters give it.

Each scenario runs habits.c on one machine and on three, with a pool that must overflow.
With DAY_MPI=mpich or DAY_MPI=openmpi, the same scenarios run under that library instead.
"""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import processes
from job_test import BUILD, HYDRA, JobTest, scratch_folder

LIBRARY = os.environ.get("DAY_MPI", "sluice")
PATIENCE = 120  # seconds; only a hang takes this long
NOBODY = ["setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups"]
UNUSED_USERS = itertools.count(1_000_000 + 100 * os.getpid())
only_sluice = unittest.skipUnless(LIBRARY == "sluice", "it reads Sluice's messages")
needs_root = unittest.skipUnless(os.geteuid() == 0, "needs root")


def with_mount(*arguments):
    """The start of a command line whose program alone sees this mount."""
    return ["unshare", "--mount", "sh", "-c", f'mount {" ".join(arguments)} && exec "$@"', "sh"]


def with_clock_at(seconds):
    """A time namespace whose monotonic clock is that far ahead of the kernel's own.

    The shell is there because `unshare` stops when its child does, which the launcher would see."""
    return ["unshare", "--time", "--monotonic", seconds, "--fork", "sh", "-c", '"$@"; exit', "sh"]


def on_cores(count):
    return ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:count]))]


def as_a_user_without_processes():
    """`ulimit -u` counts all of a user's processes, even dead ones that nobody has waited for."""
    user = next(UNUSED_USERS)
    return ["setpriv", "--reuid", user, "--regid", user, "--clear-groups"]


class Job:
    """One run of habits.c, in a folder of its own."""

    def __init__(self, command, ranks, parent_folder):
        self.ranks = ranks
        self.folder = Path(tempfile.mkdtemp(dir=parent_folder))
        self.folder.chmod(0o777)
        with open(self.folder / "output", "w") as output:
            self.process = subprocess.Popen(
                [str(word) for word in command], cwd=self.folder, stdin=subprocess.DEVNULL,
                stdout=output, stderr=output, start_new_session=True)

    def lines(self, prefix=""):
        lines = (self.folder / "output").read_text(errors="replace").splitlines()
        return [line for line in lines if line.startswith(prefix)]

    def waiting_ranks(self):
        """The pids of all ranks, once each has reached the habit "wait"."""
        processes.wait_until(lambda: len(self.lines("waiting ")) == self.ranks, PATIENCE,
                             "the ranks")
        return [int(line.split()[1]) for line in self.lines("waiting ")]

    def go_on(self):
        (self.folder / "go").touch()


class Day(JobTest):
    @classmethod
    def setUpClass(cls):
        # Another user may not be able to read the build's folder, so the jobs run on a copy.
        cls.home = scratch_folder(cls.addClassCleanup)
        cls.home.chmod(0o755)
        shutil.copytree(BUILD / "bin", cls.home / "bin", symlinks=True)
        shutil.copytree(BUILD / "lib", cls.home / "lib", symlinks=True)
        compiler = "mpicc.openmpi" if LIBRARY == "openmpi" else "mpicc.mpich"
        subprocess.run([compiler, "-O1", "-g", "-fopenmp", Path(__file__).with_name("habits.c"),
                        "-o", cls.home / "habits", "-lm"], check=True)

    def setUp(self):
        super().setUp()
        self.scratch.chmod(0o755)

    def launchers(self, options):
        if LIBRARY == "mpich":
            return [["mpiexec.mpich"]]
        if LIBRARY == "openmpi":
            return [["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]]
        run = [self.home / "bin" / "sluice", "run", "--pool", "64K", "--report", "report.json"]
        return [[*run, *options], [*run, *options, "--local-nodes", 3]]

    def jobs(self, *habits, around=(), wrapper=(), options=(), ranks=6):
        """Starts a job in each form in turn. `around` precedes the launcher, `wrapper` each rank."""
        for launcher in self.launchers(options):
            yield Job([*around, *launcher, "-n", ranks, *wrapper, self.home / "habits", *habits],
                      ranks, self.scratch)

    def assert_right(self, job):
        self.assertEqual(job.process.wait(PATIENCE), 0, "\n".join(job.lines()))
        self.assertCountEqual(job.lines("right on "),
                              [f"right on {rank} of {job.ranks}" for rank in range(job.ranks)])
        if LIBRARY == "sluice":
            self.assert_overflowed(json.loads((job.folder / "report.json").read_text()))

    def assert_survives(self, *habits, **surroundings):
        for job in self.jobs(*habits, **surroundings):
            self.assert_right(job)

    def failure_of(self, job):
        self.assertNotEqual(job.process.wait(PATIENCE), 0)
        return "\n".join(job.lines())

    def under_mpiexec(self, around=(), wrapper=()):
        """Sluice's library under MPICH's launcher."""
        return Job([*around, *HYDRA, "-hosts", "a,b", "-genv", "LD_LIBRARY_PATH", self.home / "lib",
                    "-n", 4, *wrapper, self.home / "habits"], 4, self.scratch)

    # What the program does

    def test_child_processes(self):
        self.assert_survives("fork", "child-dies", "system", "popen")

    def test_timers_that_interrupt_every_call(self):
        self.assert_survives("alarms", "profiler")

    def test_signals_that_the_program_waits_for_or_ignores(self):
        self.assert_survives("sigwait", "ignore-children")

    def test_floating_point_traps(self):
        self.assert_survives("traps")

    def test_a_cleared_environment(self):
        self.assert_survives("clearenv")

    def test_a_program_that_uses_up_its_descriptors(self):
        self.assert_survives("no-descriptors", around=["prlimit", "--nofile=256"])

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 3, "needs three cores")
    def test_openmp_threads_are_not_confined_to_their_ranks_core(self):
        self.assert_survives("two-threads", ranks=3,
                             around=[*on_cores(3), "env", "OMP_NUM_THREADS=2"])

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 6, "needs six cores")
    def test_nor_are_they_if_only_a_wrapper_asks_for_them(self):
        self.assert_survives("two-threads", around=[*on_cores(6), "env", "-u", "OMP_NUM_THREADS"],
                             wrapper=["env", "OMP_NUM_THREADS=2"])

    # Where it runs

    def test_low_limits(self):
        self.assert_survives(around=["prlimit", "--nofile=128", "--memlock=0", "--stack=524288",
                                     "--as=1073741824"])

    @only_sluice
    def test_too_little_address_space_is_named_with_the_size_that_would_do(self):
        run = [self.home / "bin" / "sluice", "run", "-n", 4]

        def limited(mib):
            return ["prlimit", f"--as={mib << 20}"]

        for job in (self.under_mpiexec(wrapper=limited(80)),
                    Job([*run, *limited(80), self.home / "habits"], 4, self.scratch)):
            output = self.failure_of(job)
            self.assertRegex(output, r"needs at least \d+ MiB .* `ulimit -v` allows 80 MiB")
            self.assertNotIn("without calling", output)
        enough = int(re.search(r"at least (\d+)", output)[1]) + 8  # the program allocates too
        job = Job([*run, *limited(enough), self.home / "habits"], 4, self.scratch)
        self.assertEqual(job.process.wait(PATIENCE), 0, job.lines())

    @only_sluice
    @needs_root
    def test_too_few_processes_are_named_wherever_they_run_out(self):
        for limit in range(1, 16):  # six ranks have 18 threads
            around = [*as_a_user_without_processes(), "prlimit", f"--nproc={limit}"]
            self.assertIn(f"`ulimit -u` ({limit})", self.failure_of(next(self.jobs(around=around))))

    @only_sluice
    @needs_root
    def test_a_rank_that_cannot_start_a_thread_is_not_said_to_have_skipped_mpi_init(self):
        script = 'test $PMI_RANK != 2 || set -- prlimit --nproc=1 "$@"; exec "$@"'
        output = self.failure_of(self.under_mpiexec(around=as_a_user_without_processes(),
                                                    wrapper=["sh", "-c", script, "sh"]))
        self.assertIn("`ulimit -u` (1)", output)
        self.assertIn("rank 2 ended during MPI_Init", output)

    @needs_root
    def test_ranks_whose_clocks_are_far_ahead_of_their_launchers(self):
        self.assert_survives(wrapper=with_clock_at(100_000))

    @needs_root
    def test_ranks_whose_clocks_are_far_behind_wait_for_longer_than_the_silence_limit(self):
        jobs = list(self.jobs("wait", around=with_clock_at(100_000), wrapper=with_clock_at(0)))
        for job in jobs:
            job.waiting_ranks()
        time.sleep(12)
        for job in jobs:
            job.go_on()
            self.assert_right(job)

    @only_sluice
    @needs_root
    def test_a_stopped_rank_is_noticed_whatever_its_clock_says(self):
        jobs = [job for launchers, ranks in ((0, 100_000), (100_000, 0))
                for job in self.jobs("wait", around=with_clock_at(launchers),
                                     wrapper=with_clock_at(ranks), options=["--grace", 1])]
        victims = [job.waiting_ranks()[0] for job in jobs]
        ranks = [processes.environment(pid)["SLUICE_RANK"] for pid in victims]
        time.sleep(12)  # so that a healthy rank would be blamed first, if any were
        stopped_at = time.monotonic()
        processes.send_signal(victims, signal.SIGSTOP)
        for job in jobs:
            job.go_on()
        for job, rank in zip(jobs, ranks):
            self.assertIn(f"rank {rank} has been stopped", self.failure_of(job))
            self.assertTrue(9.5 < time.monotonic() - stopped_at < 30)

    def test_one_core_for_everything(self):
        self.assert_survives(around=on_cores(1), ranks=3)

    @needs_root
    def test_an_unprivileged_user_whose_ranks_cannot_read_each_other(self):
        self.assert_survives("untraceable", around=NOBODY)

    @needs_root
    def test_a_small_dev_shm(self):
        self.assert_survives(around=with_mount("-t tmpfs -o size=1M tmpfs /dev/shm"))

    @needs_root
    def test_a_container_for_each_rank(self):
        self.assert_survives(wrapper=["unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"])

    def test_130_ranks_with_the_usual_limit_on_descriptors(self):
        self.assert_survives(around=["prlimit", "--nofile=1024"], ranks=130)

    def test_several_jobs_on_the_same_cores(self):
        jobs = [job for _ in range(2) for job in self.jobs("wait", around=on_cores(6))]
        for job in jobs:
            job.waiting_ranks()
        for job in jobs:
            job.go_on()
        for job in jobs:
            self.assert_right(job)

    # What is done to it

    def test_strace(self):
        self.assert_survives(wrapper=["strace", "-f", "-o", "/dev/null"])

    def test_valgrind_finds_nothing(self):
        self.assert_survives(wrapper=["valgrind", "--quiet", "--error-exitcode=7"], ranks=3)

    @needs_root
    def test_gdb_attaches_to_a_rank(self):
        for job in self.jobs("wait", options=["--silence-limit", "off"]):
            gdb = subprocess.run(["gdb", "-batch", "-p", str(job.waiting_ranks()[0]),
                                  "-ex", "thread apply all backtrace"], capture_output=True, text=True)
            self.assertIn("wait_for_test", gdb.stdout, gdb.stderr)
            job.go_on()
            self.assert_right(job)

    @only_sluice
    @needs_root
    def test_housekeeping_in_the_middle_of_a_job(self):
        """The host is renamed, and Sluice, the program and the temporary folder are deleted."""
        own_files = ["unshare", "--mount", "--uts", "sh", "-c", """
            mount -t tmpfs tmpfs /mnt && cp -a "$0"/* /mnt &&
            mkdir /mnt/tmp && TMPDIR=/mnt/tmp exec "$@" """, self.home]
        for nodes in ([], ["--local-nodes", 3]):
            job = Job([*own_files, "/mnt/bin/sluice", "run", "--pool", "64K", "--report", "report.json",
                       *nodes, "-n", 6, "/mnt/habits", "wait"], 6, self.scratch)
            subprocess.run(["nsenter", "--target", str(job.waiting_ranks()[0]), "--mount", "--uts",
                            "sh", "-c", "hostname renamed && test -e /mnt/habits && rm -r /mnt/*"],
                           check=True)
            job.go_on()
            self.assert_right(job)

    def test_a_suspension_longer_than_the_default_silence_limit(self):
        jobs = list(self.jobs("wait", options=["--silence-limit", "off"]))
        for job in jobs:
            job.waiting_ranks()
        everyone = processes.descendants(os.getpid())
        processes.send_signal(everyone, signal.SIGSTOP)
        time.sleep(12)
        processes.send_signal(everyone, signal.SIGCONT)
        for job in jobs:
            job.go_on()
            self.assert_right(job)
