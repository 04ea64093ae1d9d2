"""--bind-to, and what ranks are bound to without it."""

import os
import time
import unittest
from pathlib import Path

import processes
from harness import LaunchTest, subject, wait_until
from job_test import BUILD
from open_bug import open_bug

CPUS = sorted(os.sched_getaffinity(0))[-4:]
SAY_CPUS = ("python3", "-c",
            "import os; print(os.environ['SLUICE_RANK'], *sorted(os.sched_getaffinity(0)))")


def library_threads(pid):
    """The progress thread names itself when it first runs, which MPI_Init does not wait for."""
    def names():
        return {task: (task / "comm").read_text() for task in Path(f"/proc/{pid}/task").iterdir()}

    wait_until(lambda: "sluice\n" in names().values(), "the progress thread")
    return [task for task, name in names().items() if name.startswith("sluice")]


@unittest.skipIf(len(CPUS) < 4, "it needs four processors")
class Binding(LaunchTest):
    def start_confined(self, *arguments, cores="core:4 pu:1", env=None):
        """On CPUS, which hwloc is told to take for that topology."""
        topology = f"{cores}(indexes={','.join(map(str, CPUS))})"
        environment = {"HWLOC_SYNTHETIC": topology, "OMP_NUM_THREADS": "1", **(env or {})}
        return self.start(*arguments, env=environment,
                          preexec_fn=lambda: os.sched_setaffinity(0, CPUS))

    def shares(self, options, **keywords):
        """Each rank's processors, as in "01 23", counted within CPUS."""
        run = self.start_confined(*options.split(), *SAY_CPUS, **keywords)
        self.assert_succeeds(run)
        return " ".join("".join(str(CPUS.index(int(cpu))) for cpu in line.split()[1:])
                        for line in run.lines())

    def test_by_default_only_a_rank_on_every_core_is_bound(self):
        self.assertEqual(self.shares("-n 4"), "0 1 2 3")
        self.assertEqual(self.shares("-n 4 --local-nodes 2"), "0 1 2 3")
        self.assertEqual(self.shares("-n 2", cores="core:2 pu:2"), "01 23")
        for ranks in (1, 2, 3, 5):
            self.assertEqual(self.shares(f"-n {ranks}").split(), ["0123"] * ranks)

    def test_ranks_with_threads_are_left_alone_by_default(self):
        self.assertEqual(self.shares("-n 4 --env OMP_NUM_THREADS=2").split(), ["0123"] * 4)

    def test_core_shares_out_every_core(self):
        self.assertEqual(self.shares("-n 2 --bind-to core"), "01 23")
        self.assertEqual(self.shares("-n 3 --bind-to core --local-nodes 2"), "0 1 23")
        self.assertEqual(self.shares("-n 8 --bind-to core"), "0 0 1 1 2 2 3 3")
        self.assertEqual(self.shares("-n 4 --bind-to core", cores="core:2 pu:2"), "0 1 2 3")

    def test_numa(self):
        two_nodes = "pack:2 [numa] core:2 pu:1"
        self.assertEqual(self.shares("-n 4 --bind-to numa", cores=two_nodes), "01 01 23 23")
        self.assertEqual(self.shares("-n 1 --bind-to numa", cores=two_nodes), "0123")

    def test_none(self):
        self.assertEqual(self.shares("-n 4 --bind-to none").split(), ["0123"] * 4)
        self.assert_refused(self.start("-n", 4, "--bind-to", "board", "true"), "core, numa, none")

    def test_without_hwloc_each_processor_counts_as_a_core(self):
        (self.directory / "libhwloc.so.15").write_text("not a library")
        broken = {"LD_LIBRARY_PATH": str(self.directory)}
        self.assertEqual(self.shares("-n 3 --bind-to core", cores="core:2 pu:2", env=broken),
                         "0 1 23")

    def test_the_agent_and_the_watchdog_may_use_all_of_their_machines_cores(self):
        self.check_machines_cores("--bind-to", "core")

    def test_they_may_with_the_default_binding_too(self):
        self.check_machines_cores()

    def check_machines_cores(self, *binding):
        run = self.start_confined("-n", 4, "--local-nodes", 2, *binding, subject(), "until", "go")
        for rank, (pid, agent) in run.wait_ready(4).items():
            machine = set(CPUS[:2] if rank < 2 else CPUS[2:])
            if binding:  # by default a rank may leave a core that another program uses
                self.assertEqual(os.sched_getaffinity(pid), {CPUS[rank]})
            self.assertEqual(os.sched_getaffinity(agent), machine)
            ours = library_threads(pid)
            self.assertGreaterEqual(len(ours), 2)
            for task in ours:
                moves_data = (task / "comm").read_text().strip() in ("sluice", "sluice-sockets")
                self.assertEqual(os.sched_getaffinity(int(task.name)),
                                 {CPUS[rank]} if moves_data else machine)
        (self.directory / "go").touch()
        self.assert_succeeds(run)

    def test_with_cores_to_spare_every_thread_of_the_library_may_use_them_all(self):
        run = self.start_confined("-n", 2, "--bind-to", "core", subject(), "until", "go")
        for pid, agent in run.wait_ready(2).values():
            self.assertLess(os.sched_getaffinity(pid), set(CPUS))
            ours = [int(task.name) for task in library_threads(pid)]
            self.assertGreaterEqual(len(ours), 2)
            for task in ours:
                self.assertEqual(os.sched_getaffinity(task), set(CPUS))
        (self.directory / "go").touch()
        self.assert_succeeds(run)

    def crowd_rank_two(self, *options, scene="sums"):
        """Returns the pid of a rank on whose core another process computes."""
        self.job = self.start_confined("-n", 4, *options, BUILD / "tests/partners", scene)
        wait_until(lambda: self.job.lines("step "), "the job to run")
        (pid,) = [pid for pid, name in self.processes().items() if name == "partners"
                  and b"SLUICE_RANK=2\0" in Path(f"/proc/{pid}/environ").read_bytes()]
        self.hog = self.start_command("taskset", "-c", CPUS[2], "sh", "-c", "while :; do :; done")
        return pid

    def finish(self):
        self.hog.process.kill()
        self.hog.process.wait()
        (self.directory / "finish").touch()
        self.assert_succeeds(self.job)

    def test_a_rank_leaves_a_busy_core_and_tries_it_again(self):
        pid = self.crowd_rank_two()
        for cpus in (set(CPUS), {CPUS[2]}):
            processes.wait_until(lambda: os.sched_getaffinity(pid) == cpus, 60, cpus, every=0.002)
        self.finish()

    @open_bug("computing-rank-stays-on-a-busy-core", "in vain for it to leave")
    def test_a_rank_that_computes_for_long_leaves_a_busy_core(self):
        pid = self.crowd_rank_two(scene="long-steps")
        try:
            processes.wait_until(lambda: os.sched_getaffinity(pid) == set(CPUS), 3, "it to leave",
                                 every=0.002)
        finally:
            self.finish()

    def test_but_not_if_the_user_bound_it(self):
        pid = self.crowd_rank_two("--bind-to", "core")
        time.sleep(1)
        self.assertEqual(os.sched_getaffinity(pid), {CPUS[2]})
        self.finish()
