"""The times that the documents give for notices, fences and figures. `make test-figures` runs this,
since a busy host would miss them."""

import re
import signal
import time
import urllib.request

import processes
from job_test import free_port
from scene import PATIENCE, WAITING, SceneTest, counts

PROMISED_AGE_S = 2


class Timing(SceneTest):
    def test_a_deadlock_is_announced_after_5_s(self):
        launched = time.monotonic()
        self.start("send-first", ranks=2, local_nodes=2, pool="128K", send_limit="64K")
        ready = time.monotonic()
        processes.wait_until(lambda: "sluice: deadlock: " in self.output(), PATIENCE, "the notice")
        self.assertGreaterEqual(time.monotonic() - launched, 5)
        self.assertLess(time.monotonic() - ready, 5 + PROMISED_AGE_S)

    def test_a_frozen_machine_is_fenced_after_25_ms(self):
        self.start("late-collector", ranks=8, local_nodes=8, pool="128K", recovery="global")
        self.signal_agents([5], signal.SIGSTOP)
        self.flag("flood")
        self.status_when(lambda status: status["recoveries_unconfirmed"] > 0)
        self.finish()
        first = min(self.report()["latest_recoveries"], key=lambda each: each["began_ms"])
        self.assertEqual([each["machine"] for each in first["fenced_machines"]], [5])
        self.assertGreaterEqual(first["total_ms"], 25)
        self.assertLess(first["total_ms"], 100)

    def test_the_status_and_the_metrics_are_true_within_2_s(self):
        """Rank 0 takes nothing, so once both senders are at their limit no figure changes."""
        port = free_port()
        self.start("late-collector", ranks=24, local_nodes=6, tree_radix=2, pool="128K",
                   send_limit="64K", metrics=port)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def scrape():
            text = opener.open(f"http://127.0.0.1:{port}/metrics").read().decode()
            return {name: float(value) for name, value in re.findall(r"(?m)^sluice_(\w+) (.+)", text)}

        self.assertEqual(scrape()["overflow_episodes_total"], 0)
        self.flag("flood")
        time.sleep(PROMISED_AGE_S + 0.2)  # the ranks poll for the flag
        metrics, status = scrape(), self.status()
        self.assertEqual(counts(status)[WAITING], 21)
        self.assertEqual((status["full_pools"], status["senders_at_limit"]), ([0], [1, 2]))
        for metric, figure in (("overflow_episodes_total", "overflow_episodes"),
                               ("messages_rejected_total", "messages_rejected"),
                               ("recoveries_total", "recoveries"),
                               ("pool_peak_bytes", "pool_peak_bytes")):
            self.assertGreater(metrics[metric], 0, metric)
            self.assertEqual(metrics[metric], status[figure], metric)
        self.finish()
