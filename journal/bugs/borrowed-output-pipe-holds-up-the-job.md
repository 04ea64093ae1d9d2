# A process outside the job that has a rank's output open holds up its end

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** A process outside the job has a rank's standard error open. An ssh master that was already running (ControlMaster) gets it from any
ssh that the rank starts, and keeps it until the remote command ends; so does any daemon that runs a command for the rank. Here the
script opens it. Over ssh, with --linger 3 and --grace 2, the job then waits for as long as that process likes, and prints nothing:
it does not exit after its ranks have, and after a killed rank it is not restarted. Seen in 4 of 4 runs of each, and once with a
real master, where the restart came after 68 s, with the remote command's end. Controls: nobody holds it.

**Promise.** launching.md: `sluice run` waits for what ranks leave running for --linger, "and after a job-fatal error for half a
second". restarts.md, rule 1: a killed rank is restarted.

**Cause.** Keeper::has_sent_all_output (launch/machine/keeper.cpp) waits for the forwarder's exit, and the forwarder for the end of every
pipe, with no limit. The keeper goes on pulsing, so the front waits too. Console::finish waits in the same way on one machine.

**A fix to try.** Once no descendant is left and the linger is over, have the forwarder empty its pipes and close them.

**Test.** Expected to fail: `tests/reproductions/borrowed-output-pipe-holds-up-the-job`, in `make test-open-bugs`.
