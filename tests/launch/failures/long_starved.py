"""An agent that gets no processor for over 20 s. `make test-verdict` runs this."""

import os
import signal
import time

from failures import test_starved
from open_bug import open_bug


class LongStarved(test_starved.Starved):
    def test_a_wait_that_the_kernel_does_not_count_follows_a_long_one(self):
        run, _, agent = self.start_running(options=("--local-nodes", 2))
        try:
            self.starve([agent], seconds=6)
            time.sleep(1)
            os.kill(agent, signal.SIGSTOP)  # nothing can force such a wait, but this looks the same
            time.sleep(14)
            os.kill(agent, signal.SIGCONT)
            self.go()
            self.assertEqual(run.code, 0, run.err)
        finally:
            self.kill_what_is_left()

    @open_bug("starved-agent-kills-job", "was silent")
    def test_an_agent_waits_for_25_s(self):
        run, _, agent = self.start_running(options=("--local-nodes", 2))
        try:
            self.starve([agent], seconds=25)
            self.go()
            self.assertEqual(run.code, 0, run.err)
        finally:
            self.kill_what_is_left()
