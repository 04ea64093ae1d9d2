"""Each target of the full-scale series, with its figure and whether it is met."""

import statistics
from dataclasses import dataclass

from results import (Recoveries, agent_mebibytes, is_excused, is_of_size, mebibytes, quiesced_percent,
                     resent_percent, socket_mebibytes)


@dataclass
class Row:
    target: str
    figure: str = ""
    met: bool | None = None  # None: not measured
    record: dict | None = None  # says on what
    machines_wanted: int = 0

    @property
    def verdict(self):
        if self.met is None:
            return "not measured"
        word = "met" if self.met else "**missed**"
        if self.record.get("local"):
            return f"{word}, but on local nodes"
        if self.record["machines"] < self.machines_wanted:
            return f"{word}, but not on {self.machines_wanted:,} machines"
        return word


def recovery_rows(results):
    targets = ("at least 200 recoveries in an incast", "each recovery under 100 ms",
               "recoveries' p50 under 60 ms")
    runs = results.incasts()
    times = Recoveries.of(runs)
    if not times.count:
        return [Row(target) for target in targets]
    excused = sum(is_excused(slow) for run in runs for slow in run["report"]["slow_recoveries"])
    figures = ((f"{times.count}", times.count >= 200),
               (f"p99 {times.p99:.1f} ms, max {times.longest:.1f} ms, {times.over_budget} over, "
                f"{excused} of them with a stall as long as the excess", times.longest < 100),
               (f"{times.p50:.1f} ms", times.p50 < 60))
    smallest = min(runs, key=lambda run: run["machines"])
    return [Row(target, *figure, smallest, 1000) for target, figure in zip(targets, figures)]


def storm_rows(results):
    targets = ("a storm advances, with no more recoveries than episodes",
               "a storm resends at most 5% of its bytes")
    if not (storm := results.latest("storm")):
        return [Row(target) for target in targets]
    report, job = storm["report"], storm["job"]
    figure = (f"{job['steps']} steps, {report['recoveries']} recoveries, {report['overflow_episodes']} "
              f"episodes; quiesced {quiesced_percent(storm):.0f}% of the time; bystanders stalled for "
              f"at most {job['longest_stall_ms']:.0f} ms")
    resent = resent_percent(storm)
    return [Row(targets[0], figure, 0 < report["recoveries"] <= report["overflow_episodes"], storm, 1000),
            Row(targets[1], f"{resent:.1f}%", resent <= 5, storm, 1000)]


def main_job_rows(results):
    runs = [results.latest(kind) for kind in ("main-rare", "main-every", "main-huge-pool")]
    same = Row("one digest with rare, constant and no overflow")
    cost = Row("overflow in every step at 0.9x of a pool too large to overflow")
    if not all(runs):
        return [same, cost]
    if len({run["job"]["steps"] for run in runs}) == 1:
        digests = sorted({run["job"]["digest"] for run in runs})
        same = Row(same.target, ", ".join(digests), len(digests) == 1, runs[0], 512)
    _, every, huge = runs
    if every["report"]["recoveries"] >= every["job"]["steps"] and not huge["report"]["recoveries"]:
        ratio = every["job"]["timesteps_per_hour"] / huge["job"]["timesteps_per_hour"]
        cost = Row(cost.target, f"{ratio:.2f}x", ratio >= 0.9, every)
    return [same, cost]


def intake_rows(results):
    target = "intake at 70% of netfloor's best, for 256 KiB from each machine"
    rows = []
    for kind in ("main-intake", "intake"):
        run = results.latest(kind)
        if run and (floor := results.netfloor(run["machines"]).best_rate):
            rate = run["job"]["intake_burst_mb_s"]
            rows.append(Row(target, f"{rate:.0f} of {floor} MB/s: {rate / floor:.0%}",
                            rate >= 0.7 * floor, run, 512))
    return rows or [Row(target)]


def order_rows(results):
    target = "rank order in at most 2x the time of arrival order"
    by_arrival, by_rank = results.latest("order-arrival"), results.latest("order-rank")
    if not (by_arrival and by_rank):
        return [Row(target)]
    ratio = by_arrival["job"]["intake_receiving_mb_s"] / by_rank["job"]["intake_receiving_mb_s"]
    return [Row(target, f"{ratio:.2f}x", ratio <= 2, by_rank)]


def fault_rows(results):
    targets = {"kill": "a machine killed: every survivor has its error within 30 s",
               "cut": "a machine cut off: every survivor has its error within 30 s",
               "pause": "a 9 s pause is only delay"}
    rows = []
    for fault, target in targets.items():
        runs = [run for run in results.all("fault", max(results.sizes("fault"), default=0))
                if run["fault"] == fault]
        rows += [] if runs else [Row(target)]
        for run in runs:
            expected, last = run["survivors"] + run["unheard"], run["ended_after_s"]["max"]
            if fault == "pause":
                figure, met = f"{run['finished']} of {expected} finished", run["finished"] == expected
            else:
                figure = f"{run['told']} of {expected} told, the last ended after {last:.1f} s"
                met = run["told"] == expected and last <= 30
            rows.append(Row(target, figure, met, run, 512))
    return rows


def footprint_rows(results):
    targets = ("start-up under 10 s", "an agent under 64 MiB")
    jobs = [run for run in results.with_reports() if run["ok"] and run["job"]]
    if not jobs:
        return [Row(target) for target in targets]
    machines = max(run["machines"] for run in jobs)
    largest = [run for run in jobs if is_of_size(run, machines)]
    starts = [run["job"]["launch_to_init_s"] for run in largest]
    agent = agent_mebibytes(largest)
    sockets = socket_mebibytes(largest)
    starting = mebibytes(max(run.get("socket_start_peak_bytes", 0) for run in largest))
    return [Row(targets[0], f"first {starts[0]:.1f} s; median {statistics.median(starts):.1f} s and "
                f"max {max(starts):.1f} s of {len(starts)}", max(starts) < 10, largest[0], 1000),
            Row(targets[1], f"{agent:.1f} MiB in the largest of any case, and {sockets:.1f} MiB of "
                f"socket buffers at machine 0 ({starting:.1f} MiB until the first step ends)",
                agent + sockets < 64, largest[0], 1000)]


def turns(results, kind):
    return [run for run in results.all(kind, max(results.sizes(kind), default=0)) if run["ok"]]


def median_of(runs, figure):
    return statistics.median(run["job"][figure] for run in runs)


def mpich_rows(results):
    target = "1.5x MPICH's timesteps per hour, one rank a core"
    ours, theirs = turns(results, "sluice1"), turns(results, "mpich1")
    if not (ours and theirs):
        return [Row(target)]
    ratio = median_of(ours, "timesteps_per_hour") / median_of(theirs, "timesteps_per_hour")
    return [Row(target, f"{ratio:.2f}x", ratio >= 1.5, ours[0], 64)]


def rows(results):
    parts = (recovery_rows, storm_rows, main_job_rows, intake_rows, order_rows, fault_rows,
             footprint_rows, mpich_rows)
    return [row for part in parts for row in part(results)]
