"""The survey's rows for mpi4py, pickled and with buffers. It prints as main.cpp does."""

from array import array
from collections.abc import Callable

from mpi4py import MPI  # type: ignore[import-not-found]

WORLD = MPI.COMM_WORLD
SELF, RANKS = WORLD.rank, WORLD.size
PEER = (SELF + RANKS // 2) % RANKS
Row = Callable[[int], bool]  # takes the turn, and says whether the answer was right


def shot(turn: int) -> dict[str, float]:
    return {"shot": turn, "x": 1.5}


def bounce(turn: int) -> bool:
    if SELF < PEER:
        WORLD.send(shot(turn), PEER)
    received = WORLD.recv(source=PEER)
    if SELF > PEER:
        WORLD.send(received, PEER)
    return bool(received == shot(turn))


def sum_of_buffers(turn: int) -> bool:
    total = array("d", [0])
    WORLD.Allreduce(array("d", [turn]), total)
    return bool(total[0] == RANKS * turn)


def swap_buffers(size: int) -> Row:
    outgoing, incoming = bytearray(size), bytearray(size)

    def row(turn: int) -> bool:
        outgoing[:] = bytes([turn % 256]) * size
        WORLD.Sendrecv(outgoing, PEER, 0, incoming, PEER)
        return incoming == outgoing
    return row


def swap_objects(turn: int) -> bool:
    data = bytes([turn % 256]) * 100_000
    return bool(WORLD.sendrecv(data, PEER, source=PEER) == data)


def seconds_for(name: str, row: Row, turns: int) -> float:
    WORLD.Barrier()
    began = MPI.Wtime()
    if not all(row(turn) for turn in range(turns)):
        print(f"WRONG mpi4py.{name} on rank {SELF}", flush=True)
        WORLD.Abort(3)
    return float(WORLD.allreduce(MPI.Wtime() - began, MPI.MAX))


def main() -> None:
    rows: dict[str, Row] = {
        "pingpong.object": bounce,
        "sendrecv.object.100000": swap_objects,
        "bcast.object": lambda turn: WORLD.bcast(shot(SELF), turn % RANKS) == shot(turn % RANKS),
        "allgather.object": lambda turn: WORLD.allgather(shot(turn)) == [shot(turn)] * RANKS,
        "allreduce.object": lambda turn: WORLD.allreduce(turn) == RANKS * turn,
        "Allreduce.8": sum_of_buffers,
        "Sendrecv.16384": swap_buffers(16384),
        "Sendrecv.1000000": swap_buffers(1_000_000),
    }
    for name, row in rows.items():
        turns = 8
        while seconds_for(name, row, turns) < 0.01:
            turns *= 2
        each = seconds_for(name, row, turns) / turns
        if SELF == 0:
            print(f"ROW mpi4py.{name} {each * 1e6:.5g}", flush=True)
    if SELF == 0:
        print("FINISHED", flush=True)


main()
