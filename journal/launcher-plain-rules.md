# Rules in place of the launcher's guesses

## The problem

At `bd9037a` the launcher guessed which of a wrapper's processes mattered: by their descriptors, by whether they were asleep, and by a list of
21 compressors. Six known issues came from such guesses, and each earlier fix had added an edge. The worst killed an upload that was waiting for the
network, and exited with 0.

## The rules

| Bug | Rule | Its price |
|---|---|---|
| [fifo-filter-killed-at-success](bugs/fifo-filter-killed-at-success.md) | A rank is its whole tree. Wait for `--linger`, then kill, name and fail | A forgotten monitor costs 5 minutes and the exit code |
| [filter-fails-unnoticed](bugs/filter-fails-unnoticed.md) | An orphan that ends badly fails the job, but for SIGPIPE, and SIGTERM in a job that has had none | A background `grep` without a match fails it. What a shell collects is the shell's |
| [adopted-strangers-are-killed](bugs/adopted-strangers-are-killed.md) | Fork once, so that the job's process has no other children | A process that only waits |
| [clean-wrapper-runs-mpich-binary-alone](bugs/clean-wrapper-runs-mpich-binary-alone.md) | A rank that exits without `MPI_Init` fails the job | `--no-mpi`. `mpiexec` keeps the watch in `/proc`, with its gap |
| [container-hides-a-nested-launcher](bugs/container-hides-a-nested-launcher.md) | Any `PMI_PORT` but our own is refused | A sound launcher below `mpiexec -pmi-port` needs `env -u PMI_PORT` |
| [status-watch-says-running-job-ended](bugs/status-watch-says-running-job-ended.md) | A watch holds a connection, and believes only a last record with the exit code | One descriptor |
| [lost-deputy-leaves-no-line](bugs/lost-deputy-leaves-no-line.md) | The deputy is machine 0's last child, and speaks unless machine 0 has repeated the news or takes a call | No line if both are lost with all of machine 0's ranks |

The 730 lines that watched filters through `/proc` are gone.

## Choices within them

- **A failed orphan fails the job at its end, and not at once.** Ending a long job in its first hour for a monitor's exit code would lose more than it saves.
- **The fork is made only if the process has children already, or is the first of a container.** No other can adopt a stranger. So the process that the user
  started is nearly always still the agent, as the manual says, and SIGKILL or SIGSTOP to it means what it did.
- **The report now follows the wait.** Written before, it said "0" for up to 5 minutes of a job that could still fail.
- **The very last machine was the first idea for the deputy.** In a job of over 17 it has no link to machine 0, so the two could not agree on who speaks. And a
  new deputy alone was not enough: with machines 0 and 1 gone, the survivors may blame machine 1, and would all leave the line to machine 0.
- **A failure now carries whom it blames.** Who announces it was decided by whether its text began with "machine 0 ".
