"""The memory that docs/memory.md allows outside the pool. `make test-figures` runs this."""

import os
import re
from unittest import mock

from job_test import JobTest

MESSAGE_KIB, SLACK_KIB = 200 << 10, 16 << 10


class ExtraMemory(JobTest):
    def figures(self, scene, ranks):
        self.report = self.run_job("e2e_extra_memory", scene, ranks=ranks, nodes=ranks)
        print(scene, self.report["output"], end="")
        return [int(number) for number in re.findall(r"(-?\d+) (?:KiB|stay)", self.report["output"])]

    def test_a_replacing_call_takes_one_buffer_and_gives_it_back(self):
        for call in "sendrecv-replace", "isendrecv-replace":
            peak, staying = self.figures(call, 2)
            self.assertLess(peak, MESSAGE_KIB + SLACK_KIB, call)
            self.assertLess(staying, SLACK_KIB, call)

    def test_sendrecv_takes_none(self):
        peak, _ = self.figures("sendrecv", 2)
        self.assertLess(peak, SLACK_KIB)

    def test_libfabric_takes_about_40_kib_for_each_peer(self):
        for provider in "net", "tcp;ofi_rxm":
            with mock.patch.dict(os.environ, SLUICE_BULK=f"libfabric:{provider}"):
                [each] = self.figures("peers", 48)
            self.assertGreaterEqual(self.report["bulk_bytes"]["libfabric"], 2 * 47 * 200_000)
            self.assertLess(each, 50, provider)
