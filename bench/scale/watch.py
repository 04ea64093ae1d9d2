"""The lines that machine 0 prints: one for each case, and at the end one for each case's turns together."""

import collections
import statistics

from results import Recoveries, Stopwatch, listed_recoveries, phase_medians, pooled, resent_percent

SLOWEST_SHOWN = 5


def times(figures):
    return f"{figures.p50:.0f}/{figures.p99:.0f}/{figures.longest:.0f} ms, {figures.over_budget} over"


def slow_one(recovery):
    words = [f"{recovery['total_ms']:.0f}"]
    if last := recovery.get("last_machine"):
        words.append(f"last m{last['machine']} (stalled {last['stall_ms']:.0f}, silent {last.get('silence_ms', 0):.0f})")
    if stall := recovery["stall"]:
        words.append(f"{stall['kind']} m{stall['machine']} {stall['ms']:.0f}")
    return " ".join(words)


def slow_ones(records):
    """The slowest few, and a tally of all: where their longest stalls were, and who was last."""
    slow = sorted((each for each in listed_recoveries(records) if each["total_ms"] > 100),
                  key=lambda each: -each["total_ms"])
    if not slow:
        return []
    text = f"slow: {', '.join(map(slow_one, slow[:SLOWEST_SHOWN]))}"
    if len(slow) > SLOWEST_SHOWN:
        tallies = ([each["stall"]["kind"] for each in slow if each["stall"]],
                   [f"last m{last['machine']}" for each in slow if (last := each.get("last_machine"))])
        common = [f"{count}x {what}" for tally in tallies
                  for what, count in collections.Counter(tally).most_common(3)]
        text += f" (of all {len(slow)}: {', '.join(common)})"
    return [text]


def recovery_parts(records):
    figures = Recoveries.of(records)
    if not figures.count:
        return [f"{sum(record['report']['overflow_episodes'] for record in records)} overflows"]
    parts = [f"{figures.count} recoveries, {times(figures)}"]
    reports = [record["report"] for record in records]
    if all("strict_recovery_ms" in report for report in reports):
        machines, links = (sum(report[name] for report in reports)
                           for name in ("machines_fenced", "links_fenced"))
        excused = sum(each["machines_excused"] for each in listed_recoveries(records))
        parts += [f"strict {times(Recoveries.strict(records))}",
                  f"fenced {machines} machines + {links} links, {excused} excused"]
        if unconfirmed := sum(report.get("recoveries_unconfirmed", 0) for report in reports):
            parts.append(f"{unconfirmed} UNCONFIRMED")
    return [*parts, f"resent {resent_percent(*records):.1f}%", f"phases {phase_medians(records)}",
            *slow_ones(records)]


def stopwatch_part(records):
    seen = Stopwatch(records)

    def figures(which):
        return ", ".join(f"{label} {seen.median(which, name):.0f}/{seen.most(which, name):.0f}"
                         for label, name in (("at least", "at_least_ms"), ("gap", "longest_gap_ms"),
                                             ("end to end", "end_to_end_ms")))

    return (f"outside p50/max: {figures('running')} +-{seen.most('running', 'error_ms'):.1f} "
            f"(strict: {figures('strict')}), {statistics.median(seen.shares):.1%} at one instant, "
            f"{seen.excused} excused, {seen.freezes_per_machine_minute:.1f} freezes/machine/min, "
            f"report below in {seen.wrong}, doubtful in {seen.doubtful}")


def measured_parts(records):
    reported = [record for record in records if "recoveries" in (record.get("report") or {})]
    timed = [record for record in records if record.get("stopwatch")]
    return (recovery_parts(reported) if reported else []) + ([stopwatch_part(timed)] if timed else [])


def case_line(record):
    parts = []
    if job := record.get("job"):
        parts.append("{steps} steps, {seconds:.1f} s, p50 {step_p50_ms:.1f} ms, intake {intake_burst_mb_s:.0f} MB/s, "
                     "start {launch_to_init_s:.1f} s, digest {digest:.6}, collector's step "
                     "{compute_ms:.0f} + {halo_ms:.0f} + {results_ms:.0f} + {reduction_ms:.0f} ms"
                     .format(**job))
    parts += measured_parts([record]) + record.get("lines", [])[-1:]
    if not record["ok"]:
        why = record["stopped"] or f"exit code {record['exit_code']}"
        parts += [f"FAILED: {why}", *record.get("errors", [])[:1]]
    return f"{record['case']:26} {record['wall_s']:5.1f} s  {'; '.join(parts)}"


def pooled_lines(records):
    return [f"all {len(turns)} of {kind}-{machines} {rule}: {'; '.join(measured_parts(turns))}"
            for (kind, machines, rule), turns in pooled(records).items()
            if len(turns) > 1 and listed_recoveries(turns)]
