"""Stopped processes that no heartbeat speaks for."""

import calendar
import os
import signal
import time
from datetime import datetime
from pathlib import Path

from harness import FATAL, PATIENCE, LaunchTest, subject, wait_until


class StoppedBeforeInit(LaunchTest):
    """Such a rank has no heartbeat yet, and is held to the same limits."""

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


class StoppedAgent(LaunchTest):
    def test_the_launcher_notices_where_no_other_machine_can(self):
        runs = [self.start("-n", 2, "--local-nodes", nodes, "--grace", 1, subject(), "until", "x")
                for nodes in (1, 2)]
        for run in runs:
            for _, agent in run.wait_ready(2).values():
                os.kill(agent, signal.SIGSTOP)
        for run in runs:
            self.assert_fatal(run, "the agent of machine ", "has been stopped", code=75)

    def test_one_line_says_what_and_when_though_the_agent_comes_back(self):
        run = self.start("-n", 3, subject(), "until", "never")
        run.wait_ready(3)
        os.kill(run.pid, signal.SIGSTOP)
        wait_until(lambda: FATAL in run.err, "a rank to give up")
        os.kill(run.pid, signal.SIGCONT)
        self.assert_fatal(run, "agent of machine 0")
        printed = datetime.strptime(run.err, f"{run.err.split(' [')[0]} [%Y-%m-%d %H:%M:%S UTC]\n")
        self.assertAlmostEqual(calendar.timegm(printed.timetuple()), time.time(), delta=PATIENCE)
