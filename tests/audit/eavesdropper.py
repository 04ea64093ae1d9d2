"""A stranger who can watch the network, and plays what he saw back.

eavesdropper.py record FILE                 all TCP streams that pass, until standard input ends
eavesdropper.py replay FILE SECONDS         calls every server again, with either side's bytes
eavesdropper.py squat FILE SECONDS ADDRESS  also listens at a dead machine's port, and answers with them
eavesdropper.py repeat SECONDS ADDRESS      lets that machine get some segments twice in a row
"""

import concurrent.futures
import contextlib
import itertools
import pickle
import select
import socket
import struct
import sys
import threading
import time
from pathlib import Path

ETHERNET_HEADER = 14
ALL_PROTOCOLS = 3
SYN, ACK = 2, 16
KEPT_BYTES = 100_000
LINK_PORT = 7001
GREETING_BYTES = 96  # docs/links.md
LONGEST_REFUSAL = 400


def record(path):
    """Keeps a list of (server, bytes), with an entry for each direction of each connection."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 28)  # SO_RCVBUFFORCE
    streams = {}
    print("listening", flush=True)
    while sys.stdin not in select.select([tap, sys.stdin], [], [])[0]:
        packet = tap.recv(1 << 17)[ETHERNET_HEADER:]
        if packet[0] != 0x45 or packet[9] != socket.IPPROTO_TCP:
            continue
        *ports, sequence, _, words, flags = struct.unpack_from("!HHIIBB", packet, 20)
        ends = tuple(zip(map(socket.inet_ntoa, (packet[12:16], packet[16:20])), ports))
        if flags & SYN:
            streams.setdefault(ends, (ends[not flags & ACK], sequence + 1, bytearray()))
        elif ends in streams:
            _, first, data = streams[ends]
            if len(data) == (sequence - first) % (1 << 32) < KEPT_BYTES:
                data += packet[20 + (words >> 4) * 4 :]
    path.write_bytes(pickle.dumps([(server, data) for server, _, data in streams.values() if data]))


def converse(connection, data, at_once):
    """Gives all that the other end said."""
    answer = b""
    connection.settimeout(0.1)
    for piece in [data] if at_once else [data[:GREETING_BYTES], data[GREETING_BYTES:]]:
        with contextlib.suppress(OSError):
            connection.sendall(piece)
            while more := connection.recv(1 << 16):
                answer += more
    return answer


def replay(streams, seconds):
    end, answers = time.time() + seconds, []

    def call_again_and_again(first):
        for turn in itertools.takewhile(lambda _: time.time() < end, itertools.count(first)):
            server, data = streams[turn % len(streams)]
            with contextlib.suppress(OSError), socket.create_connection(server, 0.2) as connection:
                answers.append(converse(connection, data, turn // len(streams) % 2))
            time.sleep(0.002)

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(call_again_and_again, range(0, 8 * 7, 7)))
    if not answers:
        sys.exit("nobody took a call")
    if len(longest := max(answers, key=len)) > LONGEST_REFUSAL:
        sys.exit(f"a replay was answered with {len(longest)} bytes: {longest[:200]}")


def squat(streams, seconds, address):
    was_called = threading.Event()

    def answer(connection, data):
        was_called.set()
        with connection:
            for _ in range(100):  # slowly, as a peer that is short of time would
                converse(connection, data[:1024], at_once=True)
                data = data[1024:]

    def serve(listener):
        for _, data in itertools.cycle(stream for stream in streams if stream[0][1] == LINK_PORT):
            threading.Thread(target=answer, args=(listener.accept()[0], data), daemon=True).start()

    threading.Thread(
        target=serve, args=(socket.create_server((address, LINK_PORT)),), daemon=True
    ).start()
    replay([stream for stream in streams if stream[0] != (address, LINK_PORT)], seconds)
    if not was_called.is_set():
        sys.exit("nobody called the impostor")


def checksum(data):
    total = sum(struct.unpack(f"!{(len(data) + 1) // 2}H", data + bytes(len(data) % 2)))
    return struct.pack("!H", -total % 0xFFFF)


def repeat(seconds, address):
    """The copy has the next sequence number, so TCP takes it for the stream's next bytes."""
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
    tap.bind(("eth0", ALL_PROTOCOLS))
    tap.settimeout(0.1)
    out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    end, next_copy = time.time() + seconds, 0
    while (now := time.time()) < end:
        with contextlib.suppress(TimeoutError):
            packet = bytearray(tap.recv(1 << 17)[ETHERNET_HEADER:])
            is_for_us = packet[16:20] == socket.inet_aton(address)
            if now < next_copy or packet[0] != 0x45 or packet[9] != socket.IPPROTO_TCP or not is_for_us:
                continue
            sequence, _, words = struct.unpack_from("!IIB", packet, 24)
            length = len(packet) - 20 - (words >> 4) * 4
            if not 0 < length < 1400:
                continue
            struct.pack_into("!I", packet, 24, (sequence + length) % (1 << 32))
            packet[36:38] = bytes(2)
            head = packet[12:20] + struct.pack("!HH", socket.IPPROTO_TCP, len(packet) - 20)
            packet[36:38] = checksum(head + packet[20:])
            out.sendto(packet, (address, 0))
            next_copy = now + 0.02


if __name__ == "__main__":
    if sys.argv[1] == "record":
        record(Path(sys.argv[2]))
    elif sys.argv[1] == "repeat":
        repeat(float(sys.argv[2]), sys.argv[3])
    else:
        action = {"replay": replay, "squat": squat}[sys.argv[1]]
        action(pickle.loads(Path(sys.argv[2]).read_bytes()), float(sys.argv[3]), *sys.argv[4:])
