# Watches slowed every write to a file that an argument names

**Found by.** An independent tester of [the fix for edited inputs](input-edited-before-the-first-commit.md).

**How it showed.** A `write` took 17 µs with 64 ranks on the host, and 0.7 µs before that fix. With 144 ranks a job that rewrites what it has read was refused.

**Cause.** Each rank had a queue of fanotify, each queue gets every write, and a user has 128 on a host.

**Fix.** Only a host's first rank has one, and closes it once each file is known as an input or an output. The tester's script then measured 1.1 µs. So only that rank is seen to rewrite a file.

**Test.** Only that script, which times the writes.
