"""Images many shots, each on one rank, and keeps the finished ones through lost machines.

    sluice run -n 8 --local-nodes 4 --restarts 3 --spares 1 --output-is-log \\
        python3 examples/shot_farm.py [SHOTS]
"""

from __future__ import annotations

import contextlib
import hashlib
import shutil
import sys

import numpy as np  # type: ignore[import-not-found]
import sluice_checkpoint
from mpi4py import MPI  # type: ignore[import-not-found]

SAMPLES = 4096


def image_of(shot: int) -> np.ndarray:
    """Stands in for a migration: it correlates a noisy record with the sweep that made it. The
    result is in fixed point, so that the order of adding does not matter."""
    random = np.random.default_rng(shot)
    sweep = random.standard_normal(SAMPLES)
    record = 0.01 * np.roll(sweep, 1234) + random.standard_normal(SAMPLES)
    spectrum = np.fft.rfft(record) * np.fft.rfft(sweep).conj()
    return np.asarray(np.fft.irfft(spectrum) * 1e6, dtype=np.int64)


def save(rounds_done: int, image: np.ndarray) -> None:
    """The library prints why a checkpoint has failed, and the one before is still good."""
    with contextlib.suppress(sluice_checkpoint.Error):
        folder = sluice_checkpoint.begin()
        try:
            np.savez(folder / "stack.npz", rounds_done=rounds_done, image=image)
        except OSError:
            shutil.rmtree(folder)  # which fails the commit on all ranks
        sluice_checkpoint.commit()


def main(shots: int) -> None:
    world = MPI.COMM_WORLD
    rounds_done, image = 0, np.zeros(SAMPLES, np.int64)
    if folder := sluice_checkpoint.restore():
        with np.load(folder / "stack.npz") as saved:
            rounds_done, image = int(saved["rounds_done"]), saved["image"]
        if world.rank == 0:
            print(f"resuming after {min(rounds_done * world.size, shots)} shots", flush=True)

    # The calls are collective, so a rank without a shot in the last round makes them too.
    while rounds_done * world.size < shots:
        if (shot := rounds_done * world.size + world.rank) < shots:
            image += image_of(shot)
        rounds_done += 1
        if sluice_checkpoint.due():
            save(rounds_done, image)

    world.Allreduce(MPI.IN_PLACE, image)
    if world.rank == 0:
        print(f"{shots} shots put the echo at sample {image.argmax()}; "
              f"digest {hashlib.sha256(image.tobytes()).hexdigest()[:16]}")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100_000)
