"""What other jobs read of a file whose writer was killed in an atomic write."""

import os
import subprocess

from harness import LaunchTest, wait_until
from job_test import BUILD
from open_bug import open_bug


class TornFiles(LaunchTest):
    def steps(self, line, **streams):
        return self.start("-n", 1, BUILD / "tests/mpi/trace_file_steps", *line.split(), **streams)

    def setUp(self):
        super().setUp()
        self.assert_succeeds(self.steps("data a whole"))

    def tear(self):
        self.assertEqual(self.steps("data b atomic headers doomed bodies").code, 137)

    def test_the_same_writes_of_headers_and_bodies_mend_the_file(self):
        self.tear()
        rerun = self.steps("data c atomic headers bodies read")
        self.assert_succeeds(rerun)
        self.assertEqual(rerun.out, "read c to c\n", "still torn")

    def test_writes_with_other_gaps_mend_the_file(self):
        self.tear()
        rerun = self.steps("data c atomic headers wider read")
        self.assert_succeeds(rerun)
        self.assertEqual(rerun.out, "read c to c\n", "still torn")

    def test_writes_with_other_gaps_mend_only_their_own_bytes(self):
        self.tear()
        self.assertEqual(self.output_of("data c atomic headers narrower read"), "refused\n")

    def output_of(self, line):
        job = self.steps(line)
        self.assert_succeeds(job)
        return job.out

    def output_around_a_tear(self, line):
        job = self.steps(line, stdin=subprocess.PIPE)
        wait_until(lambda: job.out, "the open")
        self.tear()
        job.process.stdin.close()
        self.assert_succeeds(job)
        return job.out.removeprefix("waiting\n")

    def test_a_job_that_had_the_file_open_reads_no_half_write_with_or_without_a_sync(self):
        self.assertEqual(self.output_around_a_tear("data a wait read sync read"), 2 * "refused\n")

    def test_a_job_that_had_the_file_open_mends_it(self):
        self.output_around_a_tear("data c wait whole")
        self.assertEqual(self.output_of("data a read"), "read c to c\n")

    def assert_torn_until_written(self, name):
        self.assertEqual(self.output_of(f"{name} c read whole read"), "refused\nread c to c\n")

    def test_no_half_write_is_read_under_the_files_new_name_even_without_attributes(self):
        kind = subprocess.check_output(["stat", "-fc", "%T", self.directory], text=True)
        if not kind.startswith(("ext", "xfs", "btrfs", "tmpfs", "overlay", "zfs", "nfs")):
            self.skipTest("the file system's inode numbers are not relied on")
        self.tear()
        self.remove_attributes()
        (self.directory / "data").rename(self.directory / "old")
        self.assert_torn_until_written("old")

    def skip_without_attributes(self):
        try:
            os.setxattr(self.directory / "data", "user.trial", b"")
        except OSError:
            self.skipTest("the file system has no extended attributes")

    def test_no_half_write_is_read_in_another_folder(self):
        self.skip_without_attributes()
        self.tear()
        (self.directory / "attic").mkdir()
        (self.directory / "data").rename(self.directory / "attic/old")
        self.assert_torn_until_written("attic/old")

    def remove_attributes(self):
        for attribute in os.listxattr(self.directory / "data"):
            if attribute.startswith("user."):
                os.removexattr(self.directory / "data", attribute)

    @open_bug("moved-file-loses-its-torn-note", "read b to a")
    def test_no_half_write_is_read_in_another_folder_without_attributes(self):
        self.tear()
        self.remove_attributes()
        (self.directory / "attic").mkdir()
        (self.directory / "data").rename(self.directory / "attic/old")
        self.assert_torn_until_written("attic/old")

    @open_bug("restored-file-inherits-a-torn-note", "refused")
    def test_a_file_that_was_deleted_and_restored_on_an_overlay_can_be_read(self):
        job = self.start("-n", 4, BUILD / "tests/file_faults_torn", "restored_on_an_overlay")
        self.assert_succeeds(job)
        self.assertEqual(job.out, "read\n")

    @open_bug("restored-file-inherits-a-torn-note", "refused")
    def test_a_renamed_file_on_fuse_is_mended_while_its_copy_has_its_old_name(self):
        self.skip_without_attributes()
        job = self.start("-n", 4, BUILD / "tests/file_faults_torn",
                         "rewritten_on_fuse_while_its_copy_has_its_old_name")
        self.assert_succeeds(job)
        self.assertEqual(job.out, "read\n")

    def test_a_close_leaves_neither_hidden_files_nor_attributes(self):
        attributes = os.listxattr(self.directory / "data")
        self.output_of("data b atomic bodies")
        self.assertEqual(list(self.directory.glob(".*atomic*")), [])
        self.assertEqual(os.listxattr(self.directory / "data"), attributes)
