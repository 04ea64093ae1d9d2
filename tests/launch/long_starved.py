"""An agent that gets no processor for longer than the links' deadline. `make test-verdict` runs this."""

import signal
import time

import processes
import test_starved
from open_bug import open_bug


class LongStarved(test_starved.Starved):
    @open_bug("starved-agent-kills-job")
    def test_an_agent_waits_for_25_s(self):
        run, _, agent = self.start_running(options=("--local-nodes", 2))
        try:
            self.starve([agent], seconds=25)
            self.go()
            self.assert_finished(run)
        finally:
            while left := self.processes():
                processes.send_signal(left, signal.SIGKILL)
                time.sleep(0.1)
