# While a target's pool was full, some origins' one-sided operations were never served

**Found by.** An independent tester of windows.

**How it showed.** 63 workers had filled rank 0's pool, and then accumulated into its window. Up to two thirds of them stood in one call for as long as the others went on.

**Cause.** Origins with open channels used the pool's headroom. Held ones got no grant, and no query either, since the server's receives always found a batch in the pool.

**Fix.** A window's message gets no slot while a channel of the collectives' lane is waiting for a grant. So all origins that need one are held, and queries go round them.

**Cost.** In the tester's program each worker then made 146 to 586 calls in 8 s, against 368 to 589 with room in the pool. Those are single runs on a busy host.

**Test.** `Starvation.AHeldOriginIsServedBesideAnOpenOne`.
