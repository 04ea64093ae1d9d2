# A resumed job failed without saying why

**How it showed.** Under MPICH's `mpiexec`, a job was suspended for 12 s, and machine 1 was resumed 7 s after machine 0.
The job failed, and printed no cause.

**Cause.** Machine 0 took 5 s without a word from machine 1 to mean that machine 1 had spoken and left.

**Fix.** It then calls machine 1's port. The kernel refuses that call if the agent has left, and takes it if the agent
is suspended. Unless it is refused, machine 0 speaks. Speaking after every timeout would print two lines when only
machine 0 had been stopped.

**Test.** `test_so_does_one_whose_second_machine_stays_suspended` in `tests/launch/failures/test_silence_limit.py`.

**Cost.** If machine 1 has spoken and left, and a firewall hides the refusal, there are two lines.

**Review.** The reviewer reran the original reproduction, which no longer shows the bug, and the test. The change was read,
and no variant was tried.
