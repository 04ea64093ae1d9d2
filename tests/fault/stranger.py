"""What someone without the secret can do on the test's own network: listen, and call."""

import contextlib
import random
import socket
import struct
import threading
from collections import defaultdict

ETH_P_ALL, SO_RCVBUFFORCE = 3, 33
TCP_HEADER = struct.Struct("!HHI4xBB")
TCP_SYN, TCP_ACK = 0x02, 0x10


class Wiretap:
    """Keeps the payload of every packet that crosses the given bridge ports."""

    def __init__(self, ports):
        self.streams = defaultdict(dict)  # (source, destination) -> sequence number -> bytes
        self.callers = []
        self.datagrams = []  # (destination, bytes)
        self._listening = True
        self._threads = [threading.Thread(target=self._listen, args=[self._open(port)], daemon=True)
                         for port in ports]
        for thread in self._threads:
            thread.start()

    @staticmethod
    def _open(port):
        tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, 0)
        with contextlib.suppress(PermissionError):
            tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        tap.bind((port, ETH_P_ALL))
        tap.settimeout(0.2)
        return tap

    def _listen(self, tap):
        with tap:
            while self._listening:
                with contextlib.suppress(TimeoutError):
                    self._keep(tap.recv(65536))

    def _keep(self, packet):
        if len(packet) > 28 and packet[0] == 0x45 and packet[9] == socket.IPPROTO_UDP:
            target = (socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24], "big"))
            self.datagrams.append((target, packet[28:]))
        if len(packet) < 40 or packet[0] != 0x45 or packet[9] != socket.IPPROTO_TCP:
            return
        source_port, target_port, sequence, offset, flags = TCP_HEADER.unpack_from(packet, 20)
        flow = ((socket.inet_ntoa(packet[12:16]), source_port),
                (socket.inet_ntoa(packet[16:20]), target_port))
        if flags & (TCP_SYN | TCP_ACK) == TCP_SYN:
            self.callers.append(flow)
        self.streams[flow][sequence] = packet[20 + (offset >> 4) * 4:]

    def close(self):
        self._listening = False
        for thread in self._threads:
            thread.join()

    def stream(self, flow):
        return b"".join(data for _, data in sorted(self.streams[flow].items()))

    def openings(self):
        """For each connection: where it went, and the first that its caller said."""
        return [(flow[1], self.stream(flow)[:20_000]) for flow in set(self.callers)]


def say(target, data):
    """Returns the answer, if one comes at once."""
    with contextlib.suppress(OSError), socket.create_connection(target, timeout=2) as connection:
        connection.sendall(data)
        connection.settimeout(0.01)
        return connection.recv(65536)
    return b""


def throw(target, datagrams):
    """Returns the first answer, if one comes at once."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as hand:
        for data in datagrams:
            hand.sendto(data[:60_000], target)
        hand.settimeout(0.05)
        with contextlib.suppress(TimeoutError):
            return hand.recv(65536)
    return b""


def call_and_say(target, data):
    connection = socket.create_connection(target, timeout=10)
    connection.sendall(data)
    return connection


def replay(target, hello, rest):
    """Sends `rest` once the hello has been answered. Returns all that comes before the hang-up."""
    with call_and_say(target, hello) as connection:
        answer = connection.recv(65536)
        with contextlib.suppress(ConnectionError):
            connection.sendall(rest)
            while more := connection.recv(65536):
                answer += more
        return answer


def scan(host):
    """Returns the open ports."""
    found = []
    for port in range(1, 65536):
        with socket.socket() as probe:
            probe.settimeout(2)
            if probe.connect_ex((host, port)) == 0:
                found.append(port)
    return found


def garbage():
    dice = random.Random(1)
    yield from (b"", b"\0" * 70_000, b"\xff" * 70_000, b"GET / HTTP/1.1\r\n\r\n", b"{}\n",
                b"[" * 70_000, b"\x16\x03\x01\x02\x00\x01\x00\x01\xfc\x03\x03")
    yield from (dice.randbytes(size) for size in (1, 3, 8, 31, 64, 100, 1000, 1 << 20))


def forgeries(opening):
    """A true opening, replayed whole, cut short, and with a few bytes changed."""
    dice = random.Random(len(opening))
    yield opening
    for _ in range(6):
        forged = bytearray(opening[:dice.choice((20, 100, 500, len(opening)))])
        for _ in range(dice.randrange(3) if forged else 0):
            forged[dice.randrange(min(len(forged), 128))] = dice.choice((0, 1, 0x7F, 0x80, 0xFF))
        yield bytes(forged)


class IdleCrowd:
    """Connections that say nothing. `renew` replaces those that were hung up on."""

    def __init__(self, targets):
        self.targets = targets
        self.connections = [self._call(target) for target in targets]
        self.calls = len(targets)

    @staticmethod
    def _call(target):
        connection = socket.socket()
        connection.setblocking(False)
        connection.connect_ex(target)
        return connection

    def renew(self):
        for index, connection in enumerate(self.connections):
            try:
                if connection.recv(65536):
                    continue
            except BlockingIOError:
                continue
            except OSError:
                pass
            connection.close()
            self.connections[index] = self._call(self.targets[index])
            self.calls += 1

    def close(self):
        for connection in self.connections:
            connection.close()
