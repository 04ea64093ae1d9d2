"""stranger.py HOST PORT SECONDS: sends nonsense to a job's join port and to its port for links."""

import contextlib
import random
import socket
import struct
import sys
import time


def nonsense(dice):
    length = dice.choice((0, 1, 31, 96, 128, 4096, 300_000))
    hello = (
        b"sluiceL1" + struct.pack("<II", dice.randrange(4), 0) + dice.randbytes(80)
    )  # docs/links.md
    frame = struct.pack("<II", length, ~length & 0xFFFFFFFF)
    start = dice.choice(
        (b"", hello, frame, b"\xff" * 16, b"\0" * 16, b"GET /metrics HTTP/1.0\r\n\r\n")
    )
    return start + dice.randbytes(length)


def main(host, port, seconds):
    dice, idle, connections = random.Random(1), [], 0
    end = time.time() + seconds
    while time.time() < end or connections < 400:
        caller = socket.create_connection((host, port + dice.randrange(2)), timeout=5)
        connections += 1
        with contextlib.suppress(OSError):
            caller.settimeout(0.01)
            caller.sendall(nonsense(dice))
        idle.append(caller)
        if len(idle) > 600:
            idle.pop(dice.randrange(len(idle))).close()
        time.sleep(0.002)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]))
