# If a job was stopped during a drain, its last commit never reached the shared folder

**Found by.** An independent tester of the checkpoints.

**How it showed.** The commit succeeded, and a requeued job on other hosts went back by up to ten commits.

**Cause.** A drain and a stop set the same flag on the desk, and the library ignored it while any machine was leaving.

**Fix.** The desk says separately that no attempt will follow. That makes a commit due and the last one, and the ranks ask once more before they die of their SIGTERM. [A stop that comes later still](stop-between-attempts-is-not-shared.md) is open.

**Test.** `test_a_stop_during_a_drain_is_shared` in `tests/launch/checkpoints/test_commits.py`.
