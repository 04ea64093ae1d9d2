"""Somebody on the wire who can do anything to the ranks' datagrams, except make a valid tag.

meddler.py SECONDS TRICK...     runs on the switch, while that drops the original datagrams

Each datagram meets one of the tricks, chosen at random. The last line printed is how many did.
"""

import ctypes
import fcntl
import heapq
import random
import select
import socket
import struct
import sys
import time

from eavesdropper import ALL_PROTOCOLS, ETHERNET_HEADER

IP_HEADER, UDP_HEADER = 20, 8
FRAGMENT = 1232  # from docs/protocol-details.md
MOST_REMEMBERED = 5000
# Classic BPF: load the IP header's protocol, and keep the packet if that is 17.
ONLY_UDP = b"".join(
    struct.pack("HBBI", *instruction)
    for instruction in ((0x30, 0, 0, 23), (0x15, 0, 1, 17), (6, 0, 0, 1 << 17), (6, 0, 0, 0))
)


class Meddler:
    def __init__(self):
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ALL_PROTOCOLS))
        self.tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)  # SO_RCVBUFFORCE
        program = ctypes.create_string_buffer(ONLY_UDP)
        self.tap.setsockopt(  # SO_ATTACH_FILTER
            socket.SOL_SOCKET, 26, struct.pack("HP", len(ONLY_UDP) // 8, ctypes.addressof(program))
        )
        answer = fcntl.ioctl(self.tap, 0x8921, struct.pack("16s24x", b"port0"))  # SIOCGIFMTU
        self.longest = struct.unpack_from("16xi", answer)[0] - IP_HEADER - UDP_HEADER
        self.dice = random.Random(1)
        self.hardware, self.seen, self.waiting = {}, [], []

    def send(self, source, to, payload, after=0):
        heapq.heappush(self.waiting, (time.time() + after, source, to, payload))

    def transmit(self, source, to, payload):
        length = UDP_HEADER + len(payload)
        fields = (0x45, IP_HEADER + length, 0x4000, 64, socket.IPPROTO_UDP)
        header = struct.pack("!BxH2xHBB2x", *fields) + source[0] + to[0]
        checksum = 0xFFFF - (sum(struct.unpack("!10H", header)) - 1) % 0xFFFF - 1
        header = header[:10] + struct.pack("!H", checksum) + header[12:]
        frame = self.hardware[to[0]] + self.hardware[source[0]] + b"\x08\x00" + header
        frame += struct.pack("!HHHH", source[1], to[1], length, 0) + payload  # 0: no checksum
        self.tap.sendto(frame, (f"port{to[0][3] - 1}", 0))

    def forward(self, *datagram):
        self.send(*datagram)

    def lose(self, *datagram):
        pass

    def double(self, *datagram):
        for after in (0, 0, self.dice.uniform(0, 0.05)):
            self.send(*datagram, after)

    def reorder(self, *datagram):
        self.send(*datagram, self.dice.uniform(0, 0.003))

    def hold(self, *datagram):
        """For about as long as its sender waits, or as a shortcut stays closed after a loss."""
        self.send(*datagram, self.dice.choice((0.02, 1)) * self.dice.uniform(0.8, 1.3))

    def alter(self, source, to, payload):
        """The altered ones come first, and must not spoil the true one's welcome."""
        for reach in (min(64, len(payload)), len(payload)):
            altered = bytearray(payload)
            altered[self.dice.randrange(reach)] ^= 1 << self.dice.randrange(8)
            self.transmit(source, to, bytes(altered))
        self.transmit(source, to, payload[: self.dice.randrange(len(payload))])
        self.send(source, to, payload)

    def replay(self, *datagram):
        self.send(*self.dice.choice(self.seen))
        self.send(*datagram)

    def misdeliver(self, source, to, payload):
        self.transmit(to, source, payload)
        self.transmit(source, self.dice.choice(self.seen)[1], payload)
        self.send(source, to, payload)

    def capture(self):
        """A virtual link passes a train of fragments whole, where a wire has them one by one."""
        frame, (_, _, direction, *_) = self.tap.recvfrom(1 << 16)
        packet = frame[ETHERNET_HEADER:]
        if direction == socket.PACKET_OUTGOING or (packet[0], packet[9]) != (0x45, 17):
            return []
        addresses = packet[12:16], packet[16:20]
        self.hardware |= zip(addresses, (frame[6:12], frame[:6]))
        source, to = zip(addresses, struct.unpack_from("!HH", packet, IP_HEADER))
        payload = packet[IP_HEADER + UDP_HEADER :]
        if len(payload) <= self.longest:
            return [(source, to, payload)]
        return [(source, to, payload[at : at + FRAGMENT]) for at in range(0, len(payload), FRAGMENT)]

    def run(self, seconds, tricks):
        end, count = time.time() + seconds, 0
        while time.time() < end:
            while self.waiting and self.waiting[0][0] <= time.time():
                self.transmit(*heapq.heappop(self.waiting)[1:])
            ready = select.select([self.tap], [], [], 0.001)[0]
            for datagram in self.capture() if ready else ():
                count += 1
                if len(self.seen) == MOST_REMEMBERED:
                    self.seen.pop(self.dice.randrange(MOST_REMEMBERED))
                self.seen.append(datagram)
                getattr(self, self.dice.choice(tricks))(*datagram)
        return count


if __name__ == "__main__":
    print(Meddler().run(float(sys.argv[1]), sys.argv[2:]))
