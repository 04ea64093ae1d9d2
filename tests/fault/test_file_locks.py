"""P6 when a rank freezes while it holds a file lock, for which all the others then wait."""

import contextlib
import os
import struct
import subprocess
import time
from pathlib import Path
from signal import SIGCONT, SIGSTOP

import processes
from check_record import ERROR_DEADLINE_S
from job_test import JobTest, sluice_run
from recorded_job import ONLY_DELAY_S

RANKS, VICTIM = 4, 1  # rank 0 shares the victim's node
SURVIVORS = [rank for rank in range(RANKS) if rank != VICTIM]
WORDS = 8
SHADOWS = 1 << 62  # a lock from here on is a waiter's claim to the next turn; see range_lock.h


def is_stopped(pid):
    threads = [int(task.name) for task in Path(f"/proc/{pid}/task").iterdir()]
    return all(processes.status(thread).get("State", "T")[0] == "T" for thread in threads)


def files_locked_by(pid):
    """Those on which it holds a write lock. Unlike /proc/locks, this tells whose a lock is even if
    it belongs to an open file description."""
    files = set()
    for info in Path(f"/proc/{pid}/fdinfo").iterdir():
        with contextlib.suppress(OSError):
            if any(line.startswith("lock:") and "WRITE" in line and int(line.split()[-2]) < SHADOWS
                   for line in info.read_text().splitlines()):
                files.add(Path(os.readlink(f"/proc/{pid}/fd/{info.name}")))
    return files


class FileLockTest(JobTest):
    def start(self, mode):
        """The grace period is long, so the launcher frees no lock by killing its holder."""
        self.mode, self.data = mode, self.scratch / "files" / "data"
        self.data.parent.mkdir()
        with open(self.scratch / "output", "w") as log:
            self.job = subprocess.Popen(
                sluice_run("file_writers", mode, ranks=RANKS, local_nodes=2, grace=300),
                cwd=self.scratch, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.advance()
        self.victim = self.progress(VICTIM)[0]

    def output(self):
        return (self.scratch / "output").read_text(errors="replace")

    def progress(self, rank):
        """Its pid, and how many of its writes have returned."""
        with contextlib.suppress(OSError, struct.error):
            return struct.unpack("2q", (self.scratch / f"rank-{rank}.progress").read_bytes())
        return None, 0

    def writes(self):
        return [self.progress(rank)[1] for rank in range(RANKS)]

    def errors(self):
        return {rank: path.read_text() for rank in range(RANKS)
                if (path := self.scratch / f"rank-{rank}.error").exists()}

    def advance(self):
        goals = [writes + 20 for writes in self.writes()]

        def reached():
            self.assertEqual((self.job.poll(), self.errors()), (None, {}), self.output())
            return all(writes >= goal for writes, goal in zip(self.writes(), goals))

        processes.wait_until(reached, 60, "every rank to write")

    def victim_holds_the_lock(self):
        """The shared pointer is kept in a second file, beside the data."""
        return any(path.parent == self.data.parent and (path == self.data) == (self.mode == "atomic")
                   for path in files_locked_by(self.victim))

    def freeze_the_holder(self):
        """Stops the victim again and again until it is caught with the lock. Returns when."""
        def caught():
            at = time.monotonic()
            os.kill(self.victim, SIGSTOP)
            processes.wait_until(lambda: is_stopped(self.victim), 5, "the rank to stop", 0.0002)
            if self.victim_holds_the_lock():
                return at
            os.kill(self.victim, SIGCONT)
            return None

        at = processes.wait_until(caught, 120, "the rank to be stopped with the lock", 0.002)
        self.writes_at_the_freeze = self.writes()
        return at

    def assert_survivors_waited(self):
        """Each may still have finished a write that no longer needed the lock."""
        for before, now in zip(self.writes_at_the_freeze, self.writes()):
            self.assertLessEqual(now, before + 1, "a rank wrote although another held the lock")

    def finish(self):
        (self.scratch / "finish").touch()
        return self.job.wait(60)


class Fatal(FileLockTest):
    def freeze_for_good(self, mode):
        self.start(mode)
        at = self.freeze_the_holder()
        while len(self.errors()) < len(SURVIVORS) and time.monotonic() < at + ERROR_DEADLINE_S:
            time.sleep(0.05)
        errors = self.errors()
        self.assertEqual(list(errors), SURVIVORS, f"not all were told in time\n{self.output()}")
        print(f"the last survivor was told after {time.monotonic() - at:.1f} s")
        for text in errors.values():
            self.assertRegex(text, rf"(?s)^MPI_ERR_OTHER: .*job-fatal error: .*[Rr]ank {VICTIM}\b")
        self.assert_survivors_waited()

        # They go on to close the file, which must not wait for the lock either.
        survivors = {self.progress(rank)[0] for rank in SURVIVORS}
        processes.wait_until(lambda: not survivors & set(processes.descendants(os.getpid())),
                             ERROR_DEADLINE_S, "the survivors to end")
        self.assertTrue(self.victim_holds_the_lock(), "the lock was freed, so nothing was shown")
        os.kill(self.victim, SIGCONT)
        self.assertNotEqual(self.finish(), 0, "the job ended as if all was well")

    def test_frozen_in_write_shared(self):
        self.freeze_for_good("shared")

    def test_frozen_in_an_atomic_write(self):
        self.freeze_for_good("atomic")


class OnlyDelay(FileLockTest):
    def words_after_a_pause(self, mode):
        self.start(mode)
        at = self.freeze_the_holder()
        time.sleep(max(0, at + ONLY_DELAY_S - 0.5 - time.monotonic()))
        self.assert_survivors_waited()
        time.sleep(max(0, at + ONLY_DELAY_S - time.monotonic()))
        os.kill(self.victim, SIGCONT)
        self.advance()
        self.assertEqual(self.finish(), 0, self.output())
        self.assertEqual(list(self.data.parent.iterdir()), [self.data])
        return memoryview(self.data.read_bytes()).cast("q").tolist()

    def test_stopped_in_write_shared(self):
        """Every record is in the file, whole and once, and each rank's are in order."""
        words = self.words_after_a_pause("shared")
        records = words[::WORDS]
        self.assertTrue(words == [word for word in records for _ in range(WORDS)], "a torn record")
        self.assertEqual(len(records), sum(self.writes()))
        for rank, writes in enumerate(self.writes()):
            numbers = [record >> 8 for record in records if record & 255 == rank]
            self.assertTrue(numbers == list(range(1, writes + 1)), f"rank {rank}'s records are wrong")

    def test_stopped_in_an_atomic_write(self):
        """The file holds one rank's last write. The ranks have checked what they read meanwhile."""
        words = self.words_after_a_pause("atomic")
        self.assertIn(words[0], [writes << 8 | rank for rank, writes in enumerate(self.writes())])
        self.assertEqual(words, ([words[0], 0] * WORDS)[:-1])
