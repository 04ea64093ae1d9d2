# Tests that cannot reach each other

**The problem.** `make test` once failed in `launch.signals`. MPICH's `mpiexec` said "cannot find proxy with ID
1769303155", and the test found two agents left behind. That number is the bytes `slui`, with which an agent begins every
connection.

## What happened

When a machine's agent dies, its peers dial its port again until the silence limit has passed. They must: a refused
connection may come from a firewall, and a cut of 9.5 s has to be only a delay. Many tests kill agents. Meanwhile the kernel
may give the free port to anyone who asks for any port, and here that was another test's `mpiexec`. It takes the first four
bytes from any caller for the number of one of its proxies, and ends the job if it has none such.

Sending those bytes to an `mpiexec` by hand gives the same message, and the same two agents. The proxies kill the ranks,
and the three agents see that. Machine 0's ends at once. The other two stay for 250 ms, as they always do after a failure,
so that the launcher is still listening when machine 0 says why the job failed. The test looked for processes as soon as
`mpiexec` had ended. So this was no leak. In about 190 jobs that were disturbed like this, most of them while they were
starting, no agent outlived `mpiexec` by more than 1.01 s, which is how long an agent tries to tell its neighbours of a failure.
`launch.hydra_lost` keeps the case.

If the ranks themselves survive `mpiexec`, because its proxies were killed too or a wrapper gave them a session of their
own, the job runs on, and its agents with it.

## The options

| | |
|---|---|
| Stop dialling after a refusal | This breaks P6 behind a firewall that rejects. And the first dial could still reach the port's new owner. |
| Give each test a range of ports | Agents under another launcher, `mpiexec` and `mpirun` all let the kernel choose. Each would need a setting, and two checkouts would have to agree on the ranges. |
| Run the tests with sockets one at a time | That is nearly all of them, and it does nothing for two checkouts. |
| A network namespace for each test | Chosen. It holds for any program, and between checkouts, and it also separates the abstract sockets by which `sluice status` finds jobs. |

`tests/support/isolate` makes the namespace. CMake 3.25 has no setting that puts a command before every test, so
`isolation.cmake` replaces `add_test`. The script also adopts the test's orphans, and fails the test if one is still there 10 s
after its end. Before, only some of the Python tests looked for them.

## What a new namespace changes

- **The host's name** may stand for an address that the namespace lacks, or be known only to DNS. Launchers call the host
  by that name, so in that case the test's host is renamed `localhost`.
- **There is no interface but loopback.** That failed 20 tests, through a real fault: asked for devices that reach other hosts,
  libfabric's provider `net` offered one without an address, which could not listen. A rank now asks again for local ones in that case.
- **A user other than root** needs a user namespace first. The user keeps their own id in it. As its root they would
  try the tests that need the real root, and fail them.
- **Where namespaces are not allowed,** as in a container with default settings, a test runs in the host's network and its
  output says so. The tests in `isolation/` are then reported as skipped.
- **Older kernels hide `net.core.rmem_max`** in a namespace. Links then leave the sizes of their buffers to the kernel, as they
  do with Debian's default limit.

Files were looked at too, by tracing what Slurm, `mpirun` and MPICH create. Open MPI keeps all of a user's jobs
below one folder in `TMPDIR`, so each test now has a `TMPDIR` of its own. The other names are random, hold a pid, or are
created exclusively. Processes are not separated: tests find their own by descent, by session or by a random tag.
