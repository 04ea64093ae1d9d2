# Short cuts of two racks that overlap end a healthy job

**Found by.** A developer who followed up a doubt about [the new verdict](short-faults-add-up.md), on the running system.

**How it showed.** Of six machines, 0 and 1 are cut off together for 7 s, and from the sixth second 2 and 3 are. The job ends with "was silent for
13.0 s". So it did with two other choices of racks, in jobs of 6 and 20 machines. `1c29f27` ends the first job too.

**Cause.** In hindsight a machine leaves out only the time in which it reached none of its neighbours in the tree. One that has a neighbour in its
own rack is never that alone, so its link to the other rack sees one fault of 13 s.

**Still open.** No fix has been tried. A machine could also leave out the short silences of its other links. It would then forgive a long
cut whenever any neighbour had a short fault meanwhile, which P6 forbids too.

**Test.** `test_cuts_of_two_racks` in `tests/fault/test_verdict.py`, which `make test-verdict` runs. It is expected to fail.
