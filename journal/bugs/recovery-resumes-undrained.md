# A recovery resumes before the network is drained

**Found by.** The developers, who had written it down as a limit. An independent tester showed it on the running system.

**How it showed.** One machine of eight was cut off for 3 s, with a message on its way to a pool that then overflowed. The rejected messages were resent after 0.8 s, the earlier message arrived after 3 s,
and that machine had not stopped meanwhile. No message was harmed.

**Cause.** After 25 ms a recovery goes on without up to 2% of the machines, by [the fence](../../docs/protocol.md#the-fence). Nor does it drain RDMA reads, or bytes behind a full window.

**Still open, by a choice between two promises. During a cut or a freeze, the drain and the 100 ms exclude each other.** Cut a machine off for 3 s, just before a pool overflows elsewhere. Until the cut heals, that machine sees what it would in a run with no overflow, and the others cannot know whether it has sent anything.
So no fan-in can confirm within 100 ms that it has stopped and that its messages have arrived. Nor may the job be ended, since the cut is short. A recovery must therefore resume unconfirmed, as by default, or late, as with `--recovery strict`.

**The fix was tried, by running with `--recovery strict`.** This bug's test then passed, in 2 of 2 runs. But with one idle machine of eight frozen for 0.3 s, a recovery took 292 and 297 ms, against 28 and 38 ms by default.
So with that default, any machine that freezes for 0.1 s during a recovery breaks the 100 ms, with no cut at all. How often that happens among a thousand machines was not measured in this trial. The incomplete drain harms no message, since order rests on sequence numbers. So the default stays.

**What is proved** is only that the two promises conflict while a machine is cut off or frozen. The drain by itself can be kept, and `--recovery strict` keeps it for the machines that the fence leaves out.
**Neither an argument nor an attempt** covers RDMA reads and bytes behind a full window on a sound network. They are not drained with either setting.

**Test.** Expected to fail, in `tests/fault/test_open_recovery.py`:
`test_does_not_resume_while_messages_are_in_flight`.

**Review.** A second reader agrees that during a cut no recovery can be both drained and over within 100 ms. That is a conflict of two promises, and does not show that this one cannot be kept: `--recovery strict` waits for the machine, and a short fault may cause delay.
The default keeps neither during a cut, since the machine that was cut off [counts in the recovery's time](freeze-excuses-a-cut.md). What it gains is that the others go on meanwhile. So this is a choice of default, made for speed.
