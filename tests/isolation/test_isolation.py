"""Tests that ctest runs at once cannot reach each other, and none may leave a process behind."""

import os
import shutil
import signal
import subprocess
import time
import unittest
from unittest import mock

import processes
from job_test import BUILD, SOURCE, JobTest

NOBODY = ("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups")
needs_root = unittest.skipUnless(os.geteuid() == 0, "needs root")


class Isolation(JobTest):
    def ctest(self, pattern, under=()):
        """Runs some tests of project/, in a copy that any user can read."""
        self.scratch.chmod(0o777)
        for folder in ("support", "isolation"):
            shutil.copytree(SOURCE / "tests" / folder, self.scratch / folder)
        script = ("cmake -G Ninja -S isolation/project -B build > /dev/null && "
                  'ctest --test-dir build -V -j 2 --timeout 120 --no-tests=error -R "$0"')
        return subprocess.run([*under, "sh", "-c", script, pattern], cwd=self.scratch, text=True,
                              env={**os.environ, "TEST_SECONDS_TO_END": "0.2"},
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def assert_pair_is_apart(self, under=()):
        own_user = [] if os.geteuid() == 0 and under != NOBODY else ["--map-root-user"]
        if subprocess.run([*under, "unshare", *own_user, "--net", "true"]).returncode != 0:
            self.skipTest("network namespaces are not allowed, so tests share their ports")
        result = self.ctest("^pair", under)
        self.assertEqual(result.returncode, 0, result.stdout)

    def test_two_at_once_cannot_reach_each_other(self):
        self.assert_pair_is_apart()

    @needs_root
    def test_nor_can_those_of_another_user_than_root(self):
        self.assert_pair_is_apart(NOBODY)

    @needs_root
    def test_a_host_whose_name_does_not_stand_for_loopback(self):
        self.assert_pair_is_apart(
            ("unshare", "--uts", "sh", "-c", 'hostname 198.51.100.1 && exec "$@"', "sh"))

    @needs_root
    def test_without_namespaces_a_test_runs_and_says_so(self):
        result = self.ctest("^passes", ("setpriv", "--bounding-set=-sys_admin"))
        self.assertEqual(result.returncode, 0, result.stdout)
        self.assertIn("shares its ports with others", result.stdout)

    def test_a_process_that_is_left_behind_fails_the_test_and_is_killed(self):
        result = self.ctest("^leaves")
        self.assertNotEqual(result.returncode, 0, result.stdout)
        pid = int((self.scratch / "build/pid").read_text())
        self.assertRegex(result.stdout, rf"left a process behind: \w+, pid {pid}\n")
        self.assertFalse(processes.is_alive(pid))

    def test_a_process_that_has_got_the_id_of_an_ended_one_is_not_signalled(self):
        with subprocess.Popen(["sleep", "600"]) as first:
            pids = processes.descendants(os.getpid())
            time.sleep(0.05)  # the kernel tells births apart only by its ticks
            first.kill()
        with processes.sleeper_with_id(first.pid):
            processes.send_signal(pids, signal.SIGKILL)
            time.sleep(0.2)
            self.assertTrue(processes.is_alive(first.pid))

    def test_an_older_process_that_a_list_has_missed_is_not_laid_to_a_job(self):
        """A walk down the tree misses an orphan that moves up meanwhile."""
        older = subprocess.Popen(["sleep", "600"])
        time.sleep(0.05)  # the kernel tells births apart only by its ticks
        walks, walk = iter([lambda _: []]), processes.descendants
        with mock.patch.object(processes, "descendants", lambda pid: next(walks, walk)(pid)):
            self.run_job(BUILD / "bench/growth", "--turns", 1, "alltoall:300", ranks=2)
        self.assertIsNone(older.poll())

    def test_a_failure_or_a_crash_still_fails(self):
        self.assertIn("2 tests failed out of 3", self.ctest("^(passes|fails|crashes)").stdout)

    def test_a_crash_fails_a_test_that_is_judged_by_its_output(self):
        self.assertIn("1 tests failed out of 1", self.ctest("^says").stdout)
