# Signals at a time limit

**Problem.** Long jobs write a checkpoint when the scheduler warns them, by SIGUSR1 or by SIGTERM. SIGUSR1 killed
`sluice run`. SIGTERM made it declare the job failed and only then pass the signal on, so the checkpoint's first
collective returned an error, and a second later the ranks were killed.

**Who hears of SIGTERM.** A user signals one `sluice run`, and a scheduler signals every process. If only one machine's
ranks heard of it, a collective checkpoint would never start. So SIGTERM travels along the tree, and each machine passes it to
its ranks once, whichever way it came first. SIGUSR1 does not travel. It may be sent many times, so a machine could not tell a
new one from the copies that 511 other machines had relayed.

At first every machine passed a relayed SIGTERM to all its ranks. The audit's `terminate-launcher` failed: ranks without a handler
died of it on machines that nobody had signalled, where P6 promises them an error. A relayed SIGTERM now goes only to ranks that
catch or block it.

**What counts as a second signal.** One request often arrives as several signals. `timeout` signals its child and then the process
group, and a local agent gets one from the scheduler and one from its launcher. So a repeat within 0.4 s is dropped, and local agents
leave the counting to their launcher.

**Ranks get it twice** when the scheduler signals everything. We considered looking at whether the output process had the signal
pending too, and not passing it on if so. But `pkill sluice` would look the same, and then no rank would be told. A lost
signal loses the checkpoint, and a doubled one is what programs get from other launchers too.

**Wrappers.** Open MPI and MPICH signal a rank's process group, which kills a shell script that lacks `exec`. We already know the MPI
program's process, [to watch for crashes](launcher-crashes.md), so we signal that. When the scheduler itself kills the
script, the program becomes our child and stands in for it.

**The exit code.** If every rank finalizes within the grace, the code is the ranks' own, as it is under `srun`. Programs use
it to say "checkpointed, queue me again". A line on standard error shows that the job was signalled.
