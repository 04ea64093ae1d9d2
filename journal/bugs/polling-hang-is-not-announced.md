# A hang with a rank that polls is not announced

**Found by.** The developers, who had written it down as a limit.

**How it showed.** There is no deadlock notice if a rank polls for ever, or if under `MPI_THREAD_MULTIPLE` a thread is outside MPI.

**Why it is no bug.** The notice is promised when every rank is blocked, and only if the deadlock is real. A rank that polls may give up and send at any time, and so may a thread that is
outside MPI. A notice for those could be false, and with `--on-deadlock abort` would end a sound job. The manual named both cases at `bd9037a` too.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
