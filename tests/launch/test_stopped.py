"""A rank that is stopped before MPI_Init has no heartbeat, and is held to the same limits."""

import os
import signal
import time
from pathlib import Path

from harness import LaunchTest, subject, wait_until


class StoppedBeforeInit(LaunchTest):
    def start_with_one_stopped(self, name):
        script = f"mkdir {name} 2>/dev/null && echo $$ && kill -STOP $$; exec {subject()} sum"
        run = self.start("-n", 4, "--local-nodes", 2, "--grace", 0, "sh", "-c", script)
        rank = int(wait_until(run.lines, "the rank")[0])
        status = Path(f"/proc/{rank}/status")
        wait_until(lambda: "T (stopped)" in status.read_text(), "it to stop")
        return run, rank

    def test_for_good_is_fatal_and_for_a_while_is_delay(self):
        doomed, _ = self.start_with_one_stopped("first")
        delayed, rank = self.start_with_one_stopped("second")
        time.sleep(9.5)
        os.kill(rank, signal.SIGCONT)
        self.assert_sums([delayed], 4)
        self.assert_fatal(doomed, "has been stopped")
