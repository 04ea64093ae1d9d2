# What a test of restarts left open

**Found by.** A model that wrote none of the launcher, in 406 jobs over ssh and 145 under `--join` with random faults, and 55 aimed ones. Each host was a network namespace. No job gave
a wrong answer or a false exit code of 0. Seven other finds were mended, the worst of which lost checkpoints at `scancel`.

| To reproduce | What happens | Cause |
|---|---|---|
| With `--hosts a,b`, kill every process of both hosts within 10 s | The front waits for 10 minutes | It cannot tell that from being cut off itself, which a healthy job must survive |
| Cut a host off for good as the job ends | Its keeper stays for up to 10 minutes | The same, from the other side |
| Stop machine 0's keeper for 28 s as the ranks finish | The front exits with 75, and the keeper then writes a report with `exit_code` 0. Under `--join`, machine 0 exits with 75 and the others with 0 | The news of the end came after the machine had been given up |
| Cut the first of three hosts off for 15 s | `lost_machines` can name the second | After the cut has healed, the lost machine's own verdict can arrive first |
| Stop a host's ranks, kill its `sluice-*` processes, and continue the ranks during the next attempt | They run for 3 s beside it. No message crosses attempts | Nobody is left on that host to kill them, until they notice their agent's death |
| Under `--join --restarts`, cut off a host whose ranks have not reached `MPI_Init` | They can run on beside the next attempt | Known from the design; not reproduced |

**Still open.** None of these has a test in the project yet.
