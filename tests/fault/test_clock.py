"""Steps of the wall clock, which libfaketime shows to the job's processes and to no others."""

import os
import re
import time
from datetime import datetime, timezone
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from unittest import mock

from recorded_job import FaultTest, strike

HOUR, DAY = 3600, 86400
COLLECTOR, MACHINE = 12, 5


class WallClock(FaultTest):
    def step_to(self, offset):
        """Sets the job's clock so many seconds ahead of the true one."""
        draft = self.scratch / "offset.new"
        draft.write_text(f"{offset:+d}\n")
        draft.rename(self.scratch / "offset")

    def job_with_own_clock(self):
        (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        self.step_to(0)
        with mock.patch.dict(os.environ, LD_PRELOAD=str(library), FAKETIME_NO_CACHE="1",
                             FAKETIME_TIMESTAMP_FILE=str(self.scratch / "offset"),
                             FAKETIME_DONT_FAKE_MONOTONIC="1"):
            job = self.job().start()
        # The library leaves these behind a process that ends with _exit.
        for name in ("faketime_shm", "sem.faketime_sem"):
            self.addCleanup(Path(f"/dev/shm/{name}_{job.launchers[0].pid}").unlink, missing_ok=True)
        return job.advance()

    def test_steps_are_no_fault(self):
        job = self.job_with_own_clock()
        for offset in (HOUR, -DAY, 400 * DAY, -400 * DAY):
            self.step_to(offset)
            job.advance()
        # Nor do they make a short pause long.
        paused = job.machine_pids(MACHINE)
        strike(paused, SIGSTOP)
        self.step_to(DAY)
        time.sleep(2)
        strike(paused, SIGCONT)
        report = self.assert_only_delay(job)
        for duration_ms in (report["elapsed_ms"], report["quiesced_ms"], report["held_ms"]):
            self.assertTrue(0 <= duration_ms <= 1000 * (time.time() - job.created), duration_ms)

    def test_a_step_back_does_not_put_off_an_error(self):
        job = self.job_with_own_clock()
        at = strike(job.rank_pids([COLLECTOR]), SIGSTOP)
        time.sleep(1)
        self.step_to(-DAY)
        self.assert_fatal(job, at, [COLLECTOR], rf"[Rr]ank {COLLECTOR}\b")
        # The line's date shows that the job did see the step.
        printed = datetime.fromisoformat(re.search(r"\[(.*) UTC\]", job.log())[1])
        self.assertAlmostEqual(printed.replace(tzinfo=timezone.utc).timestamp(), at - DAY, delta=30)
