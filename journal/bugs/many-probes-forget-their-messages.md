# After 1,024 probes, receives that were sized by their probes were truncated

An independent tester found this. It is the same bug as [over-1024-probes-are-forgotten](over-1024-probes-are-forgotten.md), which has the cause, the fix and the tests.
