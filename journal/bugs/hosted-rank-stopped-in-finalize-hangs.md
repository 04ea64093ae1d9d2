# Under another launcher, a rank that stopped in `MPI_Finalize` hung the job

**How it showed.** The other ranks' `MPI_Finalize` never returned, and nothing was printed.

**Cause.** The agent stopped watching heartbeats once every rank had called `MPI_Finalize`. Under another launcher each rank then
still waits for all to have taken their leave.

**Fix.** There the agent watches each rank until it has taken its leave (`Machine::hold_end`).

**Test.** `test_rank_stops_in_finalize` and its neighbours in `tests/launch/hosted.py`, under all four launchers.

**Cost.** None.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. Ranks that waited in `MPI_Finalize`
for 25 s, under all four launchers, were not taken for stopped.
