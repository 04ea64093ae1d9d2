"""Starts jobs of watched.c."""

from harness import LaunchTest, wait_until
from job_test import BUILD

WATCHED = BUILD / "tests" / "watched"
WRAPPER = ("sh", "-c", '"$@"; exit $?', "wrapper")
OVER_THE_LIMIT = 13  # seconds


class WatchedTest(LaunchTest):
    def start_watched(self, *words, options=()):
        return self.start("-n", 2, "--grace", 0, "--bind-to", "none", *options, *words)

    def victim_of(self, run):
        wait_until(lambda: run.lines("victim ") or run.process.poll() is not None, "the victim")
        self.assertTrue(run.lines("victim "), run.err)
        return int(run.lines("victim ")[0].split()[1])

    def go(self):
        (self.directory / "go").touch()

    def assert_finished(self, run):
        self.assert_succeeds(run)
        self.assertEqual(run.lines("finished"), ["finished 0", "finished 1"])
