# A cut at the very end leaves machines with different exit codes

**Found by.** The developers, by reading.

**How it showed.** It was read in the code, and no document said so. We then cut one of three machines off for good after its rank had exited, while
rank 0 still ran. The other two exited with 0. The third failed after 20 s (its code is now 75), and said that machine 0 was silent.

**Cause.** The root learns that all ranks have exited, and then tells the others. A machine that does not hear this cannot know whether another rank
has failed. A further exchange would only have a last message of its own.

**Fixed for a stop without `--restarts`,** which loses no message. The stopped machine had judged its own pause at once, while the root's word waited in its socket. Now a machine that has reported its last stage reads for 0.5 s first.
With a stop of 25 s, all three machines exit with 0. A tester found that with `--restarts` the codes are still 0, 0 and 75, probably because the keeper judges its own pause first. No fix has been tried for that.

**Still open** for a lasting cut or a killed agent, so a script that requeues on 75 runs a finished job again. So it is for the machines below one that is stopped for over 20 s. They hear nothing until their deadline, which for them is the same run as a lasting cut.

**For a cut, no fix exists** while every machine must exit in bounded time, and 0 must mean that every rank exited with 0. Suppose that a protocol made two machines agree under any lasting cut. Take a run without faults, in which both exit with 0.
Begin a lasting cut so that just the last message to arrive is lost. Its sender gets nothing less than before, so it still exits with 0, and by agreement so does the receiver. Repeat that for each earlier message.
In the end a machine exits with 0 although it has heard nothing since before the other's rank exited. It would do the same had that rank failed, which is a false success.
So the code errs on the safe side: a machine exits with 0 only once the last stage has passed.

**That proves no more than that some lasting cut splits the codes,** and with it a stop of over 20 s for the machines below. It does not cover the stop with `--restarts`, which loses no message.
Nor does it cover a killed agent, whose host can still reach the others and might ask them for the outcome. No fix has been tried for either.

**Test.** `Lifecycle.AMachineThatIsStoppedAcrossTheJobsEndExitsWithTheJobsCode`. `RaisedLimit` in `tests/fault/test_verdict.py` has the same cut, for a time that the limit allows.
Expected to fail, in `tests/fault/test_open_verdict.py`:
`test_all_machines_tell_one_outcome_after_a_lasting_cut_at_the_end`.

**Cost.** None.

**Review.** A second reader agrees that some lasting cut always splits the codes. The argument leaves a window of one message, though, and the test cuts a second earlier. There a further exchange would bring agreement, by failing a finished job everywhere, which is no better.
The reader also found that the argument does not cover a stop, which led to the fix above.
Another reader confirmed the case of the machines below a stopped one by a run, and found that the killed agent has no argument.
