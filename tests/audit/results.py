"""Prints the outcomes of verdicts: a line for each run, and a row for each promise."""

import collections

CHECKS = {
    "once": "P1 exactly once and whole",
    "order": "P1 MPI's matching and order",
    "probe": "P1 a probe sees what then comes",
    "progress": "P2 overflow is only delay; nobody starves",
    "report": "P3 the report is honest",
    "bits": "P4 the same bits",
    "memory": "P5 bounded memory",
    "delay": "P6 up to 9.5 s is only delay",
    "fatal": "P6 all survivors fail within 30 s",
    "status": "status, metrics and advice are true",
    "ending": "exit code, one line, nothing left",
    "strangers": "P7 strangers stay out",
    "paths": "the job took the paths that were to be tested",
    "input": "bad arguments are errors",
    "checker": "the checker rejects doctored records",
}


def describe(name, outcome):
    figures = outcome["figures"]
    told = f", all told after {figures['told']:.1f} s" if "told" in figures else ""
    read = f" ({figures['libfabric'] >> 20} by libfabric)" if figures["libfabric"] else ""
    lines = [
        f"{'FAILED' if outcome['complaints'] else 'kept':6} {name}: {outcome['steps']} steps, "
        f"{figures['messages']:,} messages, {figures['recoveries']} recoveries, "
        f"{figures['fenced']} fenced, {figures['lanes']:,} packets on lanes, "
        f"{figures['rank to rank'] >> 20} MiB between ranks{read}{told}"
    ]
    return "\n".join(
        lines + [f"         {check}: {text}" for check, text in outcome["complaints"][:6]]
    )


def table(outcomes):
    rows = ["| Promise | Runs | Faults | Result |", "|---|---|---|---|"]
    for check, title in CHECKS.items():
        runs = [outcome for outcome in outcomes.values() if check in outcome["checked"]]
        broken = [
            name for name, outcome in outcomes.items() if check in dict(outcome["complaints"])
        ]
        result = "BROKEN in " + ", ".join(broken) if broken else "kept" if runs else "not tried"
        rows.append(f"| {title} | {len(runs)} | {sum(run['faults'] for run in runs)} | {result} |")
    figures = [outcome["figures"] for outcome in outcomes.values()]
    total = sum(figures, collections.Counter())
    most = {name: max(figure[name] for figure in figures) for name in ("slowest", "told")}
    calm_runs = sum("calm" in figure for figure in figures)
    rows.append(
        f"| P3 under 100 ms (measured, not judged) | {calm_runs} | 0 | "
        f"{total['slow']} of {total['calm']:,} over, {total['unexcused']} of them with no stall to "
        f"excuse it; slowest {most['slowest']:.0f} ms |"
    )
    rows.append(
        f"\n{total['messages']:,} messages, {total['probes']:,} probes, "
        f"{total['cancels']:,} cancels, {total['blocks']:,} blocks of collectives, "
        f"{total['reductions']:,} reductions, {total['recoveries']:,} recoveries. "
        f"{total['fenced']:,} machines and links were fenced. Lanes carried {total['lanes']:,} "
        f"packets, and {total['lanes closed']:,} ends closed. Ranks moved {total['rank to rank'] >> 20:,} "
        f"MiB on their own connections and lost {total['connections lost']:,} of those. "
        f"Of that, libfabric read {total['libfabric'] >> 20:,} MiB and gave up "
        f"{total['fallbacks']:,} messages. "
        f"The slowest survivor was told after {most['told']:.1f} s."
    )
    return "\n".join(rows)
