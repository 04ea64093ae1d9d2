"""Scenarios for datagrams that are longer than the MTU, and so travel in fragments.

A virtual link passes a train of fragments whole, so that it is lost or arrives as one. On a real
wire each fragment has a fate of its own, and the receiver's kernel may merge neighbours into one
read, even if they belong to different datagrams. These scenarios make the links behave so.
"""

import contextlib
import dataclasses
import re
import signal
import subprocess
import time

import scripts
from machine import KIB
from meddler import FRAGMENT, IP_HEADER, UDP_HEADER
from newer_paths import reply_soon, signal_collector
from paths import (
    ABSENT,
    CHATTER,
    EVERY_TRICK,
    chatter,
    goes_on,
    helper,
    meddle,
    note_harmless,
    on_paths,
    stutter,
    together,
    wait,
)
from scripts import LONG, SHORT, cut, kill, pause, reset

# 18 feeders on other machines want the collector's 12 places, and results are of 4 to 8 KiB.
CROWDED = chatter(program="feeding", ranks=20, machines=10)
OVERFLOWING = dataclasses.replace(CROWDED, pool=100 * KIB)

COUNTER = """
table ip fragments {
  chain arriving {
    type filter hook input priority -1;
    ip protocol udp ip length %s counter
  }
}
"""
LENGTHS = {"whole": "> 1500", "single": IP_HEADER + UDP_HEADER + FRAGMENT, "merged": "> 1500"}
LOSE_SOME = "ip protocol udp numgen random mod 100 == 0 drop"
# Without its short last fragment, a train merges with the next one.
LOSE_TAILS = "ip protocol udp ip length 200-1259 numgen random mod 20 == 0 drop"
# The offset is in bits from the UDP header. A fragment's own header is bits 64 to 191.
ALTER = "ip protocol udp ip length > 300 numgen random mod 100 == 0 @th,%d,32 set 0x5a5a5a5a"


def lay_wire(stage, wire):
    """With "whole", the links stay as they are."""
    for number, host in enumerate(stage.network.hosts[:-1]):
        if wire != "whole":
            host.ip("link set dev eth0 gso_max_segs 1")
        if wire == "merged":
            helper(stage.network.switch, "offloads.py", "feed", f"port{number}").check_returncode()
            helper(host, "offloads.py", "merge", "eth0").check_returncode()


@contextlib.contextmanager
def counting(stage, length):
    """Yields a function that tells the packets and bytes that have reached the last machine."""
    host = stage.network.hosts[stage.job.machines - 1]

    def counted():
        command = [*host.prefix, "nft", "list table ip fragments"]
        listing = subprocess.check_output(command, text=True)
        return tuple(map(int, re.search(r"packets (\d+) bytes (\d+)", listing).groups()))

    host.nft(COUNTER % length)
    yield counted
    host.nft("delete table ip fragments")


def sees_fragments(stage, wire):
    with counting(stage, LENGTHS[wire]) as counted:
        stage.wait_until(lambda: counted()[0] >= 100, f"no fragments came over the {wire} wire")


def fragments_are_joined(stage):
    """If they never were, the agents would carry every result, and no message would tell. But each
    of the 12 shortcuts would close for a second after one step's results, of about 12 KB."""

    def is_a_busy_second():
        began = time.time()
        with counting(stage, "> 1200") as counted:
            time.sleep(1)
            return counted()[1] / (time.time() - began) > 600_000

    stage.wait_until(is_a_busy_second, "no shortcut stayed open, or the host is too busy to tell")


def in_fragments(wire, *actions, job=CROWDED, fatal=False):
    """Fragments must be in use before the faults, and again after them if the job survives."""

    def in_use(stage):
        sees_fragments(stage, wire)

    first = (lambda stage: lay_wire(stage, wire), in_use)
    last = () if fatal else (goes_on, in_use)
    return on_paths(*first, *actions, *last, job=job, figures=("datagrams",))


def on_the_wire(seconds, *rules):
    """The switch applies these, so they strike before the receiver's kernel merges anything."""

    def action(stage):
        for rule in rules:
            note_harmless(stage, rule)
            stage.network.spoil(rule, seconds)

    return action


def with_clock_at(offset, scenario):
    """Only the ranks enter the time namespace. The shell hides their stops from `unshare`."""
    wrapper = ("unshare", "--time", f"--monotonic={offset}", "--fork", "sh", "-c", '"$@"; exit', "")

    def script(stage):
        stage.job = dataclasses.replace(stage.job, options=(*stage.job.options, *wrapper))
        scenario.script(stage)

    return dataclasses.replace(scenario, script=script)


SPOIL = on_the_wire(2, LOSE_SOME, LOSE_TAILS, ALTER % 128, ALTER % 160, ALTER % 1664)
FRAGMENTS = {
    **{
        f"fragments-{wire}": in_fragments(wire, wait(3), fragments_are_joined)
        for wire in ("whole", "single", "merged")
    },
    "fragments-spoiled": in_fragments("single", SPOIL),
    "fragments-merged-spoiled": in_fragments("merged", SPOIL),
    "fragments-meddled": in_fragments(
        "single", meddle(6, *["forward"] * 30, *EVERY_TRICK, "hold", "lose"), job=OVERFLOWING
    ),
    "fragments-stutter": in_fragments(
        "merged", together(stutter(8), reset(8, one_in=1000), reply_soon), job=OVERFLOWING
    ),
    "fragments-short-pause": in_fragments("merged", pause(9, "machine", SHORT), job=OVERFLOWING),
    "fragments-short-cut": in_fragments("single", cut([9], seconds=SHORT, both_ways=False)),
    "fragments-kill-collector": in_fragments(
        "merged", signal_collector(signal.SIGKILL), job=OVERFLOWING, fatal=True
    ),
    "fragments-kill-machine": in_fragments(
        "single", kill(1, "machine"), scripts.restart(1), fatal=True
    ),
    "fragments-long-cut": in_fragments("whole", cut([2, 9], seconds=LONG), fatal=True),
    # Both ways, up to 32 KiB, and between short datagrams that the kernel merges too.
    "fragments-chatter": in_fragments("merged", together(SPOIL, stutter(8)), job=CHATTER),
    # Only a timer repeats what was lost while its sender stays outside MPI.
    "fragments-clock-ahead": with_clock_at(100_000, in_fragments("single", SPOIL, job=ABSENT)),
    "fragments-clock-behind": with_clock_at(-30, in_fragments("single", SPOIL, job=ABSENT)),
}
