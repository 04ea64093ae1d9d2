"""Stacks noisy recordings of one echo. Run it with: sluice run -n 8 python3 examples/stack.py"""
import numpy as np
from mpi4py import MPI

comm = MPI.COMM_WORLD
survey = comm.bcast({"samples": 2000, "echo_at": 1234} if comm.rank == 0 else None)
traces = np.random.default_rng(comm.rank).normal(size=(200, survey["samples"]))
traces[:, survey["echo_at"]] += 0.5  # too faint to see in any one trace
stack = traces.sum(axis=0)
comm.Allreduce(MPI.IN_PLACE, stack)
if comm.rank == 0:
    print(f"{comm.size * len(traces)} traces put the echo at sample {stack.argmax()}")
