"""stranger.py HOST PORT SECONDS: sends nonsense to a job's join port and to its port for links.
stranger.py datagrams SECONDS HOST:PORT...: floods the ranks' ports, and fails if one answers."""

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
    hello = dice.choice((hello, b"sluiceR1" + hello[8:]))  # or as one rank to another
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


def flood(seconds, targets):
    dice, end = random.Random(1), time.time() + seconds
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        caller.setblocking(False)
        while time.time() < end:
            host, port = dice.choice(targets).split(":")
            start = struct.pack("<II", dice.randrange(16), dice.randrange(16)) * dice.randrange(3)
            length = dice.choice((0, 1, 15, 16, 32, 48, 64, 200, 1400, 9000, 65_000))
            datagram = start + dice.choice(
                (dice.randbytes(length), bytes(length), b"\xff" * length)
            )
            with contextlib.suppress(BlockingIOError):
                for _ in range(dice.choice((1, 1, 100))):
                    caller.sendto(datagram, (host, int(port)))
        with contextlib.suppress(BlockingIOError):
            sys.exit(f"a stranger was answered: {caller.recvfrom(100)}")


if __name__ == "__main__":
    if sys.argv[1] == "datagrams":
        flood(float(sys.argv[2]), sys.argv[3:])
    else:
        main(sys.argv[1], int(sys.argv[2]), float(sys.argv[3]))
