"""Reads the files that the recording client writes (client/record.h)."""

import enum
import struct
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

HEADER = struct.Struct("<diiiiB7x")
EVENT = struct.Struct("<IBBHQ")
FIRST_RESULT_TAG = 128  # from here up, tags belong to a second communicator

Call = enum.IntEnum("Call", "NONE SEND SSEND ISEND RECV IRECV WAIT TEST PROBE IPROBE BARRIER "
                    "ALLREDUCE FINALIZE INTER_ALLTOALL INTER_ALLREDUCE NEIGHBOR_ALLTOALL "
                    "PERSISTENT_ALLTOALL LARGE_COUNT_ALLTOALL FILE_COLLECTIVE "
                    "NONBLOCKING_FILE_COLLECTIVE FILE_CLOSE", start=0)
Kind = enum.IntEnum("Kind", "SENT RECEIVED RECEIVED_ANY_TAG CONTRIBUTED REDUCED FAILED SUCCEEDED",
                    start=0)


class Event(NamedTuple):
    time_ms: int
    kind: int
    tag: int
    peer: int
    value: int


def as_double(bits):
    return struct.unpack("<d", struct.pack("<Q", bits))[0]


@dataclass
class Record:
    start: float  # seconds since 1970
    rank: int
    size: int
    pid: int
    parent_pid: int
    pending: int  # the call that the rank was in when its record ended
    events: list

    @classmethod
    def read(cls, path):
        """Returns None for a file that a power loss left without its header."""
        data = Path(path).read_bytes()
        if len(data) < HEADER.size or not any(data[:HEADER.size]):
            return None
        body = data[HEADER.size:len(data) - len(data) % EVENT.size]
        events = list(map(Event._make, EVENT.iter_unpack(body)))
        while events and not any(events[-1]):
            events.pop()
        return cls(*HEADER.unpack_from(data), events)

    def of_kind(self, *kinds):
        return [event for event in self.events if event.kind in kinds]

    def wall_time(self, event):
        return self.start + event.time_ms / 1000


def read_records(*folders):
    """All records in or under the folders, by rank."""
    records = {}
    for folder in folders:
        for path in Path(folder).rglob("rank-*.record"):
            if record := Record.read(path):
                if records.setdefault(record.rank, record) is not record:
                    raise ValueError(f"{path} is a second record of rank {record.rank}")
    return records
