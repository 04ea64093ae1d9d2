// A batch script's job of one machine runs as a step, since Slurm signals nothing else. But a step
// inherits no descriptors, as `./prog <(zcat in.gz)` and `3> log` need. So we hand them over.
#pragma once

namespace sluice::launch {

// In srun's parent, before it starts srun: offers those above 2 that a child would inherit.
void lend_descriptors();

// In the step, before it opens anything: takes them, if there are any, under the same numbers.
// Throws LaunchError.
void borrow_descriptors();

}  // namespace sluice::launch
