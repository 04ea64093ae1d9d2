"""Makes a virtual link merge the packets that arrive together, as a network card's driver does.

offloads.py feed DEVICE     at the sending end, which must not offer to segment TCP
offloads.py merge DEVICE    at the receiving end
"""

import ctypes
import fcntl
import socket
import struct
import subprocess
import sys

SIOCETHTOOL, SET_TSO, SET_GRO = 0x8946, 0x1F, 0x2C
HOLD_NANOSECONDS = 100_000  # for the next packet; a virtual link would otherwise never wait


def set_feature(device, command, value):
    request = ctypes.create_string_buffer(struct.pack("II", command, value))
    with socket.socket() as any_socket:
        argument = struct.pack("16sP16x", device.encode(), ctypes.addressof(request))
        fcntl.ioctl(any_socket, SIOCETHTOOL, argument)


def merge(device):
    set_feature(device, SET_GRO, 1)
    # Only a sysfs that was mounted in this network namespace shows its devices.
    setting = f"/sys/class/net/{device}/gro_flush_timeout"
    script = f"mount -t sysfs sysfs /sys && echo {HOLD_NANOSECONDS} > {setting}"
    subprocess.run(["unshare", "--mount", "sh", "-c", script], check=True)


if __name__ == "__main__":
    end, device = sys.argv[1:]
    merge(device) if end == "merge" else set_feature(device, SET_TSO, 0)
