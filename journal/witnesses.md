# Asking other machines about a silent link

**Problem.** One link's silence decided, although other machines had heard both its ends. So short faults ended healthy jobs: [three in a chain](bugs/chain-of-short-faults-kills.md),
[two whose gap the judge missed](bugs/judges-cut-joins-two-short-faults.md), and [cuts of two racks beside a pause](bugs/paused-witness-tells-no-outage.md).

## The rule

A machine with a link that has been silent for 1 s calls four of its peers every 100 ms, and one more in turn, by datagram. Each says when it last heard the suspect. The answers can only save a job.

| They show | So |
|---|---|
| a spell in which none of the four answered, and which ended well before the silence | It was a fault of this machine. If such spells were all short and explain the excess over the limit, neither end finds the silence fatal in hindsight. |
| such a spell, and that somebody has heard the suspect | The deadline counts from then, but moves by 6.4 s at most. |
| a witness that answered, fell silent for 1.5 to 10.9 s, and came back without having paused | That is an outage, and the whole job is told, as for a link of the tree. |

## Options that were not built

| Option | Why not |
|---|---|
| Count from anybody's last contact, with no further condition | Both ends of a dead path are heard by others for ever. |
| Leave the machine's own faults out of the deadline, without hearsay | A death would be told later whenever its judge had a short fault. |
| More links with heartbeats | Each is one more judge that can miss a gap, and they cost packets in every healthy job. |
| Send the calls as records | After a cut they would wait for TCP's back-off. It is the only way where UDP is blocked, and is left to try. |

## What failed on the way

- Calling peers that were being pinged anyway broke the bound on a partition's packets, with 2,556 against 2,160. Those are now left out.
- The calls ended with the last suspicion, and so missed the end of the very fault that explained it. There is now one more round.
- One real cut of 16.5 s was survived under a limit of 15 s, on a very busy host. By reading, time in which nobody had been called, after congestion or in a silence's first second, could pass for a fault of the machine's own. It no longer counts.

## What was run

The aim was a million seeds for each change by itself. A host with a load of 50 to 580 allowed only these, none of which failed.

| Code | Seeds | From |
|---|---|---|
| before, at `d72944fb` | 566,000 | the first |
| with the idle links' deadline, the gaps between refusals, and a frozen machine's time | 100,000 | the first |
| and with witnesses, and a cut-off machine that names itself | 405,000 | the first |
| and with the last rule above, and [a rule for starts](bugs/loss-during-start-told-late.md) that was later undone | 66,000 | 400000 |
| and with the datagram that tells of a lost link | 72,000 | 450000 |

The simulator seldom draws such chains, so it shows that no harm was done, and the unit tests show the gain. With the third row's code, an independent checker ran 71 real jobs with 121 faults.
None was ended wrongly, and one survived the cut of 16.5 s. With the fourth row's code that cut was fatal in 4 of 4 runs.

With the later rule for [an idle link whose own machine is cut off](bugs/short-cuts-add-up-on-an-idle-link.md), the first 550,000 seeds passed.
