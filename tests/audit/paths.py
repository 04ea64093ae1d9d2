"""Scenarios for the paths that pass the agents by, which are lanes and connections from rank
to rank, and for what a job does about frozen machines. Most have exactly one core for each rank."""

import collections
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import scripts
from machine import KIB, Job, send_signal
from network import Network
from scripts import LONG, SHORT, Scenario, cut, kill, pause, reset, spoil
from verdict import TOLD_WITHIN_SECONDS, option

MIB = 1024 * KIB
CHATTER = Job(ranks=8, cores=2, program="chatter", seconds=120)
BOTH_PATHS = ("lanes", "rank to rank")
# What somebody on the wire does to a segment of a lane. The offsets are in bits from the TCP header,
# and strike the length, the tag, the header and the payload of a record that the segment begins with.
TRICKS = {
    "lose": "drop",
    "reset": "tcp flags & rst == 0 reject with tcp reset",
    "lengthen": "ip length > 110 @th,256,16 set 0x5a5a",
    "forge": "ip length > 110 @th,336,16 set 0x5a5a",
    "misdeliver": "ip length > 110 @th,512,16 set 0x0100",
    "alter": "ip length > 300 @th,1600,32 set 0x5a5a5a5a",
}
EVERY_TRICK = tuple(TRICKS)
STRICT = ("--recovery", "strict")
END_DEADLOCKS = ("--on-deadlock", "abort")
RESET = "tcp flags & rst == 0 numgen random mod %d == 0 reject with tcp reset"
DROP_ACKNOWLEDGEMENTS = "ip length < 70 drop"
CORRUPT = scripts.CORRUPT.replace("mod 100", "mod 10")
SPARE_STRANGER = f"ip saddr != {Network.address(CHATTER.machines)}"  # a reset would stop its script
LOSE = "numgen random mod 101 < %d drop"


def chatter(**changes):
    return dataclasses.replace(CHATTER, **changes)


ROOMY = chatter(pool=64 * MIB, send_limit=16 * MIB, overflows=False)
TINY = chatter(pool=16 * KIB, send_limit=16 * KIB, mtu=9000)
THREADS = chatter(program="chatter-threads", mtu=60_000)
ABSENT = chatter(program="absent-chatter")
CUED = chatter(quirk="overflow-on-cue")
# More peers than a rank has connections for, and more than 32 machines.
CROWD = chatter(ranks=24, machines=12, quirk=CUED.quirk)
GRID = chatter(ranks=40, machines=40, cores=1)


# More partners outside its row and column than a machine has direct links for.
ROAMING = chatter(program="roaming-chatter", ranks=49, machines=49, cores=0)


def on_paths(*actions, job=CHATTER, figures=BOTH_PATHS, firewall=None, proof=None):
    """The firewall's rules are there from the start."""
    script = scripts.under_load(*actions, job=job).script

    def prepare_and_play(stage):
        stage.network.tell_paths_apart()
        if firewall:
            stage.network.filter_paths(firewall)
        script(stage)

    return Scenario(job, prepare_and_play, networked=True, figures=figures, proof=proof)


def note_harmless(stage, kind):
    """However long it lasts, such a fault must be only delay."""
    stage.machines[0].note(kind=kind, at=time.time(), seconds=0)


def filtering(seconds, machines=None, **rules):
    """Spoils only paths that the job can do without. With no seconds, it does so for good."""

    def action(stage):
        note_harmless(stage, f"filter {rules}")
        stage.network.filter_paths(rules, machines)
        if seconds:
            time.sleep(seconds)
            stage.network.filter_paths(dict.fromkeys(rules), machines)

    return action


def cut_links_alone(stage):
    """Datagrams, lanes and the ranks' connections still pass, and must not hide the cut."""
    stage.machines[0].note(kind="cut", at=time.time())
    stage.network.filter_paths({"links": "drop"}, [2])


def is_bound(stage):
    for machine in stage.machines.values():
        shares = [os.sched_getaffinity(pid) for pid in machine.records()]
        holds = all(len(share) == 1 for share in shares) and len(set().union(*shares)) == len(
            shares
        )
        stage.facts.append(("paths", holds, f"ranks are not on a core each, but on {shares}"))


def links_come_and_go(stage):
    """Waits until a few direct links have closed. The firewall must refuse the ranks' connections."""
    seen, closed = collections.Counter(), set()

    def look():
        command = [*stage.network.hosts[20].prefix, "ss", "-Htn", "state", "established"]
        lines = subprocess.check_output(command, text=True).splitlines()
        peers = {line.split()[3].partition(":")[0] for line in lines}
        closed.update(peer for peer, looks in seen.items() if looks > 3 and peer not in peers)
        seen.update(peers)
        return len(closed) >= 2

    stage.wait_until(look, "no direct link ever closed")


def wait(seconds):
    return lambda stage: time.sleep(seconds)


def goes_on(stage):
    """The job must make headway in the state that it is in, and not only once that has ended."""
    record = next(iter(stage.machines[0].records().values()))
    steps = record.read_text().count("\nstep ")
    stage.wait_for(f"\nstep {steps + 10} ", stage.job.ranks)


def together(*actions):
    def action(stage):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(lambda each: each(stage), actions))

    return action


def stutter(seconds, targets=("rank", "agent", "machine"), seed=0):
    """Freezes one victim after another, for about as long as the runtime's own timers run."""

    def action(stage):
        note_harmless(stage, "stutter")
        dice, end = random.Random(seed), time.time() + seconds
        victims = [each.victims(target) for each in stage.machines.values() for target in targets]
        while time.time() < end:
            pids = dice.choice(victims)
            send_signal(pids, signal.SIGSTOP)
            time.sleep(dice.choice((0.01, 0.022, 0.03, 0.04, 0.06, 0.1) * 3 + (0.27, 0.32, 1.05)))
            send_signal(pids, signal.SIGCONT)
            time.sleep(dice.uniform(0, 0.04))

    return action


def freeze_across_an_overflow(stage):
    """A stutter's freezes fall into a recovery only by chance. This one is certain to, and lasts
    until the status shows that the recovery has fenced a machine. The job must take cues."""

    def times_fenced():
        return json.loads(stage.ask_status(stage.secret).stdout)["machines_fenced"]

    stage.raise_flag("halt")
    stage.wait_until(
        lambda: len(list(stage.folder.glob("*/halted-*"))) == stage.job.ranks, "no halt"
    )
    time.sleep(0.1)  # within 20 ms of an earlier overflow, the next would start no recovery
    before, end = times_fenced(), time.time() + 6
    note_harmless(stage, "freeze across an overflow")
    with stopping(stage.machines[3].victims("machine")):
        stage.raise_flag("overflow")
        while not (is_fenced := times_fenced() > before) and time.time() < end:
            time.sleep(0.1)
    stage.facts.append(("progress", is_fenced, "the recovery did not fence the frozen machine"))


def frozen_machine_named(report):
    """The status only counts fences. Both roots must have named that machine, and nothing else."""
    alone = [{"machines": [3], "links": []}]
    return any(each["decisions"] == alone for each in report["latest_recoveries"])


def helper(namespace, script, *arguments):
    command = [*namespace.prefix, sys.executable, Path(__file__).with_name(script), *arguments]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


def meddle(seconds, *tricks, every_segment=False):
    """Each trick strikes one segment of a lane in 30, or else every segment meets one."""

    def action(stage):
        note_harmless(stage, f"meddling: {sorted(set(tricks))}")
        machines = range(stage.job.machines)
        rule = "add rule ip paths lanes numgen random mod %d == 0 counter %s\n"
        rules = "".join(
            rule % (len(tricks) - place if every_segment else 30, TRICKS[trick])
            for place, trick in enumerate(tricks)
        )
        for number in machines:
            stage.network.hosts[number].nft(rules)
        time.sleep(seconds)
        struck = sum(map(stage.network.counted_on_lanes, machines))
        stage.network.filter_paths({"lanes": None})
        stage.facts.append(("paths", struck > 0, "no lane was meddled with"))

    return action


def repeat_segments(seconds, machine):
    def action(stage):
        note_harmless(stage, "repeated segments")
        where = stage.network.hosts[machine]
        stage.network.filter_paths({"lanes": "iif lo counter"}, [machine])
        result = helper(where, "eavesdropper.py", "repeat", seconds, Network.address(machine))
        stage.facts.append(("strangers", result.returncode == 0, result.stderr[-300:]))
        copies = stage.network.counted_on_lanes(machine)
        stage.facts.append(("paths", copies > 0, "no lane got a segment twice"))

    return action


def flood_udp_ports(seconds):
    def action(stage):
        note_harmless(stage, "flood of datagrams")
        ports = [
            line.split()[3]
            for host in stage.network.hosts[:-1]
            for line in subprocess.check_output(
                [*host.prefix, "ss", "-Huan"], text=True
            ).splitlines()
        ]
        stage.facts.append(("paths", ports, "no machine has a UDP port"))
        result = helper(stage.network.hosts[-1], "stranger.py", "datagrams", seconds, *ports)
        stage.facts.append(("strangers", result.returncode == 0, result.stderr[-300:]))

    return action


def ask_for_checkpoint(stage):
    """SIGTERM for one launcher must reach every rank, and MPI must keep working meanwhile."""
    stage.start_load()
    stage.machines[2].launcher.terminate()


def ask_for_checkpoint_behind_cut(stage):
    stage.start_load()
    together(
        cut([2], seconds=3), lambda _: (time.sleep(1), stage.machines[2].launcher.terminate())
    )(stage)


def outstay_grace(stage):
    """Every rank has had its grace, so all are killed and none counts as a survivor."""
    stage.start_load()
    end = time.time() + option(dataclasses.asdict(stage.job), "--grace", None)
    stage.machines[1].launcher.terminate()
    stage.machines[0].note(kind="end of the grace", at=end, machines=list(stage.machines))
    for machine in stage.machines.values():
        code = machine.launcher.wait(TOLD_WITHIN_SECONDS)
        holds = code == (128 + signal.SIGTERM if machine is stage.machines[1] else 75) and time.time() >= end
        stage.facts.append(("ending", holds, f"{code}, {time.time() - end:.1f} s after the grace"))


def stop_agent_for_good(stage):
    """Its ranks must fail without its help. It is woken only when every rank has exited."""
    machine = stage.machines[1]
    machine.kill("agent", signal.SIGSTOP)
    stage.wait_for("\nexit ", stage.job.ranks)
    send_signal(machine.victims("agent"), signal.SIGCONT)


def last_words(job, figures, **rules):
    def script(stage):
        stage.network.tell_paths_apart()
        stage.start()
        stage.wait_for("step 2 ", stage.job.ranks)
        filtering(None, **rules)(stage)
        stage.raise_flag("go")

    return Scenario(job, script, networked=True, figures=figures)


def run_into_deadlock(stage):
    """Its proof counts packets, which the faults before it must not have thrown off."""
    stage.raise_flag("stop")
    stage.wait_for("\nstuck", stage.job.ranks)
    stage.machines[0].note(kind="deadlock", at=time.time() + 4)  # "blocked for 5 s"
    stage.wait_for("job-fatal error: deadlock", stage.job.ranks)


def rounds_worked(stage):
    records = stage.machines[0].records().values()
    return max((path.read_bytes().count(b"\nround ") for path in records), default=0)


def beside_bystanders(strike, program="bystanders", figures=BOTH_PATHS, **changes):
    """Again and again, `strike` holds for as long as the workers need for a few more rounds."""

    def work_on(stage, seconds):
        goal, end = rounds_worked(stage) + 5, time.time() + seconds
        while rounds_worked(stage) < goal and time.time() < end:
            time.sleep(0.02)
        return time.time() < end

    def script(stage):
        stage.network.tell_paths_apart()
        stage.start()
        stage.wait_for("step 1 ", stage.job.ranks)
        dice, end = random.Random(1), time.time() + 20
        while time.time() < end and work_on(stage, 30) and work_on(stage, 30):
            note_harmless(stage, strike.__name__)
            with strike(stage, dice):
                went_on = work_on(stage, 8)
            stage.facts.append(("progress", went_on, f"the workers waited for {strike.__name__}"))
        stage.stop_load()

    return Scenario(chatter(program=program, **changes), script, networked=True, figures=figures)


@contextlib.contextmanager
def stopping(pids):
    send_signal(pids, signal.SIGSTOP)
    yield
    send_signal(pids, signal.SIGCONT)


def stopped_ranks(stage, dice):
    """No recovery waits for a rank, so there may be any number of these."""
    pids = [
        pid
        for machine in stage.machines.values()
        for pid in machine.records().keys() - machine.ranks_that_wrote("\nround ")
    ]
    return stopping(dice.sample(pids, dice.randint(2, len(pids))))


def a_frozen_machine(stage, dice):
    return stopping(stage.machines[3].victims(dice.choice(("machine", "agent"))))


@contextlib.contextmanager
def a_machine_cut_off(stage, dice):
    way = dice.choice(("iifname", "oifname"))
    stage.network.switch.nft(f"add rule bridge audit spoil {way} port3 drop")
    yield
    stage.network.switch.nft("flush chain bridge audit spoil")
    time.sleep(1)


@contextlib.contextmanager
def silent_connections(stage, dice):
    stage.network.filter_paths({"ranks": "drop"})
    yield
    stage.network.filter_paths({"ranks": None})
    time.sleep(2)


LANES = {
    "chatter": on_paths(wait(2), is_bound),
    "chatter-roomy": on_paths(wait(2), job=ROOMY),
    "chatter-tiny": on_paths(wait(2), job=TINY),
    "chatter-threads": on_paths(wait(2), job=THREADS),
    "chatter-local-nodes": Scenario(chatter(cores=8, seconds=3), figures=BOTH_PATHS),
    "chatter-rounding": on_paths(stutter(3), job=chatter(quirk="rounding")),
    "lanes-meddled": on_paths(meddle(6, *EVERY_TRICK)),
    "lanes-meddled-roomy": on_paths(meddle(6, *EVERY_TRICK), job=ROOMY),
    "lanes-meddled-threads": on_paths(meddle(6, *EVERY_TRICK), job=THREADS),
    "lanes-meddled-always": on_paths(meddle(6, *EVERY_TRICK, every_segment=True), goes_on),
    "lanes-replayed": on_paths(repeat_segments(6, 1), goes_on),
    "lanes-late": on_paths(meddle(8, "lose"), job=TINY),
    "lanes-lossy-sender-away": on_paths(filtering(8, lanes=LOSE % 5), job=ABSENT),
    "lanes-blocked-one-way": on_paths(filtering(None, [1, 2], lanes="drop"), goes_on),
    "lanes-refused": on_paths(filtering(None, lanes=RESET % 1), goes_on),
    "lanes-long-segments-dropped": on_paths(
        filtering(None, lanes="ip length > 500 drop"), goes_on, job=TINY
    ),
    "lanes-lost-last": last_words(
        chatter(program="last-short-words", overflows=False), ("lanes closed",), lanes="drop"
    ),
    "datagrams-blocked-one-way": on_paths(filtering(None, [1, 2], datagrams="drop"), goes_on),
    "datagrams-refused": on_paths(filtering(None, datagrams="reject"), goes_on),
    "datagrams-forbidden": on_paths(filtering(None, own_datagrams="drop"), goes_on),
    "datagrams-flood": on_paths(
        together(flood_udp_ports(13), lambda stage: stage.pester(13), goes_on)
    ),
}

LOST = (*BOTH_PATHS, "connections lost")
CONNECTIONS = {
    "connections-reset": on_paths(filtering(8, ranks=RESET % 30), figures=LOST),
    "connections-reset-threads": on_paths(
        filtering(8, ranks=RESET % 30), job=THREADS, figures=LOST
    ),
    "connections-corrupted": on_paths(filtering(8, ranks=CORRUPT), figures=LOST),
    "connections-silent": on_paths(filtering(None, ranks="drop"), goes_on, figures=LOST),
    "connections-silent-one-way": on_paths(
        filtering(None, [0, 3], ranks="drop"), goes_on, job=ABSENT, figures=LOST
    ),
    "connections-silent-strict": on_paths(
        filtering(None, ranks="ip length > 1400 drop"),
        goes_on,
        job=chatter(options=STRICT),
        figures=LOST,
    ),
    "connections-unacknowledged": on_paths(
        filtering(None, ranks=DROP_ACKNOWLEDGEMENTS), goes_on, job=chatter(options=STRICT)
    ),
    "connections-unacknowledged-last": last_words(
        chatter(program="last-long-words"), ("rank to rank",), ranks=DROP_ACKNOWLEDGEMENTS
    ),
    "connections-silent-last": last_words(
        chatter(program="last-long-words"), ("rank to rank",), ranks="drop"
    ),
    "connections-lossy": on_paths(filtering(8, ranks=LOSE % 20), job=ABSENT),
    "connections-replayed": Scenario(
        CHATTER, scripts.replay_while_links_reconnect, networked=True, figures=BOTH_PATHS
    ),
    "firewall": on_paths(
        goes_on, figures=(), firewall={"ranks": "drop", "lanes": "drop", "datagrams": "drop"}
    ),
    "firewall-refusing": on_paths(
        goes_on, figures=(), firewall={"ranks": RESET % 1, "lanes": RESET % 1, "datagrams": "reject"}
    ),
}

FENCED = (*BOTH_PATHS, "fenced")
ONLY_DELAY = {
    "chatter-short-pause-rank": on_paths(pause(1, "rank", SHORT), goes_on),
    "chatter-short-pause-agent": on_paths(pause(2, "agent", SHORT), goes_on, job=ROOMY),
    "chatter-short-pause-root": on_paths(pause(0, "machine", SHORT), goes_on, job=THREADS),
    "chatter-short-cut": on_paths(cut([3], seconds=SHORT), goes_on, job=TINY),
    "chatter-short-cut-one-way": on_paths(cut([0], seconds=SHORT, both_ways=False), goes_on),
    "chatter-no-deadlock": on_paths(
        cut([1, 2], seconds=SHORT), goes_on, job=chatter(options=END_DEADLOCKS)
    ),
    "chatter-signals": on_paths(
        goes_on, filtering(3, ranks=RESET % 30), job=chatter(quirk="signals")
    ),
    "chatter-hydra": on_paths(meddle(3, *EVERY_TRICK), reset(2), job=chatter(launcher="hydra")),
    "chatter-flapping": on_paths(scripts.flap, reset(2), spoil(scripts.LOSE, 3)),
    "chatter-troubled": on_paths(
        together(meddle(4, *EVERY_TRICK), filtering(4, ranks=RESET % 100), stutter(3))
    ),
    "stutter": on_paths(
        stutter(10), freeze_across_an_overflow, job=CUED, figures=FENCED, proof=frozen_machine_named
    ),
    "stutter-twice-threads": on_paths(together(stutter(10), stutter(10, seed=1)), job=THREADS),
    "stutter-meddled": on_paths(together(stutter(10), meddle(10, *EVERY_TRICK)), job=TINY),
    "stutter-strict": on_paths(stutter(6), job=chatter(options=STRICT)),
    "stutter-crowd": on_paths(
        stutter(10),
        freeze_across_an_overflow,
        goes_on,
        job=CROWD,
        figures=FENCED,
        proof=frozen_machine_named,
    ),
    "stutter-grid": on_paths(stutter(10), reset(2), cut([7], seconds=SHORT), job=GRID),
    "roaming": on_paths(
        links_come_and_go,
        together(stutter(8), reset(8, one_in=2000)),
        cut([20, 33], seconds=SHORT, both_ways=False),
        goes_on,
        job=ROAMING,
        figures=(),
        firewall={"ranks": RESET % 1},
    ),
    "roaming-firewall": on_paths(
        goes_on,
        together(stutter(8), reset(8, one_in=2000)),
        cut([20, 33], seconds=SHORT, both_ways=False),
        goes_on,
        job=ROAMING,
        figures=(),
        firewall={"ranks": "drop"},
    ),
    "raised-limit": on_paths(
        pause(1, "rank", 14),
        cut([2], seconds=14.5),
        pause(0, "machine", 14),
        job=chatter(options=("--silence-limit", 15)),
    ),
    "checkpoint-behind-cut": Scenario(
        chatter(quirk="checkpoint"), ask_for_checkpoint_behind_cut, networked=True
    ),
    "chatter-compute": on_paths(
        goes_on, goes_on, job=chatter(quirk="compute", ranks=5, machines=5, cores=1)
    ),
    "chatter-slow-operation": on_paths(goes_on, goes_on, job=chatter(quirk="slow-operation")),
    "few-descriptors": on_paths(
        goes_on, reset(2), cut([1], seconds=SHORT), job=chatter(ranks=16, cores=4, descriptors=64)
    ),
    "few-descriptors-strangers": on_paths(
        together(
            lambda stage: stage.pester(12),
            filtering(3, links=f"{SPARE_STRANGER} {RESET % 200}"),
            cut([0], [1, 2, 3], seconds=5),
            goes_on,
        ),
        job=chatter(descriptors=64),
    ),
    "checkpoint": Scenario(chatter(quirk="checkpoint"), ask_for_checkpoint, networked=True),
}

FATAL = {
    "chatter-kill-rank": on_paths(wait(2), kill(1, "rank"), job=THREADS),
    "chatter-kill-agent": on_paths(wait(2), kill(2, "agent"), job=ROOMY),
    "chatter-kill-machine": on_paths(wait(2), kill(3, "machine"), scripts.restart(3)),
    "chatter-stop-rank": on_paths(wait(2), kill(1, "rank", signal.SIGSTOP), job=TINY),
    "chatter-stop-agent": on_paths(wait(2), stop_agent_for_good, job=ROOMY),
    "chatter-long-pause-agent": on_paths(wait(2), pause(1, "agent", LONG), job=ROOMY),
    "chatter-long-cut-one-way": on_paths(wait(2), cut([1], seconds=LONG, both_ways=False)),
    "chatter-links-cut-alone": on_paths(wait(2), cut_links_alone, job=ROOMY),
    "chatter-kill-in-flood": on_paths(together(flood_udp_ports(14), kill(3, "machine"))),
    "roaming-kill-machine": on_paths(
        links_come_and_go,
        kill(20, "machine"),
        job=ROAMING,
        figures=(),
        firewall={"ranks": RESET % 1},
    ),
    "chatter-orphan": Scenario(chatter(quirk="orphan"), networked=True, figures=BOTH_PATHS),
    "chatter-deadlock": on_paths(
        together(meddle(4, *EVERY_TRICK), filtering(4, ranks=RESET % 30), stutter(4)),
        run_into_deadlock,
        job=chatter(quirk="deadlock", options=END_DEADLOCKS),
    ),
    "chatter-srun-kill-rank": on_paths(wait(2), kill(0, "rank"), job=chatter(launcher="srun")),
    "raised-limit-passed": on_paths(
        pause(1, "machine", 16.5), job=chatter(options=("--silence-limit", 15))
    ),
    "grace-outstayed": Scenario(
        chatter(quirk="outstay", options=("--grace", 3)), outstay_grace, networked=True
    ),
}

CLOGGING = "clogging-bystanders"
BYSTANDERS = {
    "beside-stopped-ranks": beside_bystanders(stopped_ranks),
    "beside-stopped-ranks-strict": beside_bystanders(stopped_ranks, options=STRICT),
    "beside-stopped-senders": beside_bystanders(stopped_ranks, CLOGGING),
    "beside-frozen-machine": beside_bystanders(a_frozen_machine, figures=FENCED),
    "beside-frozen-senders": beside_bystanders(a_frozen_machine, CLOGGING),
    "beside-cut-machine": beside_bystanders(a_machine_cut_off, figures=FENCED),
    "beside-cut-senders": beside_bystanders(a_machine_cut_off, CLOGGING),
    "beside-silent-connections": beside_bystanders(silent_connections),
}

PATHS = BYSTANDERS | ONLY_DELAY | FATAL | CONNECTIONS | LANES
