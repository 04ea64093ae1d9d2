# A card that has just recovered is not tried when the other fails

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** Two machines have two cards each. The first card of one drops long packets for 9 s, as during a change of a switch's MTU, and is then
sound again. 5 s later the second card begins to drop long packets. The job should go back to the first. It fails 17 s later with
"took no data for 16.9 s" (3 of 3 runs). It goes on if the second card dies outright instead, or if the first fault is left out.
The danger lasts for the first card's five minutes of probation. It is the same on one subnet if one machine's first card is dead and the
other's second drops long packets, although the rail between their two sound cards answers all the time.

**Promise.** "the job goes on while each machine has one that works". The first fault is also under 10 s.

**Cause.** RailWatch::convict (src/protocol/agent/cards/rail_watch.cpp) returns unless another *chosen* rail is free of accusations.
A rail on probation or on standby is not chosen, so the only rail in use is never convicted, and judge_dead_rails ends a probation
early only when all rails are dead.

**A fix to try.** Convict the only chosen rail if any other answers knocks and has no fresh accusation, and end that one's probation.

**Test.** Expected to fail: `tests/reproductions/rested-card-is-not-tried-again`, in `make test-open-bugs`.
