# Comparing a rerun's input

**The problem.** A name or `FRESH=0`, which the manual's recipes gave, [waived every comparison](bugs/rerun-with-other-input-resumes.md). A job resumed another input's checkpoint, and exited with 0.

**The rule.** Consent and comparison are two things. Each rank's manifest has a list of names and digests, and `rules/inputs.cpp` compares it with the rerun's.

## Where the record lives

| Option | |
|---|---|
| A file beside the ledger | A shared folder that was out of order at the start would get pieces and no record. A missing record would then waive the comparison |
| In the ledger | It has a fixed size, and ranks may have different programs and files |
| **In each piece's manifest** | It travels with the bytes, under their checksum. But a refusal comes only after the fetch, and must remove what that has brought |

That is format 2. A record with none of the new fields is still written as format 1, so the test of those bytes stands unchanged. A rerun keeps the record that it has resumed, so a wrapper may give each attempt other arguments.

The job's number had to stay as it was, or old checkpoints would not be found. So what is new in it, such as Grid Engine's task, is mixed in only where it is present. Such a job
first looks for an unfinished checkpoint of format 1 under the old number. `tests/launch/checkpoints/format-1.tar.gz` has five jobs that the release wrote.

## Contents or dates

Size and date refuse a script that writes its parameters anew at each requeue, and any file that is copied to each node. They also miss `cp -p`. Reading everything could take hours.
We first read only files of up to 64 MiB, and [a staged model was refused](bugs/staged-model-refuses-the-requeue.md). Now up to 16 GiB are read, and the rest is known by size, date and 64 samples. A record has both digests, since
another run may read other files. Ranks that see the same path, size and date share the reading in parts of 64 MiB, whose digests are added, so their number does not matter. Hosts whose own files differ
although all three are the same would be taken for one.

## Which files are outputs

`--output image.sgy` looks like `--model vp.sgy`. A file that was not there at the start is ignored, although it may be an optional input: most jobs make their output, and could die before anybody has noted that. For the others:

| Option | |
|---|---|
| Whatever has changed by a commit | This was the first version. But users correct an input, and only then cancel the job. Its last commit took the file for an output, and the rerun gave the old result |
| Whatever a rank has open for writing | Most programs close their output at once, and Fortran opens its inputs for writing too. Only write-only descriptors count by themselves |
| fanotify, which tells a process its own writes | A user needs Linux 5.13, and it misses the program's children. It [came later](#who-has-written), beside inotify |
| Wrapping `open` | We do not patch the C library |
| A file's date against the job's end | Nobody notes the end of a job that is killed, and the server has another clock |
| **inotify, from one rank on each host** | It does not say who wrote. But a write on the login node gives no event, and a read shows an input |

So a change is the job's own if it was made on one of its machines, unless the file was read there and was unchanged at the first commit. A change after the last commit leaves a mark.
We wrote that at the exit, then also at each vote, and at last from a thread, since [a job is stopped while it writes its result](bugs/half-written-output-refuses-the-requeue.md).
Two kinds of job are refused wrongly, and need the override. One dies within milliseconds of its first write to an old output. In the other, someone on its host reads the old output early, and the job first rewrites it
after a commit, and closes it before we look.

A restart compares too, but only says what differs. A program is often rebuilt while its job runs, and the manual promises that a restart resumes.

## Who has written

That rule let [an early edit pass](bugs/input-edited-before-the-first-commit.md). To inotify, a read and then a write look the same whether the user has corrected an input or the job has rewritten its own file.

| Option | |
|---|---|
| Call every such file an input | It is safe, but refuses the requeue of each job that rewrites what it has read |
| Call it an input if no rank's `/proc/PID/io` shows a write | Any job with a log would pass for the writer |
| A lease on the file, whose breaker shows in `/proc/locks` | It holds up the program's `open` |
| **An input, unless fanotify says that a rank has written it** | Chosen. Where fanotify is refused, as on older kernels and in many containers, this is the first option |

Each rank had such a watch at first, [which slowed every write](bugs/watches-slow-every-write-to-a-named-file.md). Now only the first of a host has. The first two options and the lease were only weighed.

## `FRESH=1` at a requeue

The same number of the scheduler's job is not enough: a user in `salloc` who gives `FRESH=1` twice means it twice. So the turn must differ too. If the input differs as well, the job is refused and nothing is discarded,
since a false alarm would otherwise cost all its work. We had accepted that a requeued loop over an inherited variable would resume the wrong round. [A tester did not](bugs/requeue-with-fresh-1-resumes-another-shot.md).
Counting the launches would fail for a script that skips the rounds that it has done, so only a checkpoint of the first launch is resumed, and any other is refused.
