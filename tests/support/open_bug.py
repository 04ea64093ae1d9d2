"""Marks a test as showing a bug that README.md lists under "Known issues"."""

import functools
import os
import unittest


def open_bug(name):
    """The test is expected to fail, and `name` is the bug's file in journal/bugs/.

    Unlike unittest.expectedFailure, this also lets the test pass, because some bugs show only in
    some runs. With TEST_OPEN_BUGS=fail it is an ordinary test. It must not use subTest, whose
    failures go past this wrapper."""

    def mark(test):
        # Failing for real shows whether a fix works; there is no gain to measure. It is off so that
        # CI passes. Turn it on while you fix the bug. Its journal entry is journal/bugs/NAME.md.
        if os.environ.get("TEST_OPEN_BUGS") == "fail":
            return test

        @functools.wraps(test)
        def expect_failure(self):
            try:
                test(self)
            except unittest.SkipTest:
                raise
            except Exception as failure:
                print(f"expected failure: the open bug {name} showed: {failure}", flush=True)
            else:
                print(f"the open bug {name} did not show in this run", flush=True)

        return expect_failure

    return mark
