"""Scenarios for lanes into a collector, for messages that a connection takes over from
chunks, for the allreduce that several ranks of a machine share, and for the rarer collectives."""

import dataclasses
import signal
import time

import scripts
from machine import KIB, send_signal
from paths import (
    ABSENT,
    BOTH_PATHS,
    CORRUPT,
    EVERY_TRICK,
    LOSE,
    RESET,
    STRICT,
    chatter,
    cut_links_alone,
    filtering,
    goes_on,
    meddle,
    on_paths,
    stutter,
    together,
    wait,
)
from scripts import LONG, SHORT, cut, kill, pause, reset

FEEDING = chatter(program="feeding", mtu=9000)
MANY_FEEDERS = chatter(program="feeding", mtu=9000, ranks=20, machines=10)
CROWDED = chatter(program="feeding", ranks=20, machines=10)
OVERFLOWING = dataclasses.replace(CROWDED, pool=100 * KIB)
HANDOVER = chatter(program="handover", overflows=False)
LONG_MESSAGE = 3_000_017
ASSEMBLY = chatter(program="assembly", ranks=12, cores=3)
THREE_MACHINES = chatter(program="assembly", ranks=9, machines=3, cores=3, mtu=9000)
UNEVEN = chatter(program="assembly", ranks=10, cores=3, pool=16 * KIB, send_limit=16 * KIB)


def is_fed(stage):
    """Waits until lanes have brought the collector's machine another 100 long segments."""
    last = stage.job.machines - 1
    stage.network.filter_paths({"lanes": "ip length > 1400 counter"}, [last])
    stage.wait_until(
        lambda: stage.network.counted_on_lanes(last) >= 100, "no results came on lanes"
    )
    stage.network.filter_paths({"lanes": None}, [last])


def with_clock_at(offset, scenario):
    """Only the ranks enter the time namespace. The shell hides their stops from `unshare`."""
    wrapper = ("unshare", "--time", f"--monotonic={offset}", "--fork", "sh", "-c", '"$@"; exit', "")

    def script(stage):
        stage.job = dataclasses.replace(stage.job, options=(*stage.job.options, *wrapper))
        scenario.script(stage)

    return dataclasses.replace(scenario, script=script)


def reply_soon(stage):
    wait(2)(stage)
    stage.raise_flag("reply")


def feeding(*actions, job=FEEDING):
    return on_paths(is_fed, *actions, job=job, figures=("lanes",))


def signal_collector(number):
    """The collector is the last rank, which need not be the last process of its machine."""

    def action(stage):
        machine = stage.machines[stage.job.machines - 1]
        pids = machine.ranks_that_wrote(f"rank {stage.job.ranks - 1}\n")
        machine.note(kind=number.name, at=time.time(), machines=[machine.number], pids=pids)
        send_signal(pids, number)

    return action


def handing_over(*actions, **changes):
    """Each reset sends the rest of a message to the chunks, until the next connection opens."""
    return on_paths(
        filtering(None, ranks=RESET % 100),
        goes_on,
        *actions,
        job=dataclasses.replace(HANDOVER, **changes),
        figures=("rank to rank", "connections lost"),
    )


def split_messages(report):
    """All long messages have one length. So if no connection was lost, and yet the bytes on
    connections are no multiple of it, then some message began in chunks and ended there."""
    return report["bulk_connections_lost"] == 0 and report["bulk_bytes"]["tcp"] % LONG_MESSAGE


def assembling(*actions, job=ASSEMBLY):
    return on_paths(*actions, job=job, figures=BOTH_PATHS)


NEWER_PATHS = {
    "feeding": feeding(wait(2), is_fed),
    "feeding-meddled": feeding(meddle(6, *EVERY_TRICK), is_fed),
    "feeding-lossy": feeding(filtering(8, lanes=LOSE % 3), is_fed),
    "feeding-unacknowledged": feeding(filtering(4, [0, 1, 2], lanes="drop"), is_fed),
    "feeding-stutter": feeding(together(stutter(8), reset(8, one_in=1000)), is_fed),
    "feeding-turns-mutual": feeding(
        together(meddle(5, *EVERY_TRICK), reply_soon), goes_on, job=MANY_FEEDERS
    ),
    "feeding-turns-mutual-in-a-stutter": feeding(together(stutter(5), reply_soon), goes_on, job=MANY_FEEDERS),
    "feeding-short-pause-agent": feeding(pause(3, "agent", SHORT), is_fed),
    "feeding-short-cut": feeding(cut([3], seconds=SHORT, both_ways=False), is_fed),
    "feeding-kill-collector": feeding(signal_collector(signal.SIGKILL)),
    "feeding-stop-collector": feeding(signal_collector(signal.SIGSTOP)),
    "feeding-kill-machine": feeding(kill(1, "machine"), scripts.restart(1)),
    "feeding-links-cut-alone": feeding(cut_links_alone),
    "feeding-crowded-meddled": feeding(meddle(6, *EVERY_TRICK), goes_on, is_fed, job=OVERFLOWING),
    "feeding-crowded-stutter": feeding(
        together(stutter(8), reset(8, one_in=1000), reply_soon), goes_on, is_fed, job=OVERFLOWING
    ),
    "feeding-crowded-pause": feeding(pause(9, "machine", SHORT), goes_on, is_fed, job=OVERFLOWING),
    "feeding-crowded-short-cut": feeding(
        cut([9], seconds=SHORT, both_ways=False), goes_on, is_fed, job=CROWDED
    ),
    "feeding-crowded-kill-collector": feeding(signal_collector(signal.SIGKILL), job=OVERFLOWING),
    "feeding-crowded-kill-machine": feeding(kill(1, "machine"), scripts.restart(1), job=CROWDED),
    "feeding-crowded-long-cut": feeding(cut([2, 9], seconds=LONG), job=CROWDED),
    "lanes-clock-ahead": with_clock_at(
        100_000, on_paths(meddle(10, *EVERY_TRICK), goes_on, job=ABSENT)
    ),
    "lanes-clock-behind": with_clock_at(-30, on_paths(meddle(10, *EVERY_TRICK), goes_on, job=ABSENT)),
    "handover": on_paths(job=HANDOVER, figures=("rank to rank",), proof=split_messages),
    "handover-reset": handing_over(reset(4), goes_on),
    "handover-stutter": handing_over(stutter(8), goes_on, options=STRICT),
    "handover-late-dials": on_paths(
        filtering(1, ranks="drop"),
        filtering(6, ranks=CORRUPT),
        goes_on,
        job=HANDOVER,
        figures=("rank to rank",),
        firewall={"ranks": LOSE % 10},
    ),
    "handover-short-pause-rank": handing_over(pause(1, "rank", SHORT), goes_on),
    "handover-short-cut": handing_over(cut([2], seconds=SHORT), goes_on),
    "handover-kill-rank": handing_over(kill(1, "rank")),
    "handover-kill-agent": handing_over(kill(2, "agent")),
    "assembly": assembling(wait(2)),
    "assembly-meddled": assembling(meddle(6, *EVERY_TRICK), job=THREE_MACHINES),
    "assembly-stutter": assembling(together(stutter(8), reset(8)), job=UNEVEN),
    "assembly-short-pause-rank": assembling(pause(1, "rank", SHORT), goes_on),
    "assembly-short-cut": assembling(cut([0], seconds=SHORT), goes_on, job=THREE_MACHINES),
    "assembly-kill-rank": assembling(wait(1), kill(1, "rank")),
    "assembly-kill-agent": assembling(wait(1), kill(0, "agent"), job=THREE_MACHINES),
    "assembly-kill-machine": assembling(kill(3, "machine"), scripts.restart(3), job=UNEVEN),
    "assembly-stop-rank": assembling(wait(1), kill(2, "rank", signal.SIGSTOP)),
    "assembly-long-cut": assembling(wait(1), cut([1], seconds=LONG), job=THREE_MACHINES),
}
