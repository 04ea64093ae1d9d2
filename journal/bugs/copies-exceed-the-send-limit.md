# Copies of long messages took a quarter of the send limit on top of that limit

**Found by.** A review of the known limits against the brief, which has a send block rather than exceed its limit.

**How it showed.** A sender that a collector had invited kept up to 20 MiB of copies under a limit of 16. The report's `send_copy_peak_bytes` did not count the extra, so no test of the limit saw it.

**Cause.** Those copies had an arena of their own.

**Fix.** They now lie in the send area, in the quarter that pushes and nonblocking sends already shared. [The decision](../room-for-running-ahead.md) has the options and the cost.
The peak counts them, so the simulator, the audit and every job test, which all compare it with the limit, now cover them.

**Tests.** `Collector.AllCopiesFitTheSendLimitAndLeaveThreeQuartersToBlockingSends` and `Collector.ASendThatWaitsForTheRoomOfALongCopyLooksForItsRelease`.
