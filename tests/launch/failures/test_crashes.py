"""A crash is named as one, at once, even if the rank's parent does not see it die."""

import ctypes
import os
import resource
import signal
import struct
import time
import unittest
from pathlib import Path

import hosted
import hydra
import processes
from harness import FATAL, KERNEL_TELLS_ENDS, subject, wait_until
from job_test import SANITIZED

SOONER_THAN_SILENCE = 8  # seconds


class SlowDisk:
    """Makes every open() of a file in the folder wait, until release()."""

    def __init__(self, folder):
        content_class, add, open_permission, on_child, cwd = 4, 1, 0x10000, 0x8000000, -100
        libc = ctypes.CDLL(None)
        self.watch = libc.fanotify_init(content_class | 1, os.O_RDONLY)
        if self.watch < 0:
            raise unittest.SkipTest("fanotify needs root")
        assert libc.fanotify_mark(self.watch, add, ctypes.c_uint64(open_permission | on_child),
                                  cwd, bytes(folder)) == 0

    def release(self):
        if self.watch >= 0:
            os.close(self.watch)
            self.watch = -1


def is_whole(core):
    data = core.read_bytes()
    (table,), (size, count) = struct.unpack_from("Q", data, 32), struct.unpack_from("HH", data, 54)
    segments = [struct.unpack_from("8xQ16xQ", data, table + i * size) for i in range(count)]
    return len(data) >= max(offset + length for offset, length in segments)


class CrashTest(hosted.Hosted, hydra.HydraTest):
    def setUp(self):
        super().setUp()
        signal.signal(signal.SIGQUIT, signal.SIG_DFL)  # a shell ignores it for background commands

    def start_survivors(self, form, script, grace):
        """Rank 1 is the last, and runs the script, in which "$@" is the program."""
        command = ("sh", "-c", f'[ ${{SLUICE_RANK-$PMI_RANK}} = 1 ] || exec "$@"; {script}', "sh",
                   subject(), "survive", self.directory)
        if form == "hydra":
            run = self.launch("ab", *self.SPARE_SURVIVORS, *command,
                              env={**hosted.LIBRARY, "SLUICE_GRACE": str(grace)})
        else:
            run = self.start("-n", 2, "--grace", grace, *form, *command)
        return run, run.wait_ready(2)[1][0]

    def crash(self, run, victim, *words):
        os.kill(victim, signal.SIGQUIT)  # it dumps core, and no sanitizer catches it
        began = time.monotonic()
        wait_until(lambda: run.lines("survivor 0") and FATAL in run.err, "the survivor's error")
        self.assertLess(time.monotonic() - began, SOONER_THAN_SILENCE, run.err)
        for word in words:
            self.assertIn(word, run.err)


@unittest.skipIf(SANITIZED, "the sanitizers turn core dumps off")
class LongCoreDump(CrashTest):
    def setUp(self):
        super().setUp()
        pattern = Path("/proc/sys/kernel/core_pattern").read_text()
        if "/" in pattern or resource.getrlimit(resource.RLIMIT_CORE)[1] != resource.RLIM_INFINITY:
            self.skipTest("this machine writes no core files into the working directory")

    def start_dump(self, name, form, how):
        folder = self.directory / name
        folder.mkdir()
        disk = SlowDisk(folder)
        self.addCleanup(disk.release)
        run, victim = self.start_survivors(form, f'cd {folder}; ulimit -c unlimited; {how}', 1)
        self.crash(run, victim, "rank 1 was killed by SIGQUIT and is writing a core dump")
        return run, victim, folder, disk

    def test_it_is_named_at_once_and_outlasts_the_grace(self):
        dumps = [self.start_dump(str(index), form, how) for index, (form, how) in enumerate((
            ([], 'exec "$@"'), ([], '"$@"; sleep 600'), (["--local-nodes", 2], 'exec "$@"'),
            (["--local-nodes", 2], '"$@"; sleep 600'), ("hydra", 'exec "$@"')))]
        time.sleep(5)
        for run, victim, folder, disk in dumps:
            self.assertTrue(processes.is_alive(victim), run.process.args)
            self.assertIsNone(run.process.poll())
            disk.release()
            self.assert_fatal(run, "SIGQUIT")
            self.assertTrue(is_whole(*folder.iterdir()))
        wait_until(lambda: not self.processes(), "the jobs to end")

    def test_ctrl_c_cuts_it_short(self):
        for index, (form, delay) in enumerate((([], 0), ([], 3), (["--local-nodes", 2], 2.5))):
            run, *_ = self.start_dump(str(index), form, 'exec "$@"')
            time.sleep(delay)
            os.kill(run.pid, signal.SIGINT)
            self.assert_fatal(run, "SIGQUIT", code=131)


class UnderAWrapper(CrashTest):
    def test_one_that_lives_on(self):
        for form in ([], ["--local-nodes", 2]):
            run, victim = self.start_survivors(form, 'ulimit -c 0; "$@"; sleep 600', 1)
            self.crash(run, victim, "rank 1 was killed by SIGQUIT" if KERNEL_TELLS_ENDS
                       else "rank 1 ended before MPI_Finalize")
            self.assert_fatal(run, code=131 if KERNEL_TELLS_ENDS else 1)

    def test_one_that_never_collects_its_child(self):
        run, victim = self.start_survivors([], 'ulimit -c 0; "$@" & exec sleep 600', 1)
        os.kill(victim, signal.SIGKILL)
        self.assert_fatal(run, "rank 1 was killed by SIGKILL", code=137)

    @unittest.skipUnless(KERNEL_TELLS_ENDS, "the kernel is too old")
    def test_one_that_exits_with_success(self):
        run, victim = self.start_survivors([], 'ulimit -c 0; "$@"; exit 0', 1)
        self.crash(run, victim, "rank 1 was killed by SIGQUIT")
        self.assert_fatal(run, code=131)

    def test_one_that_works_on_after_a_healthy_program(self):
        self.assert_sums([self.start("-n", 2, "sh", "-c", f"{subject()} sum; sleep 1.5")], 2)
