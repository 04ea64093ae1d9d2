"""A restart takes nothing from a program that resumes, or from the shell that started the job."""

import os

from harness import LaunchTest, wait_until


class SharedFiles(LaunchTest):
    def restarted(self, script, **streams):
        return self.start("-n", 1, "--restarts", 1, "bash", "-c", script, **streams)

    def opened(self, text, mode):
        (self.directory / "file").write_text(text)
        descriptor = os.open(self.directory / "file", mode)
        self.addCleanup(os.close, descriptor)
        return descriptor

    def test_the_shell_keeps_its_place_in_a_list_that_the_job_has_inherited(self):
        shots = self.opened("1\n2\n", os.O_RDONLY)
        run = self.restarted(
            "echo running; until [ -e go ]; do sleep 0.02; done; "
            "[ $SLUICE_ATTEMPT = 1 ] || kill -9 $$",
            pass_fds=[shots],
        )
        wait_until(lambda: run.out, "the rank")
        self.assertEqual(os.read(shots, 2), b"1\n")
        (self.directory / "go").touch()
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(os.read(shots, 2), b"2\n", "a shot comes twice")

    def test_results_stay_in_a_file_that_is_open_for_reading_too(self):
        results = self.opened("", os.O_RDWR)
        run = self.restarted(
            f"echo $SLUICE_ATTEMPT >&{results}; [ $SLUICE_ATTEMPT = 1 ] || kill -9 $$",
            pass_fds=[results],
        )
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(os.pread(results, 100, 0), b"0\n1\n", "a result is lost")

    def test_a_new_result_that_equals_the_first_is_printed(self):
        run = self.restarted(
            "while read value; do [ -e done$((++line)) ] && continue; echo $((value * value)); "
            "touch done$line; [ $line != 1 ] || kill -9 $$; done",
            stdin=self.opened("3\n3\n4\n", os.O_RDONLY),
        )
        self.assertEqual(run.code, 0, run.err)
        self.assertEqual(run.out, "9\n9\n16\n", "a result is lost")
