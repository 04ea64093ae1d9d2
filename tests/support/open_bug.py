"""A mark for the test of a bug that is still open."""

import functools
import os
import re
import subprocess
import unittest

from job_test import SANITIZED

MUST_SHOW = os.environ.get("TEST_OPEN_BUGS_MUST_SHOW") == "1"


def open_bug(name, symptom, with_sanitizers=False):
    """The test is expected to fail, in words that match `symptom`. `name` is the bug's file in journal/bugs/.

    Any other failure is a failure. Many of these bugs depend on timing, so a run in which the bug does
    not show is only skipped. The test must not use subTest, whose failures go past this wrapper."""

    def mark(test):
        @unittest.skipIf(SANITIZED and not with_sanitizers, "open bugs are shown without sanitizers")
        @functools.wraps(test)
        def expect_failure(self):
            try:
                test(self)
            except (AssertionError, subprocess.TimeoutExpired) as failure:
                if not re.search(symptom, str(failure)):
                    raise
            else:
                end = self.fail if MUST_SHOW else self.skipTest
                end(f"{name} did not show: if it is fixed, remove this mark, and its line in the known issues")

        return expect_failure

    return mark
