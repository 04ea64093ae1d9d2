# A long cut of a fast path is survived while another path is congested

**Found by.** A tester who tried to break [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** Machine 1 streams to machine 0 over 256 kbit/s. Machine 2, which has a fast path, is cut off for 13 or 18 s. The job goes on, and nobody gets an
error. `1c29f27` ends it after 10.8 s. A cut that lasts until the deadline is still fatal.

**Cause.** By reading: `Hindsight` goes by the congestion of the whole machine, although this link's own answers are prompt.

**Still open.** No fix has been tried. A congested machine asks seldom on all its links, so it cannot time a cut well, and a wrong guess would end a healthy job.

**Test.** `test_a_long_cut_while_another_path_is_congested` in `tests/fault/test_verdict.py`, which `make test-verdict` runs. It is expected to fail.
