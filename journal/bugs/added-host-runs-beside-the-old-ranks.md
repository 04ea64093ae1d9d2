# An attempt on an added host ran beside the old ranks

**Found by.** An independent tester of the launcher.

**How it showed.** A host that was shutting down behind a firewall kept its rank for a grace of 60 s, while the job restarted after 25.

**Cause.** Its keeper took the front for dead, and stretched its lease because the job had no spares. But a host file can bring others.

**Fix.** The front's orders say whether a machine could be replaced in any way, and `Lease` goes by that. So over ssh, with a restart left, such a host's ranks have only the lease, however long the grace.

**Test.** `MayReplaceAMachineWhereverAnotherHostCouldCome` in `tests/unit/protocol/job/controller_test.cpp`.
