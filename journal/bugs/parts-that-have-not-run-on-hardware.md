# Some parts have never run on real hardware

**Found by.** The developers, who had written it down as a limit.

**How it showed.** RDMA has run only on stand-ins, GPU buffers only briefly on one GPU, ARM only under emulation, and the failure detector on at most 400 machines.

**Why it is no bug.** This is a gap in the evidence, and names no behaviour that is wrong. [The README](../../README.md#limits) and [testing.md](../../docs/testing.md) say what has run.
Nor is it a claim that those parts are right: a stricter stand-in for CUDA's driver has since shown [several](gpu-graph-capture-ends-job.md) [bugs](gpu-send-overtakes-plain-copy.md), each of which has its own entry.

**Test.** None of its own, since nothing was changed.

**Review.** A second reader agrees with this argument, and ran nothing for it.
