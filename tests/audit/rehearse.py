#!/usr/bin/env python3
"""Runs a command that is meant for real machines on pretend ones, as root. Each has one core and a
network namespace. The options that say which machine it is are added to the command, and {} in
it stands for the machine's number."""

import argparse
import os
import secrets
import subprocess
import sys

from network import Network

FIRST_HOST = 100  # so that a machine's number can be written into its address


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("machines", type=int, choices=range(8, 100), metavar="machines")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    network = Network(arguments.machines, arguments.mtu)
    cores = sorted(os.sched_getaffinity(0))
    environment = os.environ | {"SLUICE_SECRET": secrets.token_hex(16)}
    running = []
    for number, host in enumerate(network.hosts):
        host.ip(f"address add 198.51.100.{FIRST_HOST + number}/24 dev eth0")
    for number, host in enumerate(network.hosts):
        command = [
            *(*host.prefix, "taskset", "-c", cores[number % len(cores)]),
            *(word.replace("{}", str(number)) for word in arguments.command),
            *("--machines", arguments.machines, "--machine-id", number),
            *("--host-format", "198.51.100.1%02d"),
        ]
        running.append(subprocess.Popen(list(map(str, command)), env=environment))
    codes = [process.wait() for process in running]
    network.close()
    sys.exit(any(codes))


if __name__ == "__main__":
    main()
