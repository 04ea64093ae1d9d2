"""What is done to which job. `verdict` tells from the faults alone what must come of it."""

import concurrent.futures
import dataclasses
import signal
import time

from machine import KIB, Job
from stage import Stage

SHORT = 9.5
LONG = 11.5
MIB = 1024 * KIB
UNTIL_STOPPED = Job(seconds=90)
STARTING = Job(quirk="late-init", aim="start", seconds=0)
ENDING = Job(quirk="late-finalize", aim="end", seconds=0)
# Bytes 200 to 203 behind the start of the TCP header. A veth pair does not verify checksums.
CORRUPT = "ip protocol tcp ip length > 300 numgen random mod 100 == 0 @th,1600,32 set 0x5a5a5a5a"
LOSE = "numgen random mod 100 < 2 drop"


@dataclasses.dataclass
class Scenario:
    job: Job
    script: callable = Stage.start
    networked: bool = False
    evidence: str = ""  # a count in the report which shows that the script had an effect

    def play(self, folder):
        stage = Stage(folder, self.job, self.networked)
        try:
            self.script(stage)
        finally:
            stage.finish()
        verdict = stage.judge()
        if self.evidence:
            verdict.expect(
                "strangers", verdict.report.get(self.evidence), f"no {self.evidence} reported"
            )
        return verdict


def under_load(*actions, job=UNTIL_STOPPED, evidence=""):
    def script(stage):
        stage.start_load()
        for action in actions:
            action(stage)
            time.sleep(0.5)
        stage.stop_load()

    return Scenario(job, script, networked=True, evidence=evidence)


def while_starting(action):
    def script(stage):
        stage.start()
        stage.wait_for("", stage.job.ranks)
        time.sleep(0.5)
        action(stage)

    return Scenario(STARTING, script, networked=True)


def while_finalizing(action):
    def script(stage):
        stage.start()
        stage.wait_for("finalizing", stage.job.ranks - stage.job.machines)
        action(stage)

    return Scenario(ENDING, script, networked=True)


def kill(machine, target, number=signal.SIGKILL):
    return lambda stage: stage.machines[machine].kill(target, number)


def pause(machine, target, seconds):
    return lambda stage: stage.machines[machine].pause(target, seconds)


def cut(*sides, **how):
    return lambda stage: stage.cut(*sides, **how)


def restart(machine):
    return lambda stage: stage.start_stranger(machine, knows_secret=True)


def kill_behind_cut(stage):
    """Nobody can be told of the death until the cut has healed."""
    stage.network.cut([3], [0, 1, 2], SHORT, both_ways=True)
    stage.machines[3].kill("rank")


def pause_everything(stage):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda machine: machine.pause("machine", SHORT), stage.machines.values()))


def kill_during_pause(stage):
    with concurrent.futures.ThreadPoolExecutor() as pool:
        pool.submit(stage.machines[0].pause, "machine", SHORT)
        time.sleep(SHORT - 1)
        stage.machines[2].kill("machine")


def flap(stage):
    for number in range(12):
        stage.cut([number % 4], seconds=0.4 + number % 3 * 0.4, both_ways=number % 2)


def strangers_first(stage):
    stage.start(0, 1, 2)
    stage.start_stranger(3, knows_secret=False)
    time.sleep(1)
    stage.pester(1)
    stage.start(3)
    stage.wait_for("step 12 ", stage.job.ranks)
    stage.start_stranger(1, knows_secret=False)
    stage.start_stranger(2, knows_secret=True)
    stage.pester(3)
    stage.ask_status()
    stage.stop_load()


def quirk(name):
    return Scenario(Job(quirk=name), networked=True)


ALONE = Job(ranks=6, machines=1, seconds=90)
GRID = Job(ranks=36, machines=36, seconds=90)

ONLY_DELAY = {
    "short-pause-rank": under_load(pause(1, "rank", SHORT)),
    "short-pause-agent": under_load(pause(2, "agent", SHORT)),
    "short-pause-root": under_load(pause(0, "machine", SHORT)),
    "short-cut": under_load(cut([3], seconds=SHORT)),
    "short-cut-root-one-way": under_load(cut([0], seconds=SHORT, both_ways=False)),
    "short-cut-one-pair": under_load(cut([1], [2], seconds=SHORT)),
    "short-cut-then-pause": under_load(cut([0, 1], seconds=SHORT), pause(3, "machine", SHORT)),
    "short-pause-then-cut": under_load(pause(3, "machine", SHORT), cut([3], seconds=SHORT)),
    "short-cut-relay": under_load(cut([7], seconds=SHORT), job=GRID),
    "short-pause-starting": while_starting(pause(2, "machine", SHORT)),
    "short-cut-finalizing": while_finalizing(cut([0], seconds=SHORT)),
    "short-pause-everything": under_load(pause_everything),
    "short-pause-one-machine-job": under_load(pause(0, "agent", SHORT), job=ALONE),
    "flapping": under_load(flap),
    "lossy": under_load(lambda stage: stage.spoil(LOSE, 5)),
    **{name: quirk(name) for name in ("compute", "slow-operation", "signals", "late-exit")},
}

FATAL = {
    "kill-rank": under_load(kill(1, "rank")),
    "kill-agent": under_load(kill(2, "agent")),
    "kill-machine-and-restart": under_load(kill(3, "machine"), restart(3)),
    "kill-root-and-restart": under_load(kill(0, "machine"), restart(0)),
    "kill-relay": under_load(kill(7, "machine"), job=GRID),
    "terminate-launcher": under_load(kill(1, "agent", signal.SIGTERM)),
    "kill-rank-behind-short-cut": under_load(kill_behind_cut),
    "kill-while-root-is-paused": under_load(kill_during_pause),
    "kill-output": under_load(kill(1, "output")),
    "stop-rank": under_load(kill(1, "rank", signal.SIGSTOP)),
    "long-pause-rank": under_load(pause(0, "rank", LONG)),
    "long-pause-agent": under_load(pause(1, "agent", LONG)),
    "long-pause-root": under_load(pause(0, "machine", LONG)),
    "long-cut": under_load(cut([2], seconds=LONG)),
    "long-cut-one-way": under_load(cut([0], seconds=LONG, both_ways=False)),
    "long-cut-one-pair": under_load(cut([1], [2], seconds=LONG)),
    "split-in-halves": under_load(cut([0, 1])),
    "kill-rank-starting": while_starting(kill(1, "rank")),
    "stop-rank-starting": while_starting(kill(1, "rank", signal.SIGSTOP)),
    "kill-agent-one-machine-job": under_load(kill(0, "agent"), job=ALONE),
    "kill-root-starting": while_starting(kill(0, "machine")),
    "kill-rank-finalizing": while_finalizing(kill(2, "rank")),
    "kill-agent-finalizing": while_finalizing(kill(2, "agent")),
    "split-finalizing": while_finalizing(cut([0, 1])),
    **{name: quirk(name) for name in ("exit", "abort", "orphan")},
}

STRANGERS = {
    "strangers": Scenario(
        UNTIL_STOPPED, strangers_first, networked=True, evidence="strangers_dropped"
    ),
    "corruption": under_load(lambda stage: stage.spoil(CORRUPT, 4), evidence="corrupt_frames"),
}

# The same sums, and the same order, wherever the ranks are and however small the pool is.
PLACEMENTS = {
    "one-machine": Scenario(Job(ranks=13, machines=1)),
    "uneven-machines": Scenario(Job(ranks=13, machines=5)),
    "a-machine-each": Scenario(
        Job(ranks=13, machines=13, options=("--routing", "relayed", "--tree-radix", 2))
    ),
    "no-overflow": Scenario(
        Job(ranks=13, machines=3, pool=64 * MIB, send_limit=16 * MIB, overflows=False)
    ),
    "smallest-pool": Scenario(Job(ranks=13, machines=3, pool=16 * KIB, send_limit=16 * KIB)),
    "local-recovery": Scenario(Job(ranks=13, machines=4, options=("--recovery", "local"))),
    "grid": Scenario(Job(ranks=75, machines=37)),
}

CORNERS = {
    "starvation": Scenario(Job(ranks=8, program="starvation")),
    "starvation-one-machine": Scenario(
        Job(ranks=8, machines=1, program="starvation", pool=16 * KIB)
    ),
    "starvation-clogged": Scenario(Job(ranks=8, program="clogged")),
    "deep-backlog": Scenario(Job(ranks=6, machines=3, program="deep-backlog", pool=16 * KIB)),
    "buffering": Scenario(Job(ranks=20, machines=20, program="buffering", pool=128 * KIB)),
    "flood": Scenario(
        Job(ranks=4, machines=2, program="flood", pool=64 * MIB, send_limit=16 * MIB)
    ),
    "churn": Scenario(Job(ranks=4, machines=2, program="churn")),
    "bad-arguments": Scenario(Job(ranks=4, machines=2, program="bad-arguments")),
}

SCENARIOS = ONLY_DELAY | FATAL | STRANGERS | PLACEMENTS | CORNERS
