"""Large messages that are read through libfabric. README.md here says how to choose the provider."""

import os
from unittest import mock

from job_test import MIB, JobTest

PROVIDERS = os.environ.get("TEST_LIBFABRIC_PROVIDERS", "net tcp;ofi_rxm").split()


class LibfabricTest(JobTest):
    def for_each_provider(self, check):
        """Jobs that `check` starts use libfabric."""
        for provider in PROVIDERS:
            with self.subTest(provider), mock.patch.dict(os.environ,
                                                         SLUICE_BULK=f"libfabric:{provider}"):
                check()


class Reads(LibfabricTest):
    def test_either_side_may_compute(self):
        def check():
            report = self.run_job("e2e_connections", "computing", ranks=2, nodes=2)
            self.assertEqual(sum(report["bulk_bytes"].values()), 60 * MIB)
            self.assertGreater(report["bulk_bytes"]["libfabric"], 0)

        self.for_each_provider(check)
