# A firewall that rejects for 9.5 s across the end of the join can end a healthy start

**Found by.** The recording check, in a drawn job.

**How it showed.** A machine's firewall answered TCP with resets for 9.5 s, from just after it had taken its seat. `MPI_Init` failed everywhere, since that machine had "refused connections for 10.9 s". So it does at `1c29f27`.
A refusal of 8.5 s, a cut that drops packets, and a refusal that begins over 0.2 s after the seat or a keep-alive all passed.

**Cause.** The firewall resets the roster's connection at machine 0's end only. The guest learns of that from its keep-alives, and the first one to get an answer goes out after 11 s. Machine 0's dials reach its
kernel before then, but during the start only a handshake ends a run of refusals (`FirstContact`).

**Still open.** No fix has been tried. A dial that is accepted could end the run, as it does on a link that is up.

**Test.** `test_a_firewall_resets_the_roster_just_after_a_keep_alive`, which `make test-verdict` runs, is expected to fail.

**Closed** in that way, with one line. The test is unchanged, and must pass.
