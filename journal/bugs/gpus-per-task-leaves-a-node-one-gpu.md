# With `sbatch --gpus-per-task`, a node's ranks see only one GPU

**Found by.** An independent tester, whose account this is. Its cause comes from reading, and no fix has been tried.

**How it shows.** In a batch job with --gpus-per-task=1, the usual way to ask for a GPU for each rank, `sluice run` gets only one GPU on each
node (3 of 3 runs). All of a node's ranks have CUDA_VISIBLE_DEVICES=0, the other GPUs stand idle, and nothing says so. A program that picks
the device by its local rank fails, and one that takes the first runs on one GPU in four or eight. `srun` gives each rank its own.
The control asks for the same GPUs with --gpus-per-node.

**Promise.** The manual (the ranks get the allocation, whatever its settings for one task say), though neither names GPUs.

**Cause.** prepare_environment (src/launch/starters/srun_starter.cpp) hides SLURM_GPUS_PER_TASK from srun. But a step that asks for no GPUs
inherits the job's request from slurmctld, so `scontrol show step` still has TresPerTask=gres:gpu:1, for our one task on each node.
--whole does not cover GPUs. test_settings_for_one_rank_reach_the_ranks_and_not_srun looks only at the variables.

**A fix to try.** Ask for them. Give srun --gpus-per-node from SLURM_GPUS_ON_NODE where the nodes are alike, or else from `scontrol -d show job`.

**Test.** Expected to fail: `tests/reproductions/gpus-per-task-leaves-a-node-one-gpu`, in `make test-open-bugs`.
