# With `sbatch --gpus`, a run on fewer nodes than the job's is refused

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** In a batch job with --gpus=N, `sluice run` cannot start on fewer nodes than the job was given (3 of 3 runs). So once a spare has saved one run,
every later run of that script fails at once, though enough nodes are left. The exit code is 1, so the manual's script does not requeue.
`sluice run -n 1 ./prepare` fails in the same way, with no fault at all. The control has --gpus-per-node.

**Promise.** The manual (nodes that are lost count against --spares), and launching.md ("even a job of one machine is a step").

**Cause.** SrunStarter::start_step (src/launch/starters/srun_starter.cpp) lowers --nodes, and srun takes the whole job's SLURM_GPUS from the
environment: "Invalid generic resource (gres) specification". By reading, the same holds when a node is left out as unreachable.

**A fix to try.** That of gpus-per-task-leaves-a-node-one-gpu, with SLURM_GPUS hidden from srun. A step inherits the job's request otherwise.

**Test.** Expected to fail: `tests/reproductions/job-wide-gpus-refuse-a-smaller-step`, in `make test-open-bugs`.
