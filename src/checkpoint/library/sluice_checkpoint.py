"""Checkpoints that outlive a lost machine, for programs that use mpi4py.

The four calls are those of sluice_checkpoint.h. All ranks make them together, and an Error is
raised on all of them.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import os
from pathlib import Path

_RUNS_ON_MPICH = os.environ.get("SLUICE_LIBRARY") == "system"


@functools.cache
def _library() -> ctypes.CDLL:
    if _RUNS_ON_MPICH:  # its calls must reach the MPI that the program has loaded
        for name in "libmpi.so.12", "libmpich.so.12":
            with contextlib.suppress(OSError):
                ctypes.CDLL(name, os.RTLD_NOLOAD | os.RTLD_GLOBAL)
    return ctypes.CDLL(str(Path(__file__).resolve().parents[1] / "libsluice-checkpoint.so"))


# It catches SIGUSR1 from now on. But it brings Sluice's MPI along, so MPICH must come first.
if not _RUNS_ON_MPICH:
    _library()


class Error(RuntimeError):
    """Its text is the cause."""


def _check(code: int) -> None:
    if code != 0:
        text = ctypes.create_string_buffer(1024)
        mpi = ctypes.CDLL(None) if _RUNS_ON_MPICH else _library()
        mpi.MPI_Error_string(code, text, ctypes.byref(ctypes.c_int()))
        raise Error(os.fsdecode(text.value))


def restore() -> Path | None:
    """This rank's files of the newest whole checkpoint, or None if none was ever committed."""
    folder = ctypes.c_char_p()
    _check(_library().sluice_checkpoint_restore(ctypes.byref(folder)))
    return Path(os.fsdecode(folder.value)) if folder.value else None


def due() -> bool:
    """Whether to write a checkpoint now; the same on every rank."""
    answer = ctypes.c_int()
    _check(_library().sluice_checkpoint_due(ctypes.byref(answer)))
    return answer.value != 0


def begin() -> Path:
    """An empty folder for this rank's files. Close them before the commit."""
    folder = ctypes.c_char_p()
    _check(_library().sluice_checkpoint_begin(ctypes.byref(folder)))
    return Path(os.fsdecode(folder.value or b""))


def commit() -> None:
    """Returns once the checkpoint would outlive the loss of a machine."""
    _check(_library().sluice_checkpoint_commit())
