#!/usr/bin/python3
"""Prints the series' results as Markdown."""

import argparse
import statistics
from pathlib import Path

import targets
from results import (Recoveries, Results, Stopwatch, agent_mebibytes, is_excused, listed_recoveries,
                     most_links, phase_medians, pooled, resent_percent, socket_mebibytes)

STALLS = {"timer": "its own timer fired {ms:.0f} ms late",
          "link": "its parent in the tree waited {ms:.0f} ms for it",
          "alert": "its alert took {ms:.0f} ms to reach a root",
          "drain": "its data arrived {ms:.0f} ms after the stop"}
RECOVERY_COLUMNS = ["recoveries", "p50 ms", "p99 ms", "max ms", "over 100 ms"]


def cell(value):
    if isinstance(value, float):
        return f"{value:,.0f}" if value >= 100 else f"{value:.1f}"
    if isinstance(value, int):
        return f"{value:,}"
    return "" if value is None else value.replace("|", "/")


def table(title, columns, rows):
    if not rows:
        return ""
    lines = [columns, ["---"] * len(columns), *rows]
    return f"### {title}\n\n" + "".join(f"| {' | '.join(map(cell, line))} |\n" for line in lines) + "\n"


def recovery_cells(runs):
    times = Recoveries.of(runs)
    return [times.count, times.p50, times.p99, times.longest, times.over_budget]


def latest_of(results, kinds, machines=None):
    return [run for kind in kinds if (run := results.latest(kind, machines))]


def target_table(results):
    return table("Targets", ["target", "machines", "figure", ""],
                 [[row.target, row.record and row.record["machines"], row.figure, row.verdict]
                  for row in targets.rows(results)])


def incast_table(results):
    def row(name, runs):
        resent = f"{resent_percent(runs[0]):.1f}%" if len(runs) == 1 else None
        return [name, *recovery_cells(runs), phase_medians(runs), resent]

    runs = results.incasts()
    rows = [row(run["case"], [run]) for run in runs] + ([row("all incasts", runs)] if runs else [])
    rows += [row(run["case"], [run]) for run in latest_of(results, ["storm"])]
    return table("Recoveries", ["case", *RECOVERY_COLUMNS, "median alert + drain + resume", "resent"], rows)


def rule_table(results):
    rows = []
    for (kind, machines, rule), runs in pooled(results.under_any_rule).items():
        strict, listed = Recoveries.strict(runs), listed_recoveries(runs)
        if not listed:
            continue
        rows.append([kind, machines, rule, *recovery_cells(runs), strict.p50, strict.p99, strict.longest,
                     strict.over_budget,
                     *(sum(run["report"].get(name, 0) for run in runs)
                       for name in ("machines_fenced", "links_fenced")),
                     sum(each.get("machines_excused", 0) for each in listed), phase_medians(runs),
                     f"{resent_percent(*runs):.1f}%"])
    return table("The rules of recovery, in turn on the same machines",
                 ["case", "machines", "rule", *RECOVERY_COLUMNS, "strict p50", "strict p99", "strict max",
                  "strict over 100", "machines fenced", "links fenced", "excused",
                  "median alert + drain + resume", "resent"], sorted(rows, key=lambda row: (row[1], row[0])))


def stopwatch_table(results):
    groups = {}
    for run in results.under_any_rule:
        if run.get("stopwatch"):
            groups.setdefault((run["machines"], run["kind"], run.get("rule", "default")), []).append(run)
    rows = []
    for (machines, kind, rule), runs in sorted(groups.items()):
        seen = Stopwatch(runs)
        figures = [f"{cell(seen.median(which, name))} / {cell(seen.most(which, name))}"
                   for which, name in (("running", "at_least_ms"), ("running", "longest_gap_ms"),
                                       ("running", "end_to_end_ms"), ("strict", "at_least_ms"))]
        rows.append([kind, machines, rule, len(seen.rounds), Recoveries.of(runs).p50, *figures,
                     f"{statistics.median(seen.shares):.1%}", seen.excused,
                     seen.freezes_per_machine_minute, seen.wrong, seen.doubtful])
    return table("Timed from outside, p50 / max in ms",
                 ["case", "machines", "rule", "rounds", "reported p50", "at least", "longest gap",
                  "end to end", "strict, at least", "at one instant", "excused",
                  "freezes a machine and minute", "report below", "excuse not seen"], rows)


def start_table(results):
    return table("Starts", ["case", "the join, s", "from the last launch to MPI_Init, s", "links", ""],
                 [[run["case"], run["join_s"], run["job"] and run["job"]["launch_to_init_s"],
                   (run["report"] or {}).get("links_peak"), "" if run["ok"] else "**failed**"]
                  for run in results.all("start")])


def slow_table(results):
    """For the largest incasts, storm and main job. The others are in the raw results."""
    rows = []
    for run in results.incasts() + latest_of(results, ["storm", "main-rare", "main-every"]):
        for slow in run["report"]["slow_recoveries"]:
            stall = slow["stall"]
            evidence = f"machine {stall['machine']}: {STALLS[stall['kind']].format(**stall)}" \
                if stall else "none seen"
            rows.append([run["case"], slow["began_ms"] / 1e3, slow["total_ms"],
                         "{alert_ms:.0f} + {drain_ms:.0f} + {resume_ms:.0f}".format(**slow), evidence,
                         slow.get("last_machine", {}).get("machine"),
                         "yes" if is_excused(slow) else "no"])
    return table("Each recovery over 100 ms", ["case", "at s", "ms", "alert + drain + resume",
                                               "longest stall", "last machine",
                                               "as long as the excess"], rows)


def floor_tables(results):
    floors = [(machines, results.netfloor(machines)) for machines in results.sizes("netfloor")]
    rates = []
    for machines, floor in floors:
        for run in latest_of(results, ["intake", "main-intake"], machines):
            rates.append([machines, run["ranks"], run["job"]["burst_mb"], run["job"]["intake_burst_mb_s"],
                          floor.rates.get("unasked"), floor.rates.get("relayed")])
    return (table("The floor: two idle tree waves on bare sockets",
                  ["machines", "tree", *RECOVERY_COLUMNS[1:]],
                  [[machines, *waves] for machines, floor in floors for waves in floor.waves])
            + table("Intake, MB/s", ["machines", "ranks", "burst MB", "Sluice", "netfloor, direct",
                                     "netfloor, relayed"], rates))


def job_table(title, runs):
    return table(title, ["case", "steps", "steps/h", "p50 step ms", "p99 step ms", "receiving MB/s",
                         "recoveries", "p50 ms", "max ms", "links", "digest"],
                 [[run["case"], *(run["job"][name] for name in (
                     "steps", "timesteps_per_hour", "step_p50_ms", "step_p99_ms", "intake_receiving_mb_s")),
                   (times := Recoveries.of([run])).count, times.p50, times.longest,
                   run["report"]["links_peak"], run["job"]["digest"][:8]] for run in runs])


def speed_table(results):
    """The phases are the busiest collector's, and the means of all turns."""
    phases = ("compute_ms", "halo_ms", "results_ms", "reduction_ms")
    rows = []
    for (kind, machines, rule), runs in pooled(results.under_any_rule).items():
        if kind.startswith("main") and (jobs := [run["job"] for run in runs if run["ok"]]):
            rows.append([kind, machines, rule,
                         ", ".join(f"{3.6e6 / job['timesteps_per_hour']:.0f}" for job in jobs),
                         " + ".join(f"{statistics.fmean(job[name] for job in jobs):.0f}" for name in phases),
                         ", ".join(job["digest"][:6] for job in jobs)])
    return table("The main job, in turn on the same machines",
                 ["case", "machines", "rule", "mean step of each turn, ms",
                  "compute + halo + results + sum", "digests"], rows)


def curve_table(results):
    rows = [[machines, floods[0]["ranks"], *recovery_cells(floods), plain and plain["job"]["step_p50_ms"],
             most_links(floods), agent_mebibytes(floods), socket_mebibytes(floods),
             ", ".join(sorted({run["label"] for run in floods}))]
            for machines, floods, plain in results.curve()]
    return table("The curve", ["machines", "ranks", *RECOVERY_COLUMNS, "main job's step ms", "links",
                               "agent MiB", "sockets MiB", "commit"], rows)


def mpich_table(results):
    rows = []
    for per_core in (1, 8):
        for library, name in (("sluice", "Sluice"), ("mpich", "MPICH")):
            if runs := targets.turns(results, f"{library}{per_core}"):
                digests = sorted({"{digest:.8} ({steps} steps)".format(**run["job"]) for run in runs})
                rows.append([runs[0]["machines"], per_core, name, len(runs),
                             targets.median_of(runs, "timesteps_per_hour"),
                             min(run["job"]["timesteps_per_hour"] for run in runs),
                             targets.median_of(runs, "step_p99_ms"), ", ".join(digests)])
    return table("Against MPICH", ["machines", "ranks a core", "library", "runs", "median steps/h",
                                   "worst", "p99 step ms", "digest"], rows)


def failure_table(results):
    """A hold is meant to fail."""
    return table("Cases that failed", ["case", "stopped", "error"],
                 [[run["case"], run["stopped"], "".join(run.get("errors", [])[:1])]
                  for run in results.under_any_rule if not run["ok"] and run["kind"] != "hold"])


def markdown(results):
    labels = ", ".join(sorted({record["label"] for record in results.records} - {""}))
    settings = ("overflow", "direct", "relayed", "radix32", "radix10", "radix4", "local")
    jobs = ("main-rare", "main-every", "main-huge-pool", "order-arrival", "order-rank")
    return "".join([
        f"Measured at {labels}.\n\n" if labels else "",
        target_table(results), incast_table(results), rule_table(results), stopwatch_table(results),
        start_table(results), floor_tables(results),
        job_table("The main job", latest_of(results, jobs)), speed_table(results),
        job_table("Routing, tree radix and scope, against the defaults in the first row",
                  latest_of(results, settings, max(results.sizes("direct", "local"), default=None))),
        curve_table(results), mpich_table(results), failure_table(results), slow_table(results)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="files of JSON lines, oldest first")
    parser.add_argument("--plot", type=Path, help="where to draw the recoveries of --series recovery")
    options = parser.parse_args()
    results = Results(options.results)
    print(markdown(results), end="")
    if options.plot:
        import plot  # only this needs matplotlib

        plot.draw(results, options.plot)


if __name__ == "__main__":
    main()
