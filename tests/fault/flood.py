"""flood.py ADDRESS MBIT SECONDS: somebody else's traffic, which does not slow down for a full queue."""

import socket
import sys
import time

PORT, PAYLOAD_BYTES, HEADER_BYTES = 9000, 1400, 42

target, mbit, seconds = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
gap = (PAYLOAD_BYTES + HEADER_BYTES) * 8 / (mbit * 1e6)
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    sender.bind(("", PORT))  # so that the flood in the other direction draws no replies
    start = time.monotonic()
    for number in range(int(seconds / gap)):
        time.sleep(max(0, start + number * gap - time.monotonic()))
        sender.sendto(bytes(PAYLOAD_BYTES), (target, PORT))
