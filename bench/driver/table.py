"""The results as Markdown."""

from score import problems, recoveries, scores

HEADINGS = {"sluice": "Sluice", "baseline": "Baseline", "openmpi": "Open MPI", "mpich": "MPICH"}


def number(value):
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def cell(series, row):
    if not series or series.skipped:
        return "–"
    if not series.runs:
        return "failed"
    return f"{number(series.median(row))} ({number(series.worst(row))})"


def table_line(score, names):
    row, series = score.row, score.outcome.series
    ratio = f"{score.ratio:.2f}x" if score.ratio else "–"
    if (against := score.outcome.case.against) and score.ratio:
        ratio += f" of {against.name}: {cell(series[against.name], row)}"
    target = f"under {row.limit}" if row.limit else f"{row.target:.2g}x" if row.target else ""
    met = {True: "yes", False: "**no**", None: ""}[score.met]
    return [score.title, row.unit, *(cell(series.get(name), row) for name in names),
            ratio, target, met]


def notes(outcome):
    found = [f"**{problem}**" for problem in problems(outcome)]
    if outcome.busy_cores_before >= 1:
        found.append(f"**other programs were using {outcome.busy_cores_before:.0f} cores**")
    if outcome.stolen_cores >= 0.2:
        found.append(f"**the host of this virtual machine took {outcome.stolen_cores:.1f} cores**")
    for series in outcome.series.values():
        if series.skipped:
            found.append(f"{series.name} was skipped: {series.skipped}")
        if series.is_peer:
            found += [f"{series.name} failed: {failure}" for failure in series.failures]
        if any(counts := recoveries(series)):
            found.append(f"{series.name}'s recoveries: {', '.join(map(str, counts))}")
    return [f"- {outcome.case.name}: {note}" for note in found]


def summary(outcomes):
    names = [name for name in HEADINGS if any(name in outcome.series for outcome in outcomes)]
    headings = ["case", "unit", *(HEADINGS[name] for name in names), "speed ratio", "target", "met"]
    lines = [headings, ["---"] * len(headings)]
    lines += [table_line(score, names) for score in scores(outcomes)]
    table = [f"| {' | '.join(line)} |" for line in lines]
    return "\n".join([*table, "", *(note for outcome in outcomes for note in notes(outcome))])


def document(outcomes, context):
    commands = [command for outcome in outcomes
                for series in outcome.series.values() for command in series.commands]
    return "\n".join([
        "# Benchmark results", "",
        *(f"- {name}: {value}" for name, value in context.items()), "",
        "Each cell is the median, with the worst run in brackets. A speed ratio is Sluice's median",
        "against the better peer's; above 1 is faster.", "",
        summary(outcomes), "",
        "## Commands", "", "```", *commands, "```", "",
    ])
