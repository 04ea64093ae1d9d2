# A machine that is lost before all links are up is noticed late

**How it showed.** This is what remained of [lost-before-init](lost-before-init.md). While any link of the job had yet to come
up, which usually lasts under a second, a machine that lost power was noticed only at `--join-timeout`.

**Cause.** The links forgave all silence until then, because [a cold network](../../docs/links.md#while-a-job-starts) can take
that long to open its paths, and a machine that nobody has reached yet looks just like such a network.

**Fix.** One path of each machine is known to be open: it has just joined at machine 0, and that connection was kept alive while it waited. So once a start
has taken 5 s, every machine checks in with machine 0 twice a second (`lifecycle/check_ins.h`). Both ends hold that link to the usual deadline, and it carries the
news while the tree is incomplete. All other links are as patient as before. If `--interface` names another network than the join's, nothing is known
of its paths, and [the bug remains](lost-before-links-on-another-network.md).

**Test.** `test_a_machine_loses_power_before_all_links_are_up` and `test_check_ins_must_not_fill_a_deep_queue` in `tests/fault/test_verdict.py`, and the unit tests
`JoinedStart`. The simulator now uses the real timeout when it loses, stops or cuts off a machine during the start. It still shortens it for a single path that never opens.

**Cost.** The error comes after 20 to 25 s. A machine that cannot reach machine 0 for 20 s now ends a start that it could have outlasted. That includes the cuts of 25 and
29 s in the `ColdStart` tests, which model a network without a join and so still pass. Whether a real cold network holds up an open path for that long is not known.
In a start of over 5 s, machine 0 has a link to every machine until `MPI_Init` returns. There is a new kind of record, and a new field in the join's roster.

**What failed on the way.** At first the check-ins ended a start of 32 machines behind a queue of 3 s without UDP. Their links all dialled after 0.5 s of silence, and so filled the queue
themselves. They now wait 5 s, and heed late answers although the job is starting. The join's own connections were weighed as a simpler carrier, but TCP's backoff makes two short cuts look like a death.

**Review.** Healthy starts were held up by cuts and pauses of 9.5 s, up to three in a row, with and without UDP, and by a slow cable. Those with faults after the roster
had arrived all ran. Two kinds were ended that `1c29f27` ran: [cuts that catch the roster](short-cuts-hold-the-roster-up.md), and [too few descriptors at machine
0](check-ins-exhaust-descriptors.md). 250 machines on three cores started in spite of two pauses, and 32 did over 500 kbit/s. [Over 300 kbit/s they do not](start-chokes-a-slow-cable.md).
No real cold network was tried.
