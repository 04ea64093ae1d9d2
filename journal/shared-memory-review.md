# Reviewing what the simulator does not run

In the simulator a rank's step is atomic. So `src/shm`, `src/rank` and `src/agent` were read with one
question: what if this process is stopped, killed or overtaken at this instruction? Each finding got a
test that failed first. The background thread's tick hides a lost wake-up as a delay of up to 250 ms,
which is why no test of a whole job had shown the first two.

1. **A bell left armed.** A waiter that arms its bell and then finds news returns to the program with
   the bell still armed. The next urgent packet rang it, took that for a sleeper woken, and left the
   background thread asleep. Disarming on the way out is unsafe with several waiting threads, so the
   ringer no longer draws that conclusion.
2. **A late commit.** A writer reserves a cell; a second commits an urgent packet behind it and wakes the
   reader, which sees nothing; the first commits a quiet one and wakes nobody. A writer that finds the
   next cell committed now wakes the reader urgently. Inheriting the exact urgency would mean walking
   other writers' cache lines. The cost of either was not measured.
3. **Death while giving the cause.** One flag claimed the right to write the cause, and another published
   it; a process killed in between left a job that could never fail. Now each writes its own copy, and
   one compare-exchange says whose counts. The test passes an unreadable string, to die just there.
4. **Who prints.** An agent that came back printed a second line after its rank's. Tying the line to the
   winner of 3 would not do: publishing a failure wakes the program, which may exit before the line is
   out. So printing has a claim of its own, made first, and ranks that lose it wait one tick. A winner
   that dies between claim and write loses the line, not the failure.
5. **`MPI_Abort` hung** if another thread was blocked on any stream, because `fflush(NULL)` takes every
   stream's lock, and the heartbeat went on. The agent is now told first.

## A stall counted twice

On real machines a 9 s one-way cut gave a recovery of 18.5 s. The stop was held up on its way down, and
that time was both in the child's lead (rejection to stop) and in the root's drain. The child also
resumed after its parent did, which bounds the rejection a second time, with no clocks compared. With
the tighter bound a test's 9.173 s is reported to within 10 ms, where it had been 18.324 s.
