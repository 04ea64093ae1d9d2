"""The results as Markdown."""

from cases import Row
from measure import Outcome, Series
from score import Score, problems, recoveries, scores

HEADINGS = {"sluice": "Sluice", "baseline": "Baseline", "openmpi": "Open MPI 4", "mpich": "MPICH 4",
            "openmpi5": "Open MPI 5", "mpich5": "MPICH 5"}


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
    stand_ins = {outcome.case.against.name for outcome in outcomes if outcome.case.against}
    names = dict.fromkeys(name for outcome in outcomes for name in outcome.series
                          if name not in stand_ins)
    headings = ["case", "unit", *(HEADINGS.get(name, name) for name in names),
                "speed ratio", "target", "met"]
    lines = [headings, ["---"] * len(headings)]
    lines += [table_line(score, names) for score in scores(outcomes)]
    table = [f"| {' | '.join(line)} |" for line in lines]
    return "\n".join([*table, "", *(note for outcome in outcomes for note in notes(outcome))])


def brief_cell(series: Series, row: Row) -> str:
    if row.figure != "timesteps_per_hour":
        return f"{series.name} {'/'.join(map(number, sorted(series.values(row))))}"
    steps = sorted(round(3600e6 / value) for value in series.values(row))
    slowest = max(run["step_p99_ms"] for run in series.runs)
    return f"{series.name} {'/'.join(map(str, steps))} ({slowest * 1e3:.0f})"


def brief_line(score: Score) -> str:
    row = score.row
    unit = "µs a step (p99)" if row.figure == "timesteps_per_hour" else row.figure
    cells = [brief_cell(series, row) for series in score.outcome.series.values() if series.runs]
    ratio = f" = {score.ratio:.2f}x {score.rival.name}" if score.ratio else ""
    return f"{score.outcome.case.name}, {unit}: {', '.join(cells)}{ratio}"


def brief(outcomes: list[Outcome]) -> str:
    """Every run's figure, with the speed ratios last."""
    warnings = [note[:120] for outcome in outcomes for note in notes(outcome)]
    return "\n".join([*warnings, *map(brief_line, scores(outcomes))])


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
