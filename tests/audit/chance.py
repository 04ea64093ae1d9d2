"""Scenarios drawn from a seed, for the combinations that nobody thought of."""

import random
import signal

import paths
import scripts
from machine import KIB, Job

LAUNCHERS = ("sluice",) * 4 + ("hydra", "srun")


def draw_job(dice):
    machines = dice.choice((2, 3, 4, 5, 7, 9))
    options = (
        *("--routing", dice.choice(("direct", "relayed"))),
        *("--tree-radix", dice.choice((2, 3, 16))),
        *("--recovery", dice.choice(("global", "global", "local"))),
    )
    return Job(
        ranks=max(5, machines + dice.randrange(9)),
        machines=machines,
        program=dice.choice(("jumble", "threads")),
        seconds=120,
        pool=dice.choice((16 * KIB, 17_000, 66 * KIB, 100_000, 160 * KIB)),
        send_limit=dice.choice((16 * KIB, 66 * KIB, 300_000, 16_384 * KIB)),
        options=options,
        launcher=dice.choice(LAUNCHERS),
    )


def draw_silence(dice, job, seconds):
    victim = dice.randrange(job.machines)
    if dice.randrange(2):
        return scripts.pause(victim, dice.choice(("rank", "agent", "machine")), seconds)
    side = dice.sample(range(job.machines), dice.randint(1, job.machines - 1))
    return scripts.cut(side, seconds=seconds, both_ways=dice.randrange(2))


def draw_delay(dice, job):
    if dice.randrange(3):
        return draw_silence(dice, job, dice.choice((0.05, 0.3, 1.1, 3, scripts.SHORT)))
    return dice.choice(
        (
            scripts.reset(2, one_in=dice.choice((1, 10, 200))),
            scripts.spoil(scripts.LOSE, 2),
            scripts.spoil(scripts.CORRUPT, 2),
        )
    )


def draw_death(dice, job):
    victim = dice.randrange(job.machines)
    return dice.choice(
        (
            draw_silence(dice, job, scripts.LONG),
            scripts.kill(victim, dice.choice(("rank", "agent", "machine"))),
            scripts.kill(victim, "rank", dice.choice((signal.SIGKILL, signal.SIGSTOP))),
        )
    )


def draw(seed):
    dice = random.Random(seed)
    job = draw_job(dice)
    actions = [draw_delay(dice, job) for _ in range(dice.randint(1, 3))]
    actions += [draw_death(dice, job)] * dice.randrange(2)
    return scripts.under_load(*actions, job=job)


def draw_job_on_paths(dice):
    machines = dice.choice((2, 2, 3, 3, 4, 4, 5, 8, 34))
    ranks_each = dice.choice((2, 2, 3, 4)) if machines < 5 else 1 + (machines < 30)
    pool = dice.choice((16 * KIB, 66 * KIB, 100_000, 65_536 * KIB))
    options = (
        *("--routing", dice.choice(("auto", "auto", "relayed"))),
        *("--tree-radix", dice.choice((2, 16))),
        *("--recovery", dice.choice(("global", "global", "strict", "local"))),
        *paths.END_DEADLOCKS,
    )
    return paths.chatter(
        ranks=machines * max(ranks_each, -(-5 // machines)),
        machines=machines,
        cores=max(ranks_each, -(-5 // machines)) + (dice.randrange(4) == 0),
        program=dice.choice(("chatter", "chatter", "chatter-threads")),
        pool=pool,
        send_limit=dice.choice((16 * KIB, 66 * KIB, 16_384 * KIB)),
        overflows=pool < 1024 * KIB,
        options=options,
        mtu=dice.choice((1500, 9000, 60_000)),
    )


def draw_trouble_on_paths(dice, job):
    """Four things at once: to lanes, to the ranks' connections, to processes and to links."""
    some = dice.sample(range(job.machines), dice.randint(1, job.machines))
    lanes = dice.choice(
        (
            paths.meddle(4, *paths.EVERY_TRICK),
            paths.meddle(4, "lose"),
            paths.filtering(4, some, lanes=paths.LOSE % dice.choice((1, 10, 100))),
            paths.wait(1),
        )
    )
    rule = dice.choice(
        (paths.RESET % 10, paths.RESET % 200, paths.LOSE % 10, "drop", paths.CORRUPT)
    )
    connections = paths.filtering(dice.choice((0.3, 1.2, 4)), some, ranks=rule)
    freezes = paths.stutter(dice.choice((0, 4)), seed=dice.random())
    links = paths.filtering(2, some, links=dice.choice((None, paths.RESET % 100, paths.LOSE % 2)))
    return paths.together(lanes, connections, freezes, links)


def draw_on_paths(seed):
    dice = random.Random(seed)
    job = draw_job_on_paths(dice)
    actions = [draw_trouble_on_paths(dice, job), draw_delay(dice, job)]
    actions += dice.choice(([draw_trouble_on_paths(dice, job)], [draw_death(dice, job)]))
    return paths.on_paths(*actions, job=job)
