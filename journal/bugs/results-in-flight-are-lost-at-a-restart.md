# A commit succeeded while results were on their way, and a restart lost them

**Found by.** An independent tester of the checkpoints.

**How it showed.** A collector was a step late. After a restart it stacked 896 of 900 results, and the job exited with 0.

**Cause.** The senders had saved that they sent, and the collector had not saved what lay in its pool. No commit asked about messages.

**Fix.** Each rank counts the messages that its program has sent and been given. A commit fails unless the job's sum is 0, and a job whose commits keep failing so ends. `SLUICE_CHECKPOINT_RESENDS=1` waives the check. See [what a commit promises](../what-a-commit-promises.md).

**Test.** `test_a_commit_fails_while_any_kind_of_message_is_unreceived` and `test_a_job_whose_commits_are_all_refused_ends_early` in `tests/launch/checkpoints/test_commits.py`. The first crosses eight ways to send with eight ways to receive, and cancels.
