# The cancel of a later send erases a probe's answer

**Found by.** An independent tester of the core under load and faults.

**How it showed.** Past a full pool, a probe from any source reported rank 1's message. Grants then brought rank 2's message of that tag into the pool, and after it the probed one and a later one of rank 1.
Rank 1 cancelled the later one. The receive with the probe's arguments got rank 2's message, with no error, in 6 of 6 jobs.

**Cause.** Whenever a message left the pool, `Matcher::unlink` forgot the probes' answers for its sender and tag. A match takes the earliest such message, but a cancel may take any.

**Fix.** It forgets them only if the message is that sender's earliest with its tag. A cancel in a backlog already went by the message's id.

**Test.** `test_a_probes_answer_outlasts_the_cancel_of_a_later_send`, in `tests/e2e/test_kept_probes.py`.

**Cost.** One more search of that sender's messages at each match, while a probe's answer is kept.
