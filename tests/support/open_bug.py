"""A mark for the test of a bug that is still open."""

import functools
import re
import subprocess


def open_bug(name, symptom):
    """The test must fail, in words that match `symptom`. `name` is the bug's file in journal/bugs/.

    So the marked test fails once the bug is fixed, and also if anything else goes wrong. It must not
    use subTest, whose failures go past this wrapper."""

    def mark(test):
        @functools.wraps(test)
        def expect_failure(self):
            try:
                test(self)
            except (AssertionError, subprocess.TimeoutExpired) as failure:
                if not re.search(symptom, str(failure)):
                    raise
            else:
                self.fail(f"{name} did not show: remove this mark, and its line in the known issues")

        return expect_failure

    return mark
