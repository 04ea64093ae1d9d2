# If a shared folder on FUSE hangs, no rank can end, so the job neither exits nor restarts

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** If a shared folder on FUSE hangs, the next drain or crash ends the job, though it has a spare and all its local copies. A job that finishes does not exit.

Each host has the folder as a bindfs over one common bindfs, which is stopped. So a host's own takes each request and never answers, as sshfs, ceph-fuse or gcsfuse
does when its server is gone. (One bindfs that is stopped in the middle of a copy left such a thread in 2 of 4 runs.) Commits go on, as promised. But the
kernel never ends a thread in such a call, and each rank has one. So no rank can die. At a restart every host says "cannot be killed" and is given up,
with its copies, and the job exits with 75. At a normal end the ranks' exit is never seen.

How often: 3 of 3 runs, in each trial.

**Promise.** checkpoints.md: "A shared folder that hangs never holds up a job that has its local copies".

**Cause.** A Chore (src/checkpoint/store/chore.cpp) is a thread of the rank, and Keeper sends Word::kUnfit for any process that outlives SIGKILL (machine/keeper.cpp).

**A fix to try.** Reach the folder from a helper process, which the launcher knows that it may leave behind. Or take a rank for ended once its main thread is a
zombie and all other threads have SIGKILL pending, since they can never run the program's code again. Old epochs' writes to the folder do no harm.

**Neither was built.** A rank that is taken for ended keeps its memory and its pipes for as long as the thread hangs, so the next attempt might not fit, and no output would end. A helper that is forked or shares the rank's memory keeps
the memory too. So the helper must be a program of its own, which does every read, write and lock in the shared folder, also those of the restore. That is a new design for `Sharing`. A keeper that [shares a stopped job's commit](stop-between-attempts-is-not-shared.md) would need it too.

**Test.** Expected to fail: `tests/reproductions/hung-shared-folder-makes-every-host-unfit`, in `make test-open-bugs`.
