"""The series: which jobs run on how many machines, and for how long.

A flood has the same total size on any number of machines, since it has to overflow the same pool.
So a small cluster rehearses a large one, with fewer senders that each send more.
"""

from dataclasses import dataclass, replace
from pathlib import Path

FULL_RANKS = 4096  # floods are given in results per rank for a job of this size
CURVE_SIZES = (8, 32, 128, 256, 512)
# This leaves about 3.5 MB of the 64 MiB pool. Without the rest, steps would share one recovery.
NEARLY_FULL = "--prefill 56M --rest-ms 25"


@dataclass(frozen=True)
class Rule:
    """One of the runtimes that take turns at the same case."""
    name: str
    build: Path  # gives bin/sluice and lib/; the programs are always those of --build
    sluice_options: str = ""

    @property
    def is_peer(self) -> bool:
        """Then `build` holds the main job, built against another MPI library."""
        return "--library system" in self.sluice_options


@dataclass(frozen=True)
class Case:
    kind: str
    machines: int
    ranks: int = 0
    job_options: str = ""
    steps: int = 0
    step_seconds: float = 0  # a guess, for the estimate
    time_limit: float = 0  # the timed steps stop early after this long
    sluice_options: str = ""
    round: int = 0  # of a case that is repeated
    patience: float = 25  # it has hung if it prints nothing for this long
    rule: Rule | None = None  # of a case that compares rules
    program: str = "main_job"
    pause_seconds: float = 0  # for each machine that gets a cue from the stopwatch
    spares_a_core: bool = False  # the ranks keep off the machine's last core

    @property
    def name(self):
        turn = f".{self.round}" if self.round else ""
        return f"{self.kind}-{self.machines}{turn}" + (f"-{self.rule.name}" if self.rule else "")

    @property
    def is_netfloor(self):
        return self.kind == "netfloor"

    @property
    def is_mpich(self):
        return self.kind.startswith("mpich") or bool(self.rule and self.rule.is_peer)

    @property
    def is_against_mpich(self):
        return self.kind.startswith(("mpich", "sluice"))

    @property
    def is_hold(self):
        return self.kind == "hold"

    @property
    def overhead(self):
        """Joining, starting, the warm-up step and ending."""
        return 1.5 + self.machines / 400 + min(self.step_seconds, 2)

    @property
    def estimate(self):
        return self.overhead + min(self.steps * self.step_seconds, self.time_limit)

    def shortened(self, length):
        if self.is_netfloor or self.pause_seconds:
            return self
        return replace(self, steps=max(2, round(self.steps * length)),
                       time_limit=max(1, self.time_limit * length))


class Workloads:
    """Options for the main job with this many ranks."""

    def __init__(self, ranks, lateness):
        self.ranks = ranks
        self.lateness = lateness

    def burst(self, results):
        """At full size, one result from every rank is 41 MB."""
        return f"--burst {max(1, round(results * FULL_RANKS / self.ranks))}"

    def late(self, milliseconds, every=1):
        return f"--late-every {every} --late-ms {milliseconds * self.lateness:g}"

    def incast(self, results, late_ms):
        """All at one collector, and all computing for as long as it is away."""
        busy = f"--busy-ms {late_ms * self.lateness:g}"
        return f"--collectors 1 {self.burst(results)} {self.late(late_ms)} {busy}"

    def nearly_full_incast(self):
        return f"{self.incast(1, 200)} {NEARLY_FULL}"

    def storm(self):
        return (f"--collectors 8 --skew 1 {self.burst(16)} {self.late(150)} --stagger-ms 15 "
                f"{NEARLY_FULL} --bystanders")

    def intake(self, machines):
        """Netfloor's largest burst, 256 KiB from each machine, at netfloor's collector."""
        results = max(1, round(26 * machines / self.ranks))
        return f"--collectors 1 --burst {results} --late-every 0 --collect-at-end"


def ranks_for(machines):
    return round(machines * FULL_RANKS / 1000)


def netfloor(machines):
    """Its 3,000 pairs of idle waves, then 7 rounds of 8 bursts. What follows those is cut off."""
    gives_up_by_itself = 240
    return Case("netfloor", machines, steps=1, step_seconds=60 + machines * 0.1,
                time_limit=gives_up_by_itself)


def startup(machines, ranks):
    return Case("startup", machines, ranks, "--burst 0", 2, 0.1, 2, patience=60)


def main_intake(machines):
    ranks = 8 * machines
    return Case("main-intake", machines, ranks, Workloads(ranks, 1).intake(machines), 10,
                0.02 + machines / 900, 7)


def curve_point(machines, lateness):
    ranks = ranks_for(machines)
    flood = f"{Workloads(ranks, lateness).incast(1, 150)} {NEARLY_FULL}"
    return [Case("overflow", machines, ranks, flood, 20, 0.35 + machines / 5000, 8),
            Case("plain", machines, ranks, "", 100, 0.01 + machines / 2200, 3)]


def at_full_size(machines, ranks, lateness):
    load = Workloads(ranks, lateness)
    nearly_full = load.nearly_full_incast()
    overflow, plain = curve_point(machines, lateness)
    variants = {"direct": "--routing direct", "radix4": "--tree-radix 4",
                "radix10": "--tree-radix 10", "radix32": "--tree-radix 32",
                "local": "--recovery local"}
    if machines <= 32:  # where direct is the default
        variants["relayed"] = "--routing relayed"
    return [
        startup(machines, ranks),
        Case("incast-prefilled", machines, ranks, f"{nearly_full} --collect-at-end", 130, 0.55, 85),
        Case("incast-empty", machines, ranks, f"{load.incast(3, 900)} --collect-at-end", 40, 1.3, 55),
        Case("incast-at-root", machines, ranks, nearly_full, 50, 0.55, 33),
        Case("storm", machines, ranks, load.storm(), 16, 1.1, 20),
        netfloor(machines),
        Case("intake", machines, ranks, load.intake(machines), 6, 0.02 + machines / 900, 7),
        overflow,
        plain,
        *(replace(overflow, kind=kind, sluice_options=options) for kind, options in variants.items()),
    ]


def main_job(machines, lateness):
    ranks = 8 * machines
    load = Workloads(ranks, lateness)
    # These three must finish all their steps for their digests to agree, so the limit is loose.
    every = Case("main-every", machines, ranks, f"{load.burst(4)} {load.late(600)}", 24, 0.8, 60)
    full = f"--collectors 1 {load.burst(4)} {load.late(600)}"
    return [
        replace(every, kind="main-rare", job_options=f"{load.burst(4)} {load.late(600, every=12)}",
                step_seconds=0.5),
        every,
        replace(every, kind="main-huge-pool", sluice_options="--pool 256M"),
        main_intake(machines),
        Case("order-arrival", machines, ranks, full, 4, 1.2, 8),
        Case("order-rank", machines, ranks, f"{full} --order rank", 4, 1.5, 10),
    ]


def against_mpich(machines):
    cases = []
    for per_core, steps, step_seconds in ((1, 200, 0.022), (8, 40, 0.09)):
        for turn in (1, 2, 3):
            ours = Case(f"sluice{per_core}", machines, per_core * machines, "--warmup 3", steps,
                        step_seconds, 12, round=turn)
            cases += [ours, replace(ours, kind=f"mpich{per_core}", step_seconds=2 * step_seconds,
                                    sluice_options="--library system --grace 0", patience=40)]
    return cases


def hold(machines, ranks, lateness, seconds):
    """Peak traffic for faults from outside. The long grace lets no rank be killed before it is told."""
    load = Workloads(ranks, lateness)
    flood = f"--collectors 8 --skew 1 {load.burst(8)} {load.late(50)} {NEARLY_FULL}"
    return Case("hold", machines, ranks, flood, 1_000_000, 0.5, seconds, "--grace 60", patience=90)


def full_series(options):
    """Largest first, so that a machine that has nothing to do has nothing more to wait for."""
    machines, ranks, lateness = options.machines, options.ranks, options.lateness
    middle = min(machines, 512)
    cases = at_full_size(machines, ranks, lateness) + main_job(middle, lateness)
    if middle < machines:
        cases.append(netfloor(middle))
    for size in CURVE_SIZES:
        if size < machines:
            cases += curve_point(size, lateness)
    cases += against_mpich(min(machines, 64))
    return sorted(cases, key=lambda case: -case.machines)


def under_each_rule(case, rules):
    """The other rules are only there for comparison, so they get half as many steps."""
    def under(rule):
        is_whole = rule.name == "default" or case.pause_seconds
        return replace(case, rule=rule, steps=case.steps if is_whole else case.steps // 2,
                       sluice_options=rule.sluice_options)

    return [under(rule) for rule in rules]


def recovery_series(options):
    """Recoveries under each rule in turn, so that a cluster's bad minutes fall on all rules alike."""
    machines, ranks, lateness = options.machines, options.ranks, options.lateness

    def incast(kind, ranks, steps):
        flood = f"{Workloads(ranks, lateness).nearly_full_incast()} --collect-at-end"
        return Case(kind, machines, ranks, flood, steps, 0.3 + machines / 4000, steps * 0.8 * lateness)

    small_halos = incast("halos", ranks, 50)
    halos = replace(small_halos, job_options=f"{small_halos.job_options} --halo 1M", step_seconds=0.7)

    stopwatch = Case("stopwatch", machines, max(ranks, 3 * machines), f"--late-ms {300 * lateness:g}",
                     12, 0.7 + machines / 2000, 20 * lateness, program="stopwatch", patience=40)
    storm = Case("storm", machines, ranks, Workloads(ranks, lateness).storm(), 8, 1.1, 12 * lateness)
    cues = f"--lead-ms 1000 --cue {','.join(map(str, options.paused))}"
    pause = replace(stopwatch, kind="paused", job_options=f"{stopwatch.job_options} {cues}",
                    steps=len(options.paused), step_seconds=options.pause_seconds + 1,
                    time_limit=len(options.paused) * (options.pause_seconds + 10),
                    pause_seconds=options.pause_seconds)
    in_turns = [incast("incast", ranks, 70), storm, stopwatch]
    if options.cores > 1:
        in_turns += [replace(incast("spare-core", ranks, 40), spares_a_core=True), halos]
    once = [pause]
    if machines <= 128:
        once.append(incast("crowded", 32 * options.cores * machines, 40))

    if ranks >= 8 * FULL_RANKS:  # one result from each rank then fills the pool five times
        flood = f"--collectors 1 --burst 1 {Workloads(ranks, lateness).late(2000)} --collect-at-end"
        once.append(Case("wide", machines, ranks, flood, 5, 6, 45, patience=90))

    starts = [replace(startup(machines, ranks), kind="start", round=turn,
                      patience=options.first_join if turn == 1 else 60) for turn in range(1, 6)]
    compared = [replace(case, round=turn) for turn in range(1, options.turns + 1) for case in in_turns]
    # Without overflows, the stopwatch gives the rate of freezes that recoveries must not raise.
    control = replace(stopwatch, kind="no-overflow", sluice_options="--pool 256M")
    return [*starts, *(each for case in compared + once for each in under_each_rule(case, options.rules)),
            control, netfloor(machines)]


def speed_series(options):
    """The main job with eight ranks a machine, under each rule in turn. Each turn has new data.
    Within a turn all rules run the same steps, so their digests must agree."""
    machines = options.machines
    ranks = 8 * machines
    load = Workloads(ranks, options.lateness)
    compared = [
        Case("main-light", machines, ranks, "--late-every 0 --warmup 20", 150, 0.03, 40, patience=30),
        Case("main", machines, ranks, f"{load.burst(4)} --warmup 2", 20, 0.6, 60, patience=60),
        Case("main-at-end", machines, ranks, f"{load.burst(4)} --warmup 2 --collect-at-end", 20, 0.6, 60,
             patience=60),
        Case("main-halos", machines, ranks, "--burst 0 --warmup 2", 30, 0.02 + machines / 4000, 30,
             patience=60),
        Case("main-every", machines, ranks, f"{load.burst(4)} {load.late(600)}", 8, 1, 60, patience=60)]
    in_turns = [replace(case, round=turn, rule=rule, sluice_options=rule.sluice_options,
                        job_options=f"{case.job_options} --seed {turn}")
                for turn in range(1, options.turns + 1) for case in compared for rule in options.rules]
    return [startup(machines, ranks), *in_turns, main_intake(machines), netfloor(machines)]
