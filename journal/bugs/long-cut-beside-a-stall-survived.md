# A cut of 11.5 s that heals is survived beside another short fault

**Found by.** The simulator, in seed 75849. It came with the fix of [short-faults-add-up](short-faults-add-up.md).

**How it showed.** One of three machines was cut off for 11.5 s, and for the first 1.9 s of that the root's other link was stalled. The job went on and
finished with the right results, where P6 demands that it fail. Seed 548401 is alike. In seed 825284 a one-way cut of 11.5 s was survived beside
a reset and corruption, without a stall; its cause has not been traced.

**Cause.** The root heard nobody for 1.9 s, and took that part of the silence for a fault of its own.

**Still open.** A cut of the root for 1.9 s that is overlapped by one of 9.5 s at the other machine leaves nearly the same traces, and must be survived. Where the
two cannot be told apart we keep the healthy job alive. A cut that lasts is still fatal.

**Test.** `fault.verdict.Simulated.a_long_cut_beside_a_stall_is_fatal`, which is expected to fail. `make sim` reports such seeds as failures.

**What failed on the way.** For a while the simulator drew no stalls beside such a cut. That left the other promises unchecked in those jobs, and was undone.

**Review.** The simulator's filter is wholly gone. Seed 75849 fails with "rank 2 finished in spite of a fatal fault" and nothing else, and the 500 seeds on each side of it pass.
The case was not tried on the real system.
