"""The jobs of an unattended pass on real machines, and what is done to them when.

A pass has four rounds. The jobs of a round run side by side, so a signal strikes one job and a fault
of the network strikes them all. Times are seconds from the round's start. Faults that must be only
delay never overlap within a job, because they would add up."""

import dataclasses
import random
import signal
import time

from machine import KIB, Job, send_signal
from member import sleep_until

SHORT = 9.5
LONG = 11.5
PASS_SECONDS = 150
FABRIC = ("--bulk", "libfabric:net")
BOTH_PATHS = ("lanes", "rank to rank")


@dataclasses.dataclass
class Entry:
    name: str
    job: Job
    figures: tuple  # those of the verdict's that show which paths the job took
    strikes: dict  # from a time to a function of the job's `Part`


@dataclasses.dataclass
class Round:
    begins: float  # seconds from the start of the pass
    last_event: float  # the end of the load, or the last fatal fault
    entries: list
    network_faults: dict = dataclasses.field(default_factory=dict)


# ---- What is done to one job. Every machine calls these, and only the victim acts.


def on(victim, action):
    return lambda part: action(part) if part.machine.number == victim else None


def pause(victim, target, seconds):
    return on(victim, lambda part: part.machine.pause(target, seconds))


def kill(victim, target, number=signal.SIGKILL):
    return on(victim, lambda part: part.machine.kill(target, number))


def restart(victim):
    return on(victim, lambda part: part.restart())


def flag(*names):
    def action(part):
        for name in names:
            (part.machine.folder / name).touch()

    return action


def stutter(dice, machines, seconds):
    """One machine after another is frozen, for about as long as the runtime's own timers run."""
    freezes, at = [], 0
    while (length := dice.choice((0.03, 0.04, 0.06, 0.1) * 3 + (0.27, 1.05))) < seconds - at:
        freezes.append((at, length, dice.randrange(machines), dice.choice(("agent", "machine"))))
        at += length + dice.uniform(0.02, 0.1)

    def action(part):
        began, machine = time.time(), part.machine
        pids = {target: machine.victims(target) for target in ("agent", "machine")}
        if machine.number == 0:
            machine.note(kind="stutter", at=began, seconds=0)
        for at, length, victim, target in freezes:
            if victim == machine.number:
                sleep_until(began + at)
                send_signal(pids[target], signal.SIGSTOP)
                time.sleep(length)
                send_signal(pids[target], signal.SIGCONT)

    return action


# ---- What is done to the network. These return the fault if this machine is to note it.


def cut(side, seconds, both_ways=True):
    """Only the machines of that side filter, so clocks that differ do not lengthen a cut of one."""

    def fault(member):
        if member.number in side:
            is_made = member.network.cut(member.all_but(side), seconds, both_ways)
            if member.number == side[0]:
                return {"kind": "cut", "seconds": seconds, "is_made": is_made}

    return fault


def everywhere(kind, seconds):
    def fault(member):
        is_made = getattr(member.network, kind)(member.all_but([member.number]), seconds)
        if member.number == 0 and is_made is not None:
            return {"kind": kind, "seconds": seconds, "is_made": is_made}

    return fault


def draw_pass(seed, machines):
    """Ranks open lanes only if each has a core, so most jobs have one rank on each machine."""
    dice = random.Random(seed)

    def job(program, *options, ranks_each=1, **more):
        options += ("--join-timeout", 15, "--grace", 5)
        return Job(machines * ranks_each, machines, program, 1000, options=options, **more)

    def anyone():
        """But machine 0, which has faults of its own, and whose report dies with it."""
        return dice.randrange(1, machines)

    chatter, fabric = job("chatter"), job("chatter", *FABRIC)
    assembly = job("assembly-apart")
    read = ("lanes", "libfabric")

    def delays(victim, target):
        return {
            37: pause(victim, target, SHORT),
            50: stutter(dice, machines, 9),
            70: flag("time-is-up"),
        }

    # The job halts in its first step, and overflows while a machine is frozen, which it must fence.
    fence = {
        0: flag("halt"),
        8: pause(dice.randrange(2, machines), "machine", 3),
        8.5: flag("overflow"),
    }
    only_delay = Round(
        begins=0,
        last_event=70,
        entries=[
            Entry("delay-chatter", chatter, (*BOTH_PATHS, "lanes closed"), delays(anyone(), "rank")),
            Entry("delay-libfabric", fabric, read, delays(anyone(), "agent")),
            Entry("delay-assembly", assembly, ("lanes", "blocks"), delays(0, "machine")),
            Entry(
                "delay-fence",
                job("load", ranks_each=2, quirk="overflow-on-cue"),
                ("fenced",),
                fence | delays(anyone(), "machine"),
            ),
        ],
        network_faults={
            14: everywhere("reset", 4),
            19: everywhere("lose_datagrams", 4),
            24: cut([anyone()], SHORT),
            62: cut([0], 3, both_ways=False),
        },
    )
    kills = Round(
        begins=72,
        last_event=12,
        entries=[
            Entry("kill-rank-chatter", chatter, BOTH_PATHS, {12: kill(anyone(), "rank")}),
            Entry("kill-agent-libfabric", fabric, read, {11: kill(anyone(), "agent")}),
            Entry(
                "kill-root-assembly",
                assembly,
                (),
                {9: kill(0, "machine"), 10: restart(0)},
            ),
            Entry(
                "long-pause-threads",
                job("threads", pool=1024 * KIB),
                (),
                {10: pause(anyone(), "machine", LONG)},
            ),
        ],
    )
    reborn = anyone()
    streams = Round(
        begins=86,
        last_event=16,
        entries=[
            Entry(
                "stop-collector-feeding",
                job("feeding"),
                ("lanes",),
                {8: stutter(dice, machines, 3), 15: kill(machines - 1, "rank", signal.SIGSTOP)},
            ),
            Entry(
                "kill-machine-handover",
                job("handover", overflows=False),
                ("rank to rank",),
                {16: kill(reborn, "machine"), 17: restart(reborn)},
            ),
        ],
        network_faults={12: everywhere("reset", 2)},
    )
    split = Round(
        begins=104,
        last_event=16,
        entries=[
            Entry("split-chatter", chatter, BOTH_PATHS, {}),
            Entry("split-libfabric", fabric, read, {}),
            Entry("split-assembly", assembly, ("blocks",), {}),
        ],
        network_faults={16: cut(dice.sample(range(machines), machines // 2), 14)},
    )
    return [only_delay, kills, streams, split]
