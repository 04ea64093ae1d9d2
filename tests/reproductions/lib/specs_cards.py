"""Changes to the machines of record_cards.py, for a job's `before`."""

import os
import subprocess
import sys
import time

from record_cards import shell

ATTACHES = (
    "import ctypes, socket, struct; code = ctypes.create_string_buffer(struct.pack('HBBI', 6, 0, 0, 0));"
    "socket.socket().setsockopt(socket.SOL_SOCKET, 26, struct.pack('HL', 1, ctypes.addressof(code)))"
)
UNPRIVILEGED = ["setpriv", "--bounding-set", "-net_admin,-net_raw"]


def need_restricted_filters():
    if (
        subprocess.run(
            [*UNPRIVILEGED, sys.executable, "-c", ATTACHES], stderr=subprocess.DEVNULL
        ).returncode
        == 0
    ):
        print("NOT SET UP: this kernel still lets anybody put a filter on a TCP socket")
        sys.exit(2)


def start_through(job, words):
    os.mkdir("wrapper")
    with open("wrapper/sluice", "w") as wrapper:
        wrapper.write(f'#!/bin/sh\nexec {" ".join(words)} {job.bin}/sluice "$@"\n')
    os.chmod("wrapper/sluice", 0o755)
    job.bin = os.path.abspath("wrapper")


def as_a_user(job):
    """Without root's rights over the network. It keeps the others, which the stand-in for ssh needs."""
    start_through(job, UNPRIVILEGED)


def with_settings(**settings):
    def apply(job):
        for machine in job.all:
            for name, value in settings.items():
                shell(
                    *job.on(machine), "tee", f"/proc/sys/net/ipv4/conf/all/{name}", text=str(value)
                )

    return apply


def sent_by_each_card(job, machine, seconds=2):
    """In MiB."""

    def counts():
        text = subprocess.run(
            [*job.on(machine), "cat", "/proc/net/dev"], capture_output=True, text=True
        ).stdout
        rows = {row[0]: row for row in map(str.split, text.splitlines())}
        return [int(rows[f"c{card}:"][9]) for card in job.cards]

    before = counts()
    time.sleep(seconds)
    return [(after - first) >> 20 for first, after in zip(before, counts(), strict=False)]
