"""With restarts, each record of an inherited file is read as often as without them."""

import os

from harness import LaunchTest, wait_until
from open_bug import open_bug


class SharedOffsets(LaunchTest):
    def records(self, mode):
        (self.directory / "records").write_text("1\n2\n")
        descriptor = os.open(self.directory / "records", mode)
        self.addCleanup(os.close, descriptor)
        return descriptor

    def job(self, script, descriptor):
        words = "-n", 1, "--restarts", 1, "bash", "-c", script, descriptor
        return self.start(*words, pass_fds=[descriptor])

    def test_two_jobs_take_different_records_from_one_list(self):
        records = self.records(os.O_RDONLY)
        take = "read -u $0 record; echo $record"
        late = self.job(f"touch up; until [ -e go ]; do sleep 0.02; done; {take}", records)
        wait_until((self.directory / "up").exists, "the first job")
        early = self.job(f"{take}; touch go", records)
        self.assert_succeeds(early, late)
        self.assertEqual((early.out, late.out), ("1\n", "2\n"), "a record comes twice")

    def test_an_old_file_that_is_only_written_does_not_prevent_the_restart(self):
        records = self.records(os.O_RDWR)
        run = self.job("echo $SLUICE_ATTEMPT >&$0; [ $SLUICE_ATTEMPT = 1 ] || kill -9 $$", records)
        self.assertEqual((run.code, os.pread(records, 100, 0)), (0, b"0\n1\n"), run.err)

    @open_bug("look-at-an-inherited-log-forbids-the-restart", "both read and written")
    def test_a_users_look_at_a_log_does_not_prevent_the_restart(self):
        run = self.job(
            "echo step >&$0; touch up; until [ -e go ]; do sleep 0.02; done; "
            "[ $SLUICE_ATTEMPT = 1 ] || kill -9 $$",
            self.records(os.O_RDWR),
        )
        wait_until((self.directory / "up").exists, "the first attempt")
        (self.directory / "records").read_text()
        (self.directory / "go").touch()
        self.assertEqual(run.code, 0, run.err)

    def test_a_file_that_was_read_and_written_is_read_again_or_prevents_the_restart(self):
        run = self.job(
            "read -u $0 record; echo 3 >> records; "
            "[ $SLUICE_ATTEMPT = 1 ] || kill -9 $$; echo $record",
            self.records(os.O_RDWR),
        )
        if run.code == 0:
            self.assertEqual(run.out, "1\n", "a record is skipped")
        else:
            self.assertIn("cannot restart the job", run.err)

    def test_so_does_an_empty_one_in_which_the_ranks_spool_their_records(self):
        spool = self.records(os.O_RDWR | os.O_TRUNC)
        run = self.job(
            "echo 1 >&$0; count=$(wc -l < /dev/fd/$0); "
            "[ $SLUICE_ATTEMPT = 1 ] || kill -9 $$; echo $count",
            spool,
        )
        self.assertEqual((run.code, run.out), (137, ""), "a record counts twice")
        self.assertIn("both read and written", run.err)
